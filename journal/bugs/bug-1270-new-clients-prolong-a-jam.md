# Bug 1270: Clients' new rules leave more without an outcome while a jam lasts

**Open.** An independent tester, a model, found it on real processes.

**How it showed.** Position 1's links had a third of what 40,000 clients need, to the end of the run (`journal/trials/shortage.py links 3` has that workload). No version commits a round then. About 3,100 uploads were accepted in the first round, and the run ended 222 s after its deadline.

| clients | servers | accepted uploads that had no outcome, in each run |
|---|---|---|
| a779d670 | a779d670 | 0, 13, 0, 0, 0, 0, 0, 0 |
| a779d670 | a19aaad7 | 0, 0, 1,194, 0, 0 |
| a19aaad7 | a779d670 | 898, 1,012, 1,428, 818, 1,332 |
| 05ae1f83 | 05ae1f83 | 24, 706, 1,026 |
| a19aaad7 | a19aaad7 | 1,162, 1,038, 1,145, 867, 1,526 |

In six of the ten runs with the clients of a19aaad7, even the first round was still stalled at the end. With the old clients it always aborted.
No reply was lost, wrong or doubled. In four runs of 05ae1f83 whose links were repaired, everybody was told. We did not repeat those with a19aaad7.

**Cause.** It is in the clients, and we have not found which change it is. We suspect [the further claims of a client that hears nothing](../claims-apart.md#the-choice), or [the shorter wait for a congested gateway](../../internal/device/session/core/links.go), since both add to the traffic on a full link.
Sixteen runs, twelve of which took out one such change each, are void, with lags of 14 to 23 s. No single change cured it in those.

**Tests.** None in CI shows it.
