# Bug 1: a stall that began at a commit destroyed that round's replies

**Found by** the independent reviews of the servers and of the promises at commit 4cd39cd.

**How it showed.** A round committed, and position 1 lost its majority for over 25 periods before the clients had their replies. They kept asking, and were told *expired*. In the audit's plan `long`, seed 9613, that was all 1,923 onions of round 6.

**Cause.** Workers deleted reply tables, gateways stopped looking them up, and a restarted line stopped naming its onion, all by the clock. Nobody can claim a reply during such a stall.

**Fix.** Replies lapse when 24 later rounds have committed, as tickets do. ([Empty rounds do not count.](bug-69-replies-lost-while-gateways-are-down.md)) There is no limit in time, so a stall over a weekend loses nothing either.

- Workers and gateways already followed the ledger's list of commits, and now count in it (`entry.repliesLapsed`, `gateway.keeps`). A worker keeps a table while its list does not cover the round.
- The repair loop reaches back to the oldest of those commits, even beyond a day.
- A line does not count aborted rounds towards giving up on an outcome. After a restart it names its onion if the replies are still kept ([bug 31](bug-31-fast-clock-discards-reply.md)).
- The audit's rule *expired early* counts commits too.

**Tests.** `sim.TestAReplyOutlastsAStallThatBeginsAtItsCommit`, `sim.TestAReplyOutlastsAStallThatBeginsAfterTheCommit`, `sim.TestAReplyLapsesOnlyByCommits` and `client.TestALineWaitsForAReplyWhileLaterRoundsAbort`.
`sim.TestLongStallIsReportedAsAborted` demanded *expired* a few commits after a stall. It now demands the reply then, and *expired* after 24 more commits.
Likewise, `sim.TestBoardsOutliveTheirEdition` now demands that a drained worker is *spare* once its replies have lapsed, and not after a day in which nothing committed.

A review found that the latter test failed once in about twenty runs. The page that it evicts was then empty, and a gateway need not fetch an empty page. It now evicts one that holds a knock.

**Cost.** No format changed. The tables of 25 committed rounds stay on disk through a stall, so waiting no longer frees a full disk. Tables of aborted rounds still go by the clock, and come on top of those.
A drained worker becomes *spare* later after a stall. For the cost in privacy, see bug 31.
