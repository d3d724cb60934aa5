# Bug 269: a line dropped the results of aborted messages

**Found by** two independent tests of the clients, on real processes, at commit 0695a79b.

**How it showed.** After a stall of 70 rounds, 4 of 240 messages never got a result. A `Report` that took 75 periods lost such results every time.

**Cause.** A full backlog dropped its first round that had carried nothing. That took in aborted rounds with a message, although idle and missed ones waited behind them.

**Fix.** Only a round without a message is dropped. Every unreported message counts towards the limit at which a line stops asking `Compose`, so there is always such a round.

**Tests.** `client.TestAStuckReportLosesNoResultOfAnAbortedMessage` and `TestMissedRoundsDoNotDisplaceAnAbortedMessage`.

**Cost.** A line with 34 unreported messages idles, also if they aborted. Its traffic is the same.
