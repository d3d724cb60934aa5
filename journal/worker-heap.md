# Workers use Go's own garbage collector again

**The problem.** `node/heap.go` (last in a9c0f1a) turned a worker's collector off. It polled the heap every 10 ms, and started a collection
when the heap outgrew what the last eight rounds had needed. It had no test. It came from [one-machine](one-machine.md), where it beat a
moving memory limit. That page never compared it with Go's default while nothing else changed, and no review asked for that comparison.

**The measurement.** `deaddrop-lab bench --direct` at feae1fe, with all 18 nodes and the load on the same four cores. Setting `GOGC`
switched the hand-written policy off, so one binary served for every row. The settings took turns, and each pair of figures is two runs.
Memory is the peak of all the servers together. Every measured round committed.

| clients, noise, period | collector | median latency, s | CPU-seconds a round | memory, MiB |
|---|---|---|---|---|
| 500,000, 75,000, 15 s | by hand | 3.73, 3.71 | 24.6, 24.7 | 3,728, 3,629 |
| | **Go's default** | **3.56, 3.61** | **23.3, 24.4** | 4,036, 3,986 |
| 200,000, 30,000, 9 s | by hand | 1.62, 2.92 | 10.7, 10.7 | 2,041, 2,066 |
| | Go's default | 1.63, 1.65 | 10.7, 10.6 | 2,044, 2,025 |
| | `GOGC=20` | 2.39, 1.86 | 11.6, 11.8 | 1,531, 1,515 |

Compilers shared the cores during the smaller runs, so their latencies say little. Nothing else of ours ran on those cores during the larger
ones. A run with 800,000 clients was abandoned, because tests on the same cores made it lose rounds.

**The choice.** Delete it. We expected the hand-written policy to be faster, since it avoids page faults. It was 4% slower, and saved 8% of
the memory. An operator who is short of memory can set `GOGC` or `GOMEMLIMIT`; `GOGC=20` saved a quarter, for a tenth more CPU time.

**Not measured.** The policy was tuned for 2,000,000 clients on 32 cores, where a heap swings by gigabytes and page faults are a larger
share of a round. These runs are a quarter of that size, and three or four rounds long.

## At full size

With Go's default, 2,000,000 clients needed 14.4 GB, against an aim of 12. The runs above had been too small to show it. We estimate from a heap profile that about 7 GB is in use at a round's end,
mostly cells and outputs that a backup worker may still ask for, and the default lets the heap grow to twice that.

Each row is one run of `bench --direct` with 2,000,000 clients and a 15 s period, on 32 AMD EPYC cores without IFMA. The last two rows are from another such machine.

| collector | three rounds, s | CPU-seconds a round | memory, GB |
|---|---|---|---|
| Go's default | 5.05, 5.02, 5.02 | 220 | 14.4 |
| `GOGC=25` | 5.45, 5.60, 5.42 | 226 | 10.4 |
| a level heap goal, set after each collection (2da516b) | 4.90, 4.93, 4.87 | 213 | 18.8 |
| `GOGC=25` | 5.49, 5.34, 5.71 | 243 | 10.4 |
| the level goal, with a memory limit (c4834b6) | 5.56, 5.00, 5.51 | 237 | 11.8 |

The level goal was meant to keep memory between rounds, and so avoid page faults. Without a limit it used the most memory, probably because its setting is stale from the end of a collection until it is adjusted.
With a limit it avoided only a fifth of the faults.

**The choice.** Workers collect at 30% growth, unless `GOGC` is set. That meets the aim for memory, and **costs about a tenth in latency on one machine**; [earlier-runs](earlier-runs.md#memory-failover-and-small-networks) has the final runs.
The aim of less CPU time was missed. Without IFMA most of it is X25519. With IFMA, in a profile at 500,000 clients, copying and page faults were 10 to 20%, and hashing about 5%.

*Later:* a worker fetches its memory before the deadline, and keeps a ballast ([critical-path](critical-path.md#the-heap)).

**Worth trying next.** With `GODEBUG=madvdontneed=0`, Go lets the kernel take freed pages only when it needs them. With 700,000 clients on six cores of a busy machine, in two alternate runs, that avoided three quarters of the page faults.
CPU time fell from 58.0 and 55.6 s to 51.4 and 52.7, and memory was about the same. The worst rounds were 5.87 and 5.11 s against 5.08 and 5.42, which shows no clear gain.
It is not the default: it was not measured at full size, a program cannot set it for itself, and freed cells would stay in the process for longer.

**Memory on separate machines.** One run with faults had peaks that added up to three times the fault-free figure. We could not repeat that run, but found two causes. A worker that cannot hear made its peers compute up to four shards
in place of one ([failure-detector](failure-detector.md)), and the default collector then doubled each one's share. And the figure adds up each process's peak over the whole run, so one such round sets it.
With 150,000 clients and three such faults, the old code needed 3.8 GB and the new 2.8.

*Later:* `TestFloodsCostNoRoundAndLittleMemory` failed once, when a worker grew by 101 MB under a flood of handshakes, where a replica grew by 41. A worker touches as much memory before each deadline as its heap grew in the last round,
and that included the flood's garbage. The amount is now limited by the network's capacity.
