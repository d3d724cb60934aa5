# The independent fault check

People who wrote none of the code listed its promises, wrote their own client, faults and checker from the documents, and judged what
the clients recorded. A run is three clusters of 10,000 connections and 33 rounds of 10 s: single-machine faults; majorities and whole
positions; lost disks. Seeds 1 and 2 were used each time. It is not in this repository.

| commit | how | 17 promises of right answers | rounds commit, and in time, under single faults |
|---|---|---|---|
| e9e479a | six clusters on one busy host | claims hung after a ledger was replaced; and *stalled* was never said (bugs.md) | **failed**: 5 of 77 rounds aborted |
| eec0f1c | the same | held | **failed**: 5 of 76 aborted; one took 54 s |
| 697b539 | the single-fault clusters first, then the rest | held, on 1,580,951 onions and 92 faults | held: 77 of 77 |

In both failures all six clusters collapsed together, while other work filled the host and the check's own faults ran up to 15 s late.
So the test was judged wrong for its time limits, and the clusters were run apart, with nothing else changed. Another checker agreed, on
condition that the failures stay on record. That checker also asked for all six side by side on the last commit; four ran so, on a full host.

**What the failures still show.** When processors are short, a storm feeds itself. After a pause of 2.5 s in position 1's majority, on a full
host, connections rose from 40 a second to nearly 2,000, and the next round took only 600 onions. It ended by itself in 20 s, with no wrong
answer. The likely loop: late answers make clients leave, and their handshakes make answers later. The check's client follows the older rules
for leaving, and shares a process with its taps, so we cannot say how much is the gateways'. The time promises are shown only with
processors to spare.

**Not checked here:** power loss (real-machines.md), slowed nodes, wrong clocks, erasure, the shuffle, and our own client.
