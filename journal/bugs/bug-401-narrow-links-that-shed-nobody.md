# Bug 401: Some narrow links abort every round, and nobody is shed

**Open in part.**

**Found by** a reading of `replica/throttle.go`, and then on real processes.

**How it showed.** The test of [bug 311](bug-311-narrow-links-collapse-position-1.md) has five machines in each position and a period of 6 s. From the third round on, we limited a part of what each machine of position 1 sends. Traffic to clients had no limit. Each row is one run, and none had a violation.

| what was limited | Mbit/s | clients | result |
|---|---|---|---|
| traffic from and to workers | 7, 5.5 and 4, in three runs | 20,000 | Three, three and four rounds aborted. Clients were shed, and the rest committed. |
| the same | 1.5 | 4,000 | **All ten rounds aborted, and nobody was shed.** The last eight accepted no upload. |
| traffic to position 2 | 1.2 | 20,000 | **All ten rounds aborted, and nobody was shed.** Every upload was accepted. |
| the same | 1.2 | 4,000 | All four rounds committed, so shedding would have helped. |

**Cause.** Below 2,000 uploads for each shard and second, the replicas shed clients only if most gateways report congestion.

- A gateway with under 1,000 uploads in a round does not report late logs (`congestingUploads`).
- A narrow link to position 2 delays no log. The replicas see a whole input and no replies. Since the fix of [bug 465](bug-465-an-outage-sheds-clients.md) they can tell that from an outage, and they shed clients if the gateways' links happen to be busy too.

**An attempt that failed.** Without the minimum of 1,000, the second case shed 94% of its clients, and committed from its seventh round on. But slow disks then pass for congestion in a small network, which is [bug 331](bug-331-a-slow-disk-passes-for-congestion.md), and its test failed.
We did not try shedding after some number of aborts, since any longer outage elsewhere would then shed clients too. A fix needs the workers to report the queues on their own links.

**Fix.** The round itself is the evidence, wherever the queue is. If a round aborts with more uploads than a position's noise, and the next is overdue when the third one's uploads begin, the share falls, and gateways enforce it at once.
So few uploads now also count for late logs. [The journal](../late-rounds.md) has the rule and the runs.

**Tests.** `overload.TestANarrowLinkToTheNextPositionShedsClients` and `gateway.TestLogsThatKeepFallingBehindFewUploadsAreCongestion` were the expected failures. `overload.TestAnyHiddenShortageAbortsAtMostTwoRounds`, `gateway.TestAGatewayEnforcesTheShareAtOnceWhileTheLastRoundIsOverdue` and `sim.TestHiddenLinksCarryWhatFitsInAnOverload` are new.

**Cost.** Faults that abort a round and keep the next from committing in 0.45 periods now shed half of the clients, unless a position is found down. They take some rounds to return.

**What is left.** On the scale model, narrow links to position 2 go on aborting rounds after most clients have been shed. The workers fetch each piece several times, and [what they have given up stays in the send queues](../late-rounds.md#what-stands-in-the-way). No test in CI shows that.

**Verdict.** An independent tester, a model, found nobody shed in the scale workloads `calm` and `zone-loss`, and [only missing outcomes](../late-rounds.md#an-independent-check) at a third of position 1's links. Those links stall the ledger as they did before. It did not narrow the links to position 2.
