# Bytes after the deadline, calls and memory: what to build next

The code was added in f45abdbc (the early scatter) and 1c106124 (shorter cells).

**Nothing on this page has been built or run. Every figure is calculated from the code,** unless it is called measured or assumed. A second reader has attacked these designs on paper, and [the findings](#what-a-second-attack-found) are worked in.

*Later:* [early-scatter](early-scatter.md) and [between-the-transfers](between-the-transfers.md) say what was built of options 2, 3, 4 and 6.

## The problem

The reference cluster has 30 machines of 4 cores in each position, 80 ms between positions, and 300,000 noise onions for each position. It should serve 2,000,000 clients within 2.5 s of the deadline,
and 10,000,000 within 8 s. [Its latency follows the bytes](critical-path.md) that each machine moves. A network with 100 machines a position should also need under 200,000 calls a round, and start as real processes on one host.

- At 1 Gbit/s the floors are **1.76 s and 5.52 s.** With packet rates and processors, expect 2.4 to 3.3 s and 8.0 to 9.3 s. So both targets are at risk.
- Scattering before the deadline survives the attack, under four conditions, and gains 0.14 s and 0.63 s. Every larger saving of bytes that we found breaks privacy.
- 100 machines a position make about 360,000 calls, mostly pings and polls. Six changes leave 192,000. No shuffle in two stages is needed, even at 330.
- Workers cannot hold 250 and 200 bytes an onion while they keep pieces for backup workers. We advise against closing that gap.

## The bytes today (calculated)

Each machine has one shard. With C clients, a shard leaves position p with (C + 300,000 p) / 30 onions. It sends 29 cells of `Shape.Slots` slots each.
A reply has 112 bytes between positions, and 128 once position 1 has sealed it. The transfers follow one another, because each gather needs every cell.

| transfer, in order | bytes an item | at 2,000,000: bytes a client | ms | at 10,000,000: bytes a client | ms |
|---|---|---|---|---|---|
| cells at position 1 | 224 | 297 | 159 | 243 | 648 |
| long link, 1 to 2 | 208 | 239 | 128 | 214 | 571 |
| cells at position 2 | 176 | 261 | 139 | 196 | 523 |
| long link, 2 to 3 | 160 | 208 | 111 | 170 | 452 |
| cells at position 3 | 113 | 197 | 105 | 134 | 356 |
| back cells at position 3 | 96 | 167 | 89 | 114 | 303 |
| long link, 3 to 2 | 112 | 146 | 78 | 119 | 317 |
| back cells at position 2 | 112 | 166 | 89 | 125 | 333 |
| long link, 2 to 1 | 112 | 129 | 69 | 115 | 308 |
| back cells at position 1 | 112 | 149 | 79 | 121 | 324 |
| reply table, to its second worker | 144 | 144 | 77 | 144 | 384 |
| prefetch, now [on the gateway's own machine](named-shards.md) | 129 | 0 | 0 | 0 | 0 |
| first copy of each outcome, with 42 bytes of headers | 171 | 171 | 91 | 171 | 456 |
| waits that do not grow | | | 550 | | 550 |
| **floor** | | **2,275** | **1,763** | **1,865** | **5,524** |

The waits are 100 ms for the freeze, 160 on the long links, 200 for three jitters, and six ledger writes of 15 ms. The floor leaves out the following.

| s | 2,000,000 | 10,000,000 | basis |
|---|---|---|---|
| outcomes are limited by packets, not bytes | 0.21 | 1.06 | the [measured](critical-path.md#how-we-found-out) 220,000 packets a second |
| sorting and copying between transfers | 0.3 to 0.5 | 1.2 to 1.8 | 1.8 µs an onion in each position, the rest of a [measured profile](round-memory.md#where-the-time-is-now). Position 3 uses one core for it, and so does every sort |
| the table is written only after it has arrived | 0.03 | 0.16 | an assumed 300 MB/s |
| the slowest of 120 long transfers | 0.1 to 0.8 | 0.1 to 0.8 | measured at 2,000,000, before loss probes |
| **expected latency** | **2.4 to 3.3** | **8.0 to 9.3** | the targets are 2.5 and 8 |

Packets of 1,500 bytes add another 0.08 and 0.34 s. Hedged claims also arrive during the round, and are not counted. Peeling hides behind the long links only with IFMA. At 10 Gbit/s the floors are 0.67 and 1.05 s.

## Scattering before the deadline

Clients upload between 15 s and 4.5 s before the deadline. So at `Start`, 3 s before it, position 1 normally has nearly all of its input, and its network is idle.

### The design

Each shard is scattered in two **parts,** early and late. Each bucket is still gathered once.

1. At `Start`, each replica asks the head of each shard's first log for the length and digest of its **confirmed** prefix, which both zones have synced. The head gives all replicas the same answer.
   A head that has restarted, or is silent for `HedgeDelay`, counts as length zero.
2. The replicas log one new write-once record, the **early record:** a `mix.Source` for each shard. It is empty if the shards average under 50,000 onions, or if the deadline has passed.
   An empty record means one part, as today. Positions 2 and 3 always have one part.
3. The shard's worker checks the prefix against that record. It scatters the prefix and **half of its noise** into early cells, whose headers name the prefix.
   The shard deals its noise to the parts in turn, two onions at a time, so the halves follow from the public total. It counts **within the shard.** The position's numbers are already dealt to the shards in turn, so with 30 shards they would put all of a shard's noise in one part.
4. Each bucket's worker fetches the early cells, and only stores them. Until the freeze they travel at half the link's rate, and it asks a backup worker on failure or suspicion, but not for lateness. Retried uploads and pings share those links.
5. The input record gains the hash of the early record. A replica proposes it only after the early record is logged, and only if each first log is at least as long as its prefix.
   A worker that has not read the early record waits for it, and never takes it to be empty.
6. The shard's worker checks the whole shard against the input record, and its start against the early record. It scatters the rest, and the other half of the noise, into late cells.
   It keeps its table of duplicates from the early part, so a copy of an early onion takes no slot.
7. `Gather` takes both cells of every shard, checks them against both records, and sorts them together.
8. A back cell is the early part's slots followed by the late part's, so the return path has no new call.

Each part is padded by `Slots`, from its own logged length and half of the largest noise, rounded up to a whole pair. There are twice as many cells, so `overflowBits` becomes 53, and `mix.Format` rises.
With 10,000,000 clients who all upload in time, an early cell has 12,295 slots and a late one 311. Early cells take 1.3 s at half the rate, and so end over 1 s before the deadline.

| gain, s, after the larger back cells | none is late | 10% are late | 75% are late |
|---|---|---|---|
| 2,000,000 | 0.14 | 0.12 | 0.04 |
| 10,000,000 | 0.63 | 0.55 | 0.15 |

The early part's sort leaves the critical path too. The costs are n² more calls for n machines, one ledger write, and one more hash of the prefix.

### The attack

The adversary chooses each onion's part, by delaying it. **So it can make Alice's onion the only late one, or the only early one.**

| attack | result |
|---|---|
| Without the early record, cut a log at different lengths for a worker and its backups, and watch for an overflow or a delay. | This is [the old second look at the shuffle](one-shard-per-onion.md). **Condition 1: the prefix is logged before it is sorted.** |
| If buckets sort their early cells in advance, only Alice's bucket has anything to insert. Time the outputs. | That names her bucket, which defeats the noise. **Condition 2: until it has the late cells, a bucket does nothing whose cost depends on which slots are used.** |
| If all noise is in one part, the other part's cells hold only Alice. Any cost for each used slot then points at her bucket. | **Condition 3: each part has half of the noise.** The noise in one cell then varies by 13 onions, against 18 today. |
| Repeat Alice's onion in the late part, to double her weight. | It is set aside before it is opened (step 6). |
| Wrap one result of its own in both parts. | It takes a slot in each, and `Gather` merges them. Back cells that were sized for the whole shard could overflow, so step 8 sizes them by part. |
| Choose the late part after watching the early scatter. | It has seen public lengths and one duration. The shuffle key leaves only with the output, after both records, and a new onion's tag is independent of all earlier ones. So it cannot aim. |
| Time `Gather`. A bucket's total is public, but its split between the parts is not, and a late slot may be cheaper because it is still in the cache. | The late noise in a bucket varies by about 70 onions. The last cell to arrive gives such a signal today, under only 18. |
| Cut off or restart workers, to time the early scatter again and again, while uploads probe how busy they are. | It is the same work on the same logged prefix, as with today's scatter. Position 1 has no jitter and no limit on repeats, and the window grows by 3 s. |
| Keep the early record from one worker, so that it scatters the whole shard in one part. | That would be a second sort of the same onions, with other cells. Step 5 makes it wait. |
| Overflow an early cell. | That has a chance under 2⁻⁵², on a logged input, and aborts the round. No second attempt with one part is allowed. |
| Roll back both copies of a log, so that the input no longer begins with the prefix. | A second scatter would follow. **Condition 4: the round aborts** (steps 5 and 6). |

| invariant | what happens to it |
|---|---|
| 1. A round is a function of write-once records. | It holds, with one more record. |
| 2. Nothing visible comes from the secret and an input that is not logged. | It holds. But [the argument](../docs/privacy.md#1-a-round-gives-one-sample) says that the adversary chooses the input before it sees anything that depends on the shuffle. That must now except the early scatter's duration. |
| 4. The shuffle covers the whole position, and padding is public. | It holds. The output is byte for byte today's, wherever the cut is. Make that the first test. |
| 5. Noise is never smaller, and no timing shows how full a cell is. | No output exists without both halves. The timing is only argued, so repeat `mix.TestLeakOfBucketTimes` with Alice alone in each part, and time both scatters too. **If that shows a leak, drop the design.** A pass proves little, since that test [misses leaks of up to ten times the bound](one-shard-per-onion.md#what-the-timing-still-tells). So also test that every shard has half of its noise in each part. |

| crash | what follows |
|---|---|
| a replica, at any step | Each record is absent or final. Another replica proposes it. |
| the head, before it answers | That shard's prefix is empty, and all its onions are late. The round gains nothing, and loses nothing. |
| the head, after the early record | The tail has the prefix, since it was confirmed. The backup worker makes the same early cells, before the deadline if there is time. |
| the shard's worker, between the parts or later | The backup worker peels the whole shard, as today, and recomputes both parts for their places. Buckets fetch only the cells that they lack. |
| the bucket's worker | Its backup fetches both parts, which is today's transfer and 1% to 4% more. So shards keep both parts until the round ends. |
| both workers of a log, with old disks | If the longer copy is shorter than the prefix, the round aborts. Today it could commit if no gateway had heard of the missing onions. This is the only new abort. |

## The options, by gain for effort (calculated)

| | option | gain at 2,000,000, s | at 10,000,000 | effort | risk |
|---|---|---|---|---|---|
| 1 | Tune the paces again. `pace_mbit = 650` slows the five transfers that use one connection, and `pace_datagrams = 170000` slows the outcomes. | up to 0.34 | up to 1.5 | cluster runs | The figures above already assume full speed. Faster bursts lost packets at 2,000,000. |
| 2 | Write the reply table while it arrives, and sync it at its end. | 0.03 | 0.16 | small | Each attempt has its own file, since a hedged fetch may run beside it. Only a whole, checked and synced file gets the final name, and a restart deletes the others. |
| 3 | Sort on all cores at positions 1 and 2. A bucket divides the work by ranges of tags. A shard divides it by place in the input, and merges. | up to 0.07 | up to 0.3 | small | A bucket's ranges show in its output anyway. A shard's are secret, and its time would be that of the fullest. Tables must still be sized from public numbers, and equal tags grouped first. The gain assumes 0.65 µs an onion, and the merge costs some of it. |
| 4 | Scatter before the deadline. | 0.14 | 0.63 | large | See above. |
| 5 | Let position 3's steps use all cores but one. | up to 0.1 | up to 0.4 | small, with a privacy review | **Dropped.** [Timing](../docs/privacy.md#timing-at-the-servers) already uses up to 85% of its allowance, on the assumption of one core. The slowest core would show a count in one range of mailboxes, and busy cores would show when a step ends, in spite of the jitter. |
| 6 | Leave the tags out of cells at positions 1 and 2. The bucket computes them as cells arrive. | 0.02 | 0.09, or 0.05 after option 4 | small | It must hash unused slots too, which also keeps condition 2. It costs one more HMAC for each slot, so build it only if a trace shows idle cores during the transfer. |
| 7 | Send the table's IDs ahead, while position 1's network is idle. | 0.01 | 0.04 | medium | None, but it is not worth a new call. |

Options 2, 3, 4 and 6 give floors of 1.61 and 4.85 s, and expected latencies of **2.2 to 3.1 s and 6.9 to 8.2 s.** Beyond that, only faster links, more machines or more packets a second help. Sixty machines have a floor of 3.2 s at 10,000,000 today.

### What we reject

| idea | would gain at 10,000,000, s | why not |
|---|---|---|
| Send the early part on to position 2 as well. | 0.57, after option 4 | The adversary makes Alice the only late onion, and finds her in the late output. A late batch would need full noise of its own, and a new proof. |
| Freeze at `Start`. | 3 | That only renames the deadline, and leaves out uploads that are on time. |
| Send the ephemeral keys a round ahead. | 0.55 | The keys fix the shuffle before the bodies come. The adversary withholds Alice's body, and sees at the next position which onion fails to open. |
| Send outcomes while the table is being copied. | 0.38 | A client could get a reply that only one zone has. |
| Seal and store the replies at the buckets, so that the back cell is the second copy. | 0.3 | Sealed replies are seen on their way to clients, so a seized disk would give each client's bucket. |
| At position 3, send only tags to the buckets, and bodies straight from shard to shard. | 0.28 | Position 2 can fill one cell with its own pairs. Whether it overflows then shows whether Alice and Bob talk. |
| Blind one ephemeral key from layer to layer, as Sphinx does. | 0.18 | It doubles the X25519 work at positions 1 and 2, which costs more. |
| Send back cells to both reply replicas, in place of the table. | 0.06 | The second would have to peel the shard too. |
| Pad for an overflow in 2⁴⁰ rounds, not 2⁵². | 0.02 | All the padding together costs only 0.22. |
| Overlap cells with a long link. | 0 | They share the sender's link, and the next cells wait for the input record. |
| Overlap the prefetch further. | 0 | It is local, and runs while the table goes to the second worker. |

## Calls (calculated)

These are for n machines in each position, five replicas, a period of 30 s, and a calm round that commits in 1.5 s.

| calls | count | why | at 100 |
|---|---|---|---|
| `Cell`, `Back` | **6n(n − 1)** | every pair, twice, in three positions | 59,400 |
| `Leaf` | **n²** | A board has a page for each shard, and every gateway copies every page. | 10,000 |
| pings for `Reached` | **n²** | Every gateway pings every worker. | 10,000 |
| `Check` | 1,188n, up to n = 100 | 25 a second, for 15.5 s at position 1 and 16 s at each of the others | 118,800 |
| `Poll` | 750n | 5 a second from each worker, and 10 from each gateway | 75,000 |
| other pings | 290n | mostly backup workers' watches; the factor is from [the simulator](roster.md#what-it-gains-and-costs) | 29,000 |
| `LinkTest` | 210n | eight links, every 0.75 s, for about 20 s | 21,000 |
| records, secrets and reports | 150n | 22 for three workers and 8 for a gateway, each to five replicas | 15,000 |
| `Freeze`, `RollCall`, `Received`, `Keep`, `Boot` | 70n | 30, 15, 10, 10 and 5 | 7,000 |
| `Append`, `Copy` | 50n | about 25 batches, to the gateway's own shard | 5,000 |
| `Output`, `Reply`, `Table`, `Board`, `Working`, `Prefetch`, warming | 35n | | 3,500 |
| between replicas | 7,000 | polls and `ConfigSync` | 7,000 |
| **all** | **8n² + 2,737n + 7,000** | | **360,700** |

At n = 30 this is 6% above the simulator's measured 89,587, once appends are left out. We had expected the squares to dominate, but three quarters of the calls at 100 are linear.

| | change | saves at 100 | risk |
|---|---|---|---|
| 1 | Send `Check` every 200 ms only from 1 s before the deadline until the position has served its replies, and otherwise every second. Workers report that in their vitals, at position 3 only once the jitter is over. | 86,000 | A failure after that is found by the workers' own pings, up to 1.5 s later. |
| 2 | Poll every 2 s from workers and every second from gateways, with the five replicas staggered. | 37,500 | Staggering undoes [polling together](small-networks.md), so use it only in large positions. Check the ledger test's 3 s. |
| 3 | End the backup workers' watches and the link tests with the fast pings. | 19,000 | as for 1 |
| 4 | Put a board's parts into ten pages, or one for each 100,000 onions of position 1's logged input if that is more, up to one a shard. Skip the empty ones when copying. | 9,000, with up to 1,000,000 clients | With ten pages always, 10,000,000 knocks would put 96 MB on each of 20 workers, and delay the commit by 0.8 s. The stored format does not change. |
| 5 | Have a gateway ping the workers of its own logs, and a tenth of the rest in turn. | 9,000 | Another broken link takes ten times as long to be named. |
| 6 | Ask two replicas in different zones for a record, and the others on suspicion or after a hedge delay. | 8,000 | If both lag, the round waits. This is for records only: a secret needs three replicas' shares. |
| | **left** | **192,200** | |

Each further second of a round adds 12,000. If only three replicas ping fast, and a fourth steps in when one is silent, rounds of up to 3 s stay under 200,000.
Early cells would add 12,000, which is one reason why small shards have none.

## Connections (calculated)

`node/peers.go` gives each node two connections to every node that it might call. That is 20n² + 64n + 420, or 206,820 at n = 100. Position 3 even dials position 1, which it never calls.
**No server is near 20,000 files:** a worker of position 1 holds 14n + 16, or 1,416. What hinders one host is 270 CPU-seconds of handshakes, at a measured 1.3 ms each, and 6.6 GB, at a measured 32 kB each.

| keep open | at 100 |
|---|---|
| one bulk connection to each worker of the same position. Pings use it if there is no other | 29,700 |
| a short one to the six or so workers that a worker watches or tests | 1,800 |
| both, to about four workers of each position that it fetches from, and for the board. Link tests choose among those | 4,600 |
| both, between replicas and the other nodes | 7,400 |
| a gateway's short one to every worker, and bulk ones for its logs and the board | 13,200 |
| **all:** 74 CPU-seconds and 1.8 GB | **56,700** |

Anything else is dialled when needed. A worker knows the rosters 18 s ahead, and `warmConnections` dials then. So only a third choice in another position pays for a handshake, about 240 ms.

The limit on files does bind the test bed. A proxy holds two for each connection, so one process can carry under 10,000. There are 120,000 between positions today, and there would be 4,900.
So a workload with 100 machines a position can delay the long links after this change, but cannot put every link behind one process's proxies.

## 330 machines a position (calculated)

| clients and machines | slots an onion at position 3 | floor, s | of which cells | cells in two stages |
|---|---|---|---|---|
| 10,000,000 on 100 | 1.44 | 2.2 | 0.94 | 1.40 |
| 10,000,000 on 330 | 2.76 | 1.3 | 0.50 | 0.51 |
| 50,000,000 on 330 | 1.72 | 3.2 | 1.58 | 2.15 |
| 100,000,000 on 330 | 1.49 | 5.6 | 2.79 | 4.15 |

**Do not build a shuffle in two stages.** It moves every onion twice, and wins only where the round is short anyway: by 0.07 s with 2,000,000 clients on 330.
By their bytes, 330 machines carry 100,000,000 clients as 30 carry 10,000,000. The link between two positions must then carry 330 Gbit/s.

They make 1,500,000 calls today, and about 1,040,000 after the changes, which is about 0.13 CPU-seconds for each machine. They need two more things:

- **Smaller records.** Each replica of position 1 sends an input record of about 90 kB to 330 workers, which takes 0.24 s before any cell can leave. Without empty logs, and in binary, it is 12 kB. The replies record is similar.
- **Faster pings.** A replica sends one in 2 ms, so each worker is pinged only every 660 ms, and a failure is found up to 0.5 s later.

They also hold 2,200,000 connections today, or 490,000 with the list above. That suits separate machines and the simulator, but not one host.

## Memory at positions 2 and 3 (calculated)

The [measured peaks](round-memory.md#what-went-wrong) are 770 and 470 bytes an onion. The aims of 250 and 200 allow one copy. But every worker is both a shard and a bucket, and keeps what it has served,
because a backup worker may ask again. The peak comes while it seals the replies.

| bytes an onion, with padding | position 2 | position 3 |
|---|---|---|
| cells, kept | 195 | 119 |
| output, kept | 170 | |
| back cells, kept | 125 | 101 |
| replies, kept | 120 | 112 |
| back cells that it has fetched | 125 | 101 |
| reply keys and places | 40 | 40 |
| **all** | **775** | **473** |

| each step, after those above it | position 2 | position 3 | cost |
|---|---|---|---|
| Seal and reorder the replies inside the fetched back cells. The gather is then the peak. | 660 | 440 | a serial walk through memory |
| Gather in place too. | 650 | 375 | the same |
| Move served pieces to disk, under a key that exists only in memory. | 480 | 360 | 610 and 330 bytes written for each onion, and mixing would depend on a disk |
| Peel and scatter in place. | 280 | 230 | a rewrite of `mix`, whose buffers would no longer be immutable |

Freeing served pieces would replace the disk, but a late failure could then make a whole position peel again. **We advise none of these.** The gap is 180 MB on a machine at 10,000,000 clients,
and 2.1 GB on one host at 2,000,000. With backup workers, the limits to compare with are the kept pieces: 610 and 330 bytes.

## Who builds what

| person | files | work, in order |
|---|---|---|
| A | `internal/protocol/mix`, `test/privacy`, `docs/privacy.md` | the signatures for two parts, which B needs; option 3; the parts and their leak test; option 6, if it is built, in the same new format |
| B | `internal/protocol/record`, `api/endpoints.go`, `replica/round.go`, `entry/logs.go`, `entry/replies.go`, `worker/pieces.go`, `worker/serve.go`, `test/sim`, `test/adversary` | option 2; the early record and its calls; a simulated crash for each row above; smaller records |
| C | `replica/monitor.go`, `replica/reach.go`, `api/vitals.go`, `worker/vitals.go`, `worker/standby.go`, `rpc/detector.go`, `rpc/findings.go`, `internal/server/replicaclient`, `relay/workers.go`, `relay/boards.go`, `board/board.go`, `netconf/schedule.go` | the six changes to calls, and a test that counts them. The first changes three lines of `replica/round.go`, so land those before B starts there |
| D | `node/peers.go`, `rpc/pool.go`, `rpc/client.go`, `rpc/secure.go`, `internal/lab`, `workloads` | fewer connections; the wide workload; option 1, on six machines a position with 2,000,000 clients, where a trace of each step should replace this page's estimates |

## What a second attack found

It was on paper, with `internal/protocol/mix` and `replica/rollback.go` at hand. The adversary chose who is early, saw every link, and crashed and rolled back workers. The floors, the sizes of both kinds of cell, the gain of 0.63 s and the sums of calls were recomputed, and hold.
The tables of connections and memory were not checked.

**The early scatter stands.** We found no way to get a second output, to aim at a bucket, or to get an output with less noise, while the ledger does not forget. Its timing is argued and not bounded, as today's is.
Anyone who delays uploads can remove its gain, so build it after options 1 to 3, and only if a trace still misses the target.

| | subject | finding | now |
|---|---|---|---|
| 1 | early scatter, invariant 5 | Dealing noise by its number in the position leaves one part of every shard with none, if the shards are even in number. The output is the same, so the first test would pass | Dealt within the shard, with its own test |
| 2 | invariants 1 and 2 | Nothing tied the input record to the early one, or told a missing record from an empty one | The input record names it, and workers wait |
| 3 | invariant 4 | Cells, back cells and the output's order depend only on public numbers and the two records | No change |
| 4 | invariant 5 | The leak test that was to decide the matter is too coarse for that, and does not time a scatter | Both scatters are timed, and the limit is stated |
| 5 | the share of uploads that get in | Early cells filled the links on which late clients retry | Half the rate until the freeze |
| 6 | option 2 | Two attempts could write one file | One file for each |
| 7 | option 3 | Ranges of tags in a shard make the time depend on a secret count | By place in the input |
| 8 | option 5 | It undoes the rule on which the jitter rests | **Dropped** |
| 9 | option 6 | It contradicted condition 2 as that was worded, and gains only 0.05 s | Allowed as fixed work, and built last |
| 10 | calls, changes 1, 4 and 6 | A report could come before the jitter, ten pages let a flood delay the commit, and two replicas cannot give a secret | Corrected. With 10,000,000 clients on 100 machines, change 4 saves nothing, which leaves 201,200 calls |
