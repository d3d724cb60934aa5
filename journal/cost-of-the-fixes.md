# What the fixes after the second release cost

We ran `deaddrop-lab bench workloads/calm.toml --period 8s`, with 100,000 clients, on an otherwise idle machine with 32 cores. The two commits took turns, three times each. These are all the runs.

| commit | server CPU time per round | latency of 99.9% of the replies |
|---|---|---|
| 0695a79b | 16.0, 16.2 and 15.7 s | 0.69, 0.70 and 0.68 s |
| 7af5b02d | 17.3, 15.4 and 16.7 s | 0.69, 0.64 and 0.70 s |
| 0695a79b, in a second series | 17.3, 16.6 and 16.0 s | 0.71, 0.70 and 0.66 s |
| c824b585 | 16.1, 17.2 and 16.9 s | 0.65, 0.70 and 0.71 s |
| 0695a79b, in a third series | 25.1, 14.8 and 15.8 s | 1.08, 0.67 and 0.68 s |
| d703beb4 | 17.6, 15.9 and 16.0 s | 0.77, 0.68 and 0.71 s |

Every run committed its four rounds with no violation. The median time rose by 4% in the first series, 2% in the second and 1% in the third, whose first pair ran on a busy host. But the ranges overlap, so three runs do not show a cost. Memory, calls between servers and clients' traffic did not change.
Each bug's [page](bugs/README.md) has the costs that a calm round does not show.

## Under faults

These ran once each at d703beb4, side by side on one machine, with eight or nine cores each.

| run | result |
|---|---|
| `workloads/faults.toml` | All 18 rounds committed with every on-time upload, and no violation. In the worst, 99.9% of replies were in by 7.7 s. Of 3,757 reads of the table, 5 brought no cell. |
| `workloads/zones.toml` | All 11 rounds committed with every on-time upload, and no violation. In the worst, 99.9% of replies were in by 4.3 s. |
| `audit/files.py`, seed 1 | All 6 cases held. |
| the audit's standard plan, seed 1 | **It failed,** by [bug 393](bugs/bug-393-an-extra-denial-after-a-stall.md) alone. |

## Since the third release

The same command ran on a separate, quiet machine with 32 cores, in turn with 6c501405. These are all the runs. Each committed its four rounds with no violation.

| commit | server CPU time per round | of which the gateways' | latency of 99.9% of the replies |
|---|---|---|---|
| 6c501405 | 16.3, 15.7 and 15.7 s | 3.2, 3.1 and 3.1 s | 0.71, 0.65 and 0.67 s |
| a6062990 | 19.3, 18.9 and 19.2 s | 3.3, 3.2 and 3.3 s | 0.70, 0.69 and 0.66 s |

**A calm round of this size takes 3.2 CPU-seconds more, which is a fifth.** Its latency is the same. The fixes alone had shown no cost, so we suspect [the workers' probe](slow-machines.md), whose work is fixed for each worker and comes before the deadline. We did not measure it by itself.

At 5f3a7778, `workloads/faults.toml` and `workloads/zones.toml` ran once each, side by side on eight cores each, with other work on the machine's other cores. All 18 and 11 rounds committed with every upload, and no violation. In the worst rounds, 99.9% of the replies were in by 8.8 and 6.4 s. That is later than the 7.7 and 4.3 s above, and single runs do not show why.

## With protocol 7

These ran once each, on eight cores of a machine whose other cores were busy.

| commit | run | result |
|---|---|---|
| d174cfe7 | `calm` | All 4 rounds committed, with no violation, in at most 0.8 s. |
| d174cfe7 | `zones` | All 11 committed with everybody, and no violation, in at most 3.9 s. |
| d174cfe7 | `faults` | All 18 committed with no violation. The worst took **15.7 s,** and one left out 0.5% of the clients. It overlapped the stalls of the next row. |
| d174cfe7 | the audit's standard plan, seed 1 | **It failed,** with seven lost rounds, false refusals and clients left out. Other work had stalled the shared disk, as the workers' logs show, so we count it as void. |
| 3367750d | the same, with its data in memory | It had no violation. |
