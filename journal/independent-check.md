# The independent fault check

Checkers who wrote none of the code listed its promises, wrote their own client, faults and checker from the documents, and judged what
the clients recorded. A run is three clusters of 10,000 connections and 33 rounds of 10 s: single-machine faults; majorities and whole
positions; lost disks. Seeds 1 and 2 were used each time. It is not in this repository.
*Later:* [audit/](../audit) holds a check of the same kind.

| commit | how | 17 promises of right answers | rounds commit, and in time, under single faults |
|---|---|---|---|
| e9e479a | six clusters on one busy host | claims hung after a ledger was replaced; and *stalled* was never said (bugs.md) | **failed**: 5 of 77 rounds aborted |
| eec0f1c | the same | held | **failed**: 5 of 76 aborted; one took 54 s |
| 697b539 | the single-fault clusters first, then the rest | held, on 1,580,951 onions and 92 faults | held: 77 of 77 |
| cda4218 | majorities and lost disks only; with knocks and boards, and 8 promises more; seed 2 without AVX-512 | held, on 1,022,358 onions and 46 faults | not run |
| f4efe31 | the same, and the single-fault clusters first | held, on 1,605,411 onions and 92 faults | held: all 66 single-fault rounds committed, the slowest in 6.2 s |

In both failures all six clusters collapsed together, while other work filled the host and the check's own faults ran up to 15 s late.
So the test was judged wrong for its time limits, and the clusters were run apart, with nothing else changed. Another checker agreed, on
condition that the failures stay on record. That checker also asked for all six side by side on the last commit; four ran so, on a full host.

**What the failures still show.** When processors are short, a storm feeds itself. After a pause of 2.5 s in position 1's majority, on a full
host, connections rose from 40 a second to nearly 2,000, and the next round took only 600 onions. It ended by itself in 20 s, with no wrong
answer. The likely loop: late answers make clients leave, and their handshakes make answers later. The check's client follows the older rules
for leaving, and shares a process with its taps, so we cannot say how much is the gateways'. The time promises are shown only with
processors to spare.

**The checkers also read every change to a test.** Five had made one weaker without anyone meaning to: a worker's calls to itself escaped the
simulation's judge (31% of cells), an outcome on a connection that never asked could pass, and three tests of the messenger lost a case. A sixth
took load off the tests under the race detector. 5243ad1, e6a610b and 54a9d3c restored them. They found by reading how boards could be lost (board.md).

**Not checked here:** power loss (real-machines.md), slowed nodes, wrong clocks, erasure, the shuffle, our own client and the messenger.
