# Why a small network was expensive

**The problem.** 25,000 clients on 33 nodes cost over 30 CPU-seconds a round, several times their share of the cost at full size.

**The cause.** We profiled every node, with a 30 s period and seven machines a position. With noise of 300,000 a round cost 44.2 CPU-seconds, and with noise of 3,000 it cost 29.7.
So full noise costs about 15 CPU-seconds however few the clients are, and nothing may reduce that. Of the rest, the nine replicas used 14.5, although they had almost nothing to do.

Every node polls each of its replicas once a second for the time, and again for the configuration. That is about 225 calls a second, each at its own moment.
Most of a call's cost was in waking an idle process, in the scheduler and the kernel, and little was in our code.

| change, each added to the one above | server CPU a round, s | of which replicas |
|---|---|---|
| none | 29.7 | 14.5 |
| heartbeats every 1.5 s in place of 0.4 s, and no pings for broadcasts ([failure-detector](failure-detector.md)) | 28.8 | 12.7 |
| **all polls wake together, on multiples of their interval by the wall clock** (`sleep.UntilTick`) | **20.9** | **7.6** |

Each row is one run on three cores of a busy machine. We had expected the heartbeats to be the main cost. On a separate machine, old and new side by side gave 30.3 and 28.6 s against 21.6 and 20.3.
About 1.5 s of that gain is at the gateways, which had been rewritten meanwhile.

Polling less often would save more, but the intervals bound how long a wrong clock or a revoked key goes unnoticed, so we left them.

**Left.** About 0.6 CPU-seconds a round for each node. At the replicas, the largest part is now etcd's tick of 100 ms.
