# Bug 331: a slow disk passed for congestion

**Open in part.** An outage no longer sheds clients. A worker's failure beside slow disks can still leave a few uploads out.

**Found by** an independent test with disk faults. A fix for [bug 311](bug-311-narrow-links-collapse-position-1.md) caused it, so no release has it.

**How it showed.** Logs that took a second to confirm made a gateway report congestion, although every upload got in. The replicas shed clients when a round aborts during such reports, even if another position's outage is the cause.
With one zone's disks slow, an outage of position 3 made position 1 shed 71% of 6,000 lines. The same test now sheds none.
Such a gateway also ignored the clients of one that had been killed, so about 550 of 6,000 lines lost that round.

**Cause.** A gateway took lateness for a queue.

**Fix.** Late logs count as congestion only if an eighth of the uploads are also unconfirmed at the deadline. They keep other gateways' clients out only if this machine's link is congested too.

**Busy links.** The tester of that fix found that a link that is two thirds used counts as congested too. An outage of position 3 then shed 60% of 1,500 lines, and some sat out six rounds. A stall of the ledger shed 87%.
Full links keep uploads out of the input, and an outage elsewhere does not. So the replicas no longer blame the links for a round whose uploads are within an eighth of the last commit's, if that was in time.
They also ignore a round that has no input, as the second release did. On real processes, nobody is now shed when position 3's workers, all of position 3, or two of position 1's replicas are down.
`replica.TestAnOutageElsewhereShedsNobodyOnBusyLinks` and `TestAStalledLedgerShedsNobodyOnBusyLinks` failed without these changes. *Later:* `TestAnOutageShedsNobody` has replaced both.
Another independent test hung two replicas' disks for 12 rounds, on a link that was 27% used. It shed 94% of 1,000 lines for up to ten rounds, and now passes.

Three of the bench's overload tests failed once after these changes, while other tests shared their cores. In two the generator lagged by 12 s or more, and the third lacked uploads before its overload began. Each passed in one run on free cores.

**An attempt that failed.** We first ignored a round without an input only after a timely commit. Replicas that had restarted knew of none, and shed 87% all the same.

**The rest.** An outage elsewhere was still blamed on congested links if the last commit was slow, or the uploads had changed. The fix of [bug 465](bug-465-an-outage-sheds-clients.md) replaced the comparison of uploads, and its tests.

**Tests.** `gateway.TestLateLogsAreCongestionOnlyIfTheyFallBehindUnderLoad`. It and `TestSlowLogsKeepOutNoFailedGatewaysClient` replace `TestLateLogsAreCongestionOnlyUnderLoad`, which demanded both mistakes. `TestLateLogsBehindAFullLinkKeepOutOnlyOtherGatewaysClients` has the case in which such a client is still kept out.
The case of the killed gateway has not passed on real processes. Three runs on a busy machine were void, because the round before the kill already lacked uploads.

**Cost.** A mild shortage of bandwidth is reported later if its queue is not on the gateways' own machines.
Links that abort a round without keeping uploads out are blamed only once they do. After sudden limits of 11 and 9 Mbit/s that was the next round, and three rounds aborted in each run.

**Not explained.** With slow disks, a worker's failure left out 0, 73 and 31 of 6,000 uploads in three runs, and 126 in one run before the last fixes. The test's limit was 60.
