# Bug 69: replies expired while every gateway was down

**Found by** the developer who fixed bug 1.

**How it showed.** It was found by reading, while fixing [bug 1](bug-01-replies-lost-to-a-stall.md), and then reproduced in the simulator. All gateways stop just before a commit, for 28 periods. A client that keeps asking is then told *expired*.

**Cause.** Rounds need no gateway to commit. They went on committing with no onions, and those commits counted towards the 24 after which a reply lapses, although nobody could claim one.

**Fix.** The outcome record says whether the round had any client's onion (`record.Ended.Empty`), which the sizes of the input already made public. The list of commits names the empty rounds, and they do not count (`record.Commits.UsedAfter`).
Their own tables still go by the clock, and a gateway answers *not included* for them from the list.

**Tests.** `sim.TestAReplyOutlastsAnOutageOfAllGateways`; `ledger.TestEmptyCommitsAreListed`.

**Cost.** The outcome record and the answer of `/commits` each have a new optional field. A record without it counts as a round with onions, so an operator need do nothing.
A restarted line whose pending round was empty names its onion needlessly, since it is told *not included* ([bug 31](bug-31-fast-clock-discards-reply.md)).

**A review found** that an outage of over a day still lost the replies, because the empty commits pushed the round out of the ledger, which keeps a day's worth.
The ledger now spares the latest 25 commits with onions (`ledger.closeOp`), and every answer of `/commits` lists the spared ones. Keeping all the commits since then would have had no limit on an idle network.
The tests are `sim.TestAReplyOutlastsTheLedgersMemoryOfEmptyRounds`, `ledger.TestEmptyCommitsDoNotPushOutReplies` and `record.TestAFollowerKeepsSparedCommits`.
It costs up to 25 more records, and the ledger's mark of deleted commits holds a second round number. On a network without clients, the last reply tables stay on disk, and a drained worker that has one is not *spare*, until clients return.

**The review also found** that a line gave up on a reply that was still kept, if the gateways ran but could not reach the workers for 26 rounds. It went on building onions, and counted their rounds although those were empty.
A gateway now answers *not included* for an empty round without asking a worker, and a line does not count a round that left its onion out. Such a result may be dropped from a full backlog, as an aborted one may.
The tests are `sim.TestAnEmptyRoundIsAnsweredWithoutTheWorkers` and `client.TestALineWaitsForAReplyWhileLaterRoundsAreEmpty`.

**A later review found** a race. A gateway read its list of commits once to find a claim's round old, and again to answer it. If the list arrived in between, as it does when a long outage or stall ends, a reply that was kept was called *expired*.
The answer is now Waiting (`gateway.TestAListOfCommitsThatArrivesDuringAClaimExpiresNoReply`). The race was found by reading, and the test makes its steps by hand.

**What remains.** A round counts if anyone at all got an onion into it.
