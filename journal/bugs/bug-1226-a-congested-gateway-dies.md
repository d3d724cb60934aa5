# Bug 1226: lines stayed with a dead gateway that had last said *congested*

**Open in part.** A line that was recently answered late, whose connection is under two rounds old, or whose gateways leave clients out, still waits two to three periods before it dials.

**Found by** an independent tester, a model.

**How it showed.** Position 1's disks were slow for one round, so Answers said *congested* for the next four. A machine then lost power. Its TLS and WebSocket lines had that round's reply after up to 90 s, with a period of 30 s, and lost two to four more rounds.

**Cause.** After such an Answer, a client allowed four periods for every response, and only another Answer ended that. It dialed a spare after two to three periods, because its round was in doubt.
But the main connection did not count as bad yet, so the client hung up on the spare once it had the outcome, and uploaded to the dead gateway again.

**Fix.** A connection now keeps its ordinary timeout apart from the **grace** that an overload adds (`session/core/links.go`).

- If nobody is left out, and the connection has had no overdue response for a whole round, the grace is one to two times P/8 + 2 S. One overdue response brings the four periods back, so lateness costs such a client at most one episode of dialing.
- If a spare was dialed while the main connection was overdue, and has welcomed the client, the grace ends, and the spare takes over. That needs no further handshake.

Both rules use only the times of requests and responses, which do not depend on who talks. A response that is read during a hold counts from the hold's start, as before.

**Tests.** `core.TestAGatewayThatDiesAfterSayingCongestedCostsNoLaterRound` and `TestAPatientClientKeepsTheSpareThatAnswers` fail without the fix. `TestLateResponsesFromCongestedGatewaysCauseFewDials` checks the limit.
In the tester's script, with a period of 15 s, the last reply came after 8.4 s in place of 44.4, and no line lost a round.

**Cost.** If a punctual gateway that says *congested* suddenly falls silent for over an eighth of a period, its TLS clients may dial although it is alive.

## Overloads

We ran the simulator's overloads with this fix, that of [bug 1225](bug-1225-a-hung-zone-aborts-rounds.md) and the first form of the last one for [bug 330](bug-330-one-hung-disk-spends-the-repeat-budget.md). We did not run the `thirty` workload on real processes.

| story | before | after |
|---|---|---|
| briefly slow machines: the slow rounds' commits | 7.4 and 5.6 s, with 3 stand-ins | 6.7 and 5.6 s, with 4; 6.8 and 5.6 s, with 5 |
| gateways' cores at a load of 3: the last round's clients | 26% | 25% |
| links at a load of 10: aborts in six runs | 13 | 12 |
| links at a load of 1.5: the last round's clients, in ten runs | 32% to 100%, mean 70% | 34% to 100%, mean 67% |

Runs at a load of 1.5 differ too much to show a small change, so we also counted how often each new rule acted. In three of them, the shorter grace caused 8 of 1,542 dials, and two guesses were refunded.

With the final code, `TestHiddenLinksCarryWhatFitsInAnOverload/of_workers` failed in 5 of 51 runs, and without these fixes in 1 of 51. Both versions sometimes cut the share twice.
The new rules acted at most three times in a failing run, about as often as in the others. So we think that the difference is chance, but have not shown that.
