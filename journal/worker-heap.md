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
