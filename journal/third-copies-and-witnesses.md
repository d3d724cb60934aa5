# Third copies and witnesses

**The problem.** The fault model allows a lost zone together with one old or damaged disk. Replies had two copies, and a commit can be on two replicas, so those two faults lost either ([bug 1120](bugs/bug-1120-a-damaged-copy-and-a-lost-zone.md), [bug 1121](bugs/bug-1121-a-lost-zone-and-an-old-disk.md)).
A position must also commit while one zone is cut off, and no remedy may delay a round or use the links while one needs them.

## Third copies

After the commit, a worker in a zone that neither holder is in fetches the reply table and the page, with the repair loop's code (`entry/third.go`). `record.ThirdHolder` derives that worker from the outcome, so no record changes.
It is a source for repairs and for the verdict *lost*. Gateways do not ask it first, and its worker's readiness does not wait for it. A worker of 358ee502 makes no third copy, and serves as a source for one.

| option | outcome |
|---|---|
| A third copy after the commit | Chosen. It leaves a window, normally of under half a period. |
| Three copies before the commit | Not built. A position of three zones could not commit while one is down. |
| Two copies in each of two zones before the commit | Not built. It closes the window, but doubles a transfer that each round waits for, and needs two machines in every zone. |
| Make the third worker one of `record.Holders` | Not built. Gateways ask the nearest holder, which would lack the table when everybody wants it, and a worker would be unready until it had fetched a day's copies. |

### When

Clients upload between 50% and 85% of the period, and a round's replies have normally left by 40%. `record.Lull` is the time in between, and a transfer is cancelled when it ends. A round that is still running, or that committed less than a tenth of a period ago, keeps the lull for itself, so a late network makes no copies.
The first draft began at a third of the period. We moved it because the simulator's runs with slow machines have latencies of 10 to 12 s in a period of 30 s.
At 10,000,000 clients and 30 workers, each would fetch about 90 MB in those 3 s. That is computed, and was not run.

## Witnesses

Every worker of position 1 reads each outcome, so keeping it costs one small synced file and no packet (`entry/witness.go`). The file goes when the ledger no longer lists the commit, so one that a new ledger has dropped as forged does not reach the next.
A new ledger asks the workers for the commits that no sound database has settled (`ledger/witnesses.go`). It drops one that any replica or another worker contradicts, and takes none after `--stolen`. A stolen worker that nobody has noticed can now forge a commit of such a round, as a stolen replica could before.

| option | outcome |
|---|---|
| Workers keep the commit as they hear of it | Chosen. They hear of it when the gateways do, so the window is one sync. |
| Gateways wait until two workers in each of two zones have synced it | Not built. It closes that window, but puts a round trip and a sync before every reply, and three machines cannot meet it. |
| Treat a round whose tables are stored as committed | Rejected. The lost ledger may have told its clients *aborted*. |

### Open rounds

No round commits before workers in two zones have stored its replies. Each worker tells a new ledger from which round on it has stored none. If all the workers that cannot deny a round are in one zone, it never committed.
That answer comes from the process's memory. A missing file would prove nothing, because a lost zone and one old disk can be both holders. So a worker that has restarted denies only the rounds after its start.

## What a round pays

`deaddrop-lab bench --clients 10000 --rounds 5 --period 6s --noise 3000`, with three machines a position as processes on three cores of a shared host, and the data in memory. Commit a779d670 and this change ran alternately, three times each. Every round committed.

| for each round | before | after |
|---|---|---|
| latency of the slowest 0.1%, s | 0.507, 0.450, 0.440 | 0.449, 0.449, 0.438 |
| servers' processor time, s | 2.44, 2.41, 2.05 | 2.20, 2.37, 2.42 |
| calls between servers | 2,694, 2,664, 2,684 | 2,704, 2,678, 2,693 |
| of those, for third copies | 0 | 6, which is two a shard |
| growth of the workers' disks, MB | 2.89 | 4.33 |
| bytes between positions, MB | 9.91, 9.89, 9.91 | 9.90, 9.92, 9.91 |

The 1.44 MB that the disks gain also cross position 1's links once, in the lull. Clients pay nothing. These runs do not show the cost of a sync on a real disk, or of narrow links.

## Tests that changed

Several tests emptied both holders' disks to get a loss, or counted copies. They now also empty the third disk, or count three.
