# The ledger

## The problem

A position must never log two plans, or two inputs, for one round: an observer would get two samples of
the same traffic. etcd gives us put-if-absent on a majority, but Raft assumes that no member forgets, and
a replica may come back with an empty disk or a restored one. It cannot tell. If it then meets a replica
that lagged, the two are a majority that has never seen the record.

We promise to survive **one forgetful replica at a time**, with any number of crashes, pauses and cuts.
A replica stays "the forgetful one" until it has rejoined.

## The rules (`internal/ledger/rules.go`)

A replica starts its etcd in one of three ways:

1. **Admitted.** The other two commit a fresh write without it, move the lead, and commit again.
2. **First.** Nobody runs, all three have reported their logs, and its log is the newest.
3. **Second.** The first named it.

Earlier measurements had settled the outline: starting all three at once lost a record 3 times in 4,
`ForceNewCluster` lost it every time, and a rejoin without a change of leader panics. The outline left
these cases open.

- **One runs while two restart.** Neither rule applied, so the position would stall for ever. Letting a
  restarted replica join the survivor is wrong, as the survivor may be the one that lagged. The survivor
  now stops its etcd once both others answer, and all three start cold.
- **The three logs are not read at one moment.** A replica could act on a stale answer, or be paused
  between deciding and starting. So a replica first turns *busy*, which bars everyone else from starting
  first, and then asks again; each answer carries an ID that changes whenever that etcd has run.
- **"The newest log" is not enough when two disks are empty.** The one left may have lagged. A cold start
  needs two disks of the same ledger; otherwise the position stalls and tells the operator.
- **An empty disk** needs no change of membership, nor etcd's path for joining. It bootstraps as at first
  boot, which writes the same three entries, and is then just the oldest of disks. A crash during a first
  boot or a rejoin needs no code of its own.
- **A new ledger** is named by its floor, in its folder's name and etcd's cluster token. A disk of a lower
  floor counts as empty. `Init` refuses to replace a log without raising the floor.
- **A torn tail** is a write that nobody was told about, and is left out. Any other damage to the log counts
  as an empty disk. A database that will not open is discarded only after admission.
- **A full disk** makes etcd exit the process. We catch that, so `Run` returns the cause, and a replica
  checks for room before asking to rejoin, or a crash loop would move the lead every time.
- **A slow leader** times one small sync a second, and after three over 50 ms hands over to a peer that is
  four times faster. The plan was to probe between rounds, but the ledger does not know the schedule, and
  a write is resent as soon as the leader changes.

We call `etcdserver` directly, not `embed`. That lets one listener hold the port from the start of `Run`,
across several lives of etcd, and there is no client listener to turn off.

`Put`, `Wait` and `Forget` all finish by watching one local view. A write is resent every 250 ms, and judging by
the view means that a write slower than that still counts when it lands.

## Figures

Loopback, on a shared 32-core machine that was running other tests. `go test -bench . ./internal/ledger`
repeats the first five rows; the rest were one-off runs of real processes.

| | |
|---|---|
| `Put` on one replica, until `Wait` returns on another | 1.4 ms |
| leader lost, until the next write (10 runs: mean, worst) | 1.37 s, 1.77 s |
| rejoin with an empty disk, until it writes | 0.21 s, 0.24 s |
| cold start, until the third replica writes | 1.63 s, 2.13 s |
| two restart under a survivor | 1.58 s, 2.03 s |
| nine idle replicas on two cores | 12% of one core; each 34 MB resident, 4 MB of disk |
| after 10,000 / 20,000 / 30,000 records of 2 KB, keeping 200 | 24 / 26 / 26 MB private memory; 15 / 15 / 17 MB of disk, 9 MB once idle |
| 400 ms added to the leader's syncs (strace) | writes took 753 ms for about 4 s, then 2.4 ms |

etcd's log segments are 2 MiB here; its default would preallocate 128 MB a replica.

## Do the tests notice?

`TestRandomFaults` kills (SIGKILL), pauses and restarts real processes under writes, with old and empty
disks. Seeds 1 to 60 checked 59,705 rounds on all three replicas: none lost or changed, and no episode
needed an operator. We also broke each rule on purpose:

| broken | named tests | random faults (4 seeds) |
|---|---|---|
| any replica with a disk starts at once | record changed | 4 fail |
| cold start picks the oldest logs | record changed | 4 fail |
| a replica may join a lone survivor | record changed | 1 fails |
| the survivor does not stop | stall | 3 fail |
| no change of leader on admission | etcd fails: `tocommit is out of range` | 3 fail |
| any certificate of the CA may connect | a worker is let in | not its job |

A wrong guess: that random faults alone would find the worst order. The first schedule missed the second
and third rows, as its faults come so fast that few fresh records are at risk. Each seed now ends with
that order played on a healthy ledger.

## Rejoining on slow disks

Both audits lost rounds, and waited over a minute for a replica, while other work slowed their disk. `TestRejoinOnSlowDisks -sync 1s` shows it
with `strace` holding up every sync: the handover of the lead took two syncs, was given 2 s, and so was reported as failed although it had
worked. Each new try deposed another leader.

| seconds to rejoin, three runs | syncs of 0.75 s | 1 s |
|---|---|---|
| before | 21, 23, 24 | never (60 s), three times |
| repeat the commit every 250 ms and keep the earlier tries (idle ledger; never committed) | | never, three times |
| judge by the term and not by the handover's answer; give the first commit four syncs; 15 s in all | 20, 20, 21 | 33, 34, 36 |
| **the same, with the old 10 s** | 19, 20, 21 | 28, 29, 44 |

The repeats were a wrong guess: they kept the follower behind, and raft hands over only to one that has caught up. We kept 10 s, since a
newcomer that waits for admission holds up a cold start. At 1.4 s one run of three never got a leader back: a candidate waits 1 to 2 s for a
vote that must be synced. A longer election timeout would slow every failover, so over 1.2 s the leader now admits nobody, and the two carry on.

## Limits

- While one replica is down or has a full disk, a restart of another stalls the position until it is back.
- Two old disks at once cannot be told from the truth. Nor can two ledgers that were given the same floor
  on empty folders: the operator must raise it.
- If the newest disk of a cold start has a sound log but a broken database, `Run` fails and asks for the
  folder to be emptied.
- A replica gets a new address only with an empty folder, so one at a time ([certificates](certificates.md)).
- These tests do not cut power, so they do not test the syncs; torn tails are written by hand, and the full
  disk is a file size limit. They pause processes but cut no links.

## A heartbeat from before the admission

An audit on busy cores saw two replicas with old or empty disks crash as they rejoined: "tocommit(120) is out of range". Admission starts a new term so that no leader remembers what the replica had.
We had assumed that this was enough. But a heartbeat from the old term can still be on its way, and a replica that has forgotten its term accepts it. With a longer but different log, it could have committed wrong entries.
An admitted replica now enters the new term before it hears from any peer (5dee417). Filtering messages by term would have needed more of etcd's private fields. `TestAHeartbeatFromBeforeTheAdmissionIsIgnored` delivers such a heartbeat, and on the earlier code the replica never rejoins.
