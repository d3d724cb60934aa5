# Bug 330: one hung disk kept 45% of the uploads out of a round

**Open in part.** While a gateway's link is congested, a hung disk still keeps most uploads out if the remaining log needs over a sixteenth of a period to confirm.

**Found by** an independent test with disk faults. A fix for [bug 311](bug-311-narrow-links-collapse-position-1.md) caused it, so no release has it.

**How it showed.** With three workers, one's file system was frozen after the logs had been assigned. About 4,500 of 10,000 lines were told *not included*, although every shard had a healthy log.

**Cause.** That worker answers pings, and is in two of a shard's three logs. Each backup of a batch was charged to `rpc.RepeatBudget` by itself. Those that went to the second hung log spent the budget, so the third log was hardly ever asked.

**Fix.** A batch is charged once, for all its backups. When one answers in time, the batches that wait may have backups too, until backups stop helping.

**A hung disk beside a slow one.** The tester of that fix made a second worker sync in 0.4 s. Then 1,425 of 1,500 lines were left out, against 430 in the second release. No backup answered in time, so none counted as a help.
A shard's batches are now exempt from the budget once its first log has confirmed nothing for an eighth of a period (`relay/hung.go`). A log that is only behind a queue usually goes on confirming.
In one run each, that test left out 865 lines before this change and 73 after it. With a period of 30 s it left out none of 3,000.

**On a congested link,** the exemption now holds too while another log has lately confirmed a batch within a sixteenth of a period, and no first log has lately been late.
In `TestBatchesGoPastHungLogsOnABusyLinkOnceASlowOneConfirms`, all 2,000 uploads get in, where about 200 did. That has not been shown on real processes: our two runs were void, because their links were too narrow even without the fault.
We first took any confirmation by another log as enough. On the simulator's full links, one slow backup then lifted the budget up to 171 times in a run of about 370 batches. The final rule did so four times in 36 runs.

**Attempts that failed.** Counting any backup that answers first as a help, however slow it is, left 1,430 out.
We rejected applying the budget only on a congested link, because a gateway cannot see a queue in a switch or a hypervisor.

**What is still open.** A full link can silence a log too, and backups would then feed bug 311. Until a backup has confirmed a batch, the gateway cannot tell the two apart, and a very slow log's first confirmation comes too late for the others. `gateway.TestBugBatchesGoPastHungLogsToASlowOneOnABusyLink` is expected to fail.

**Tests.** `gateway.TestBatchesGoPastTwoHungLogs` fails without the first fix, and `TestBatchesGoPastHungLogsToASlowOne` without the second. `TestLogsThatAreSilentBehindAFullLinkGetFewBackups` checks the exception.
The test that found the bug now has all 10,000 lines in the round.

**Cost.** Batches that find the budget spent wait until the first one has found the healthy log, which takes up to four hedge delays. If that log is slow, they wait for up to an eighth of a period.
A queue outside the gateway's machine that silences a log for that long gets as many backups as in the second release.
