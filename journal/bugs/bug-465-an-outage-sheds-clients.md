# Bug 465: An outage made position 1 shed clients

**Fixed.**

**Found by** a reading of `replica/throttle.go`. It includes what was left of [bug 331](bug-331-a-slow-disk-passes-for-congestion.md).

**How it showed.** Rounds that were lost to another position's outage could lower the share, against P83. With busy links, one such round did, unless its uploads were within an eighth of a timely commit's.
In a large network, any three in a row did, without any congestion. At full capacity that left out 40% of the clients.

**Cause.** Position 1 saw only that a round had an input and no outcome. It guessed the reason from the number of uploads.

**Fix.** From a fifth of a period after the deadline, position 1's replicas check all three positions, again and again (`replica/outage.go`). A position is up if its ledger has a majority, one of its workers answers, and it reaches the next position.
If a check takes over a quarter of a period, or 5 s, the round does not count for the share. The guess is deleted.

**What was rejected.** These were only reasoned about.

- The workers' tests of their links would need no new call. But they do not show another position's stalled ledger.
- To demand that most workers answer would call a position down while one machine still carries it, and then nobody would be shed.
- One check at the cutoff would miss an outage that has just ended.

**Tests.** `replica.TestAnOutageShedsNobody` has 14 kinds of trouble, each with busy links and with a full load. The old code fails 26 of those 28 cases. `TestAnOverloadIsNotTakenForAnOutage` shows that slow answers and lost machines still shed.
They replace `TestAnOutageElsewhereShedsNobodyOnBusyLinks`, `TestAStalledLedgerShedsNobodyOnBusyLinks`, `TestBusyLinksThatMayHaveCostARoundShedAtOnce` and the expected failure `TestBugAnOutageElsewhereShedsNobodyAfterSlowRounds`, which tested the guess.

These runs had real processes, a period of 6 s, and four cores of a busy machine. Each ran once.

| case | before | after |
|---|---|---|
| 6,000 clients; two workers stumble, and later position 2 pauses for three rounds | nobody shed | nobody shed |
| 20,000 clients on links of 16 Mbit/s; position 3's workers pause for three rounds | nobody shed | nobody shed |
| links of 4 Mbit/s, which is a real overload | six rounds abort, then 4% get in | six and seven abort, in two runs, then 4% get in |

So only the tests on a fake clock reproduced the bug. In the overload, one run logged every check, and none failed: the slowest took 1 s of the 1.5 allowed.

**Cost.** An overdue round has a few more short calls. An outage that ends within 0.45 periods of the deadline, or 0.37 at a period of 30 s, is not noticed, and neither is one that begins as shortly before the cutoff as a check may take.
Until positions 2 and 3 are upgraded too, they seem to be down in every slow round, and only the gateways can lower the share.
