# Does anything grow?

A network runs for years, a million rounds in each. The figures are in [earlier-runs](earlier-runs.md); this is how we looked.

**From outside, or from inside?** `bench` reads resident memory, open files and folder sizes from the operating system. We added no heap
or goroutine counts to the nodes' `/stats`: the adversary reads that, and nobody has shown that a heap's size is blind to the noise split.
For the search we used a throwaway build that collected garbage and wrote profiles every 20 s.

| throwaway build | rounds | live heap of one process, early and late |
|---|---|---|
| 2,000 clients, 3% churn a round | 280 | gateway 10.9, 11.1 MB; worker 5.0, 5.2; replica 9.2, 9.7 at position 1 and 8.7, 8.7 at position 3. Goroutines level |
| 300 clients, 15% churn, hostile sockets and readers; kills, pauses and cuts in every 20 rounds | 230 | gateway 5.2, 4.6; worker 5.2, 5.4; one replica 9.9, 10.0; **another 10.3, 11.9** |
| position 2 paused for 90 rounds, then two replicas of position 1 | 230 | level. With no ledger, waiting calls pile up until their rounds expire: the last replica went from 270 goroutines to 560, and stayed |

**The replica that grew** held etcd's log entries. A leader stops trimming them for 30 s after it sends a snapshot, and that workload gave it
an empty disk to fill every 30 s. It cost 10 KB a round, and lasts only while disks are lost at that pace. We left it.

**200 rounds prove little about the ledger.** etcd's database file starts at 16 MiB and its log comes in 2 MiB segments, so the folder looks
level whether or not anything is ever removed. `TestLongLife` logs full-size records as fast as it can instead. We expected to need
defragmenting, and did not: freed pages are used again, and the file never grew. Old segments are removed every 30 s, so at that test's pace up to
150 MB of them wait; at a real pace, one.

**What did pile up** came from crashes, not rounds, and we found it by reading. etcd keeps a copy of each torn segment that it repairs, 2 MiB
a power cut, and a worker that dies inside its disk probe leaves a temporary file that belongs to no round. Both now go at the next start.
We guessed that half-received snapshots stay too; etcd removes those itself. A first fix erased every temporary file at the start, and was
dropped: two nodes given one folder could have zeroed each other's writes.

**Do the tests bite?** With reply tables never swept and gateways never forgetting a connection, `TestNoGrowth` failed on both. With old
segments kept, `TestLongLife` failed. The first one's limits are wide (half as much memory again), so it will miss a leak of a few KB a round.

## Two breaches on the way

**A false *doubled*,** once in 477,000 replies. A client was replaced, claimed at the same gateway, and was answered, while its old courier,
starved of a processor, had yet to read the first answer. The record named only the gateway, so the checker saw two answers on one connection.
It now tells a client's couriers apart (fafaa1d); the checker is unchanged. With 30% replaced a round on two crowded cores, the pattern came
10 times in 62,689 outcomes, always on two connections. A gateway changed to answer each claim twice is still caught.

**A real *no outcome*,** for all 2,000 clients of one round of the third run. Other programs used up the machine's memory, and everything
stood still for 88 s, until the kernel killed one of them. That is 44 of these rounds, and outcomes are kept for 24, so those clients were
told *expired*. No answer was wrong, but a client that is out of reach for longer than that never learns its round's fate. With 30 s
rounds it takes 12 minutes. We changed nothing, and ran a fourth time.

## Not fixed

A load process keeps one record file and 64 KB of buffer for each round. With 18,000 connections it runs out of files before round 2,000.
*Later:* fixed (211ecee). It holds 32 at most, and opens an older one again if it must.
