# Bug 29: a wrong clock that stopped messages was not reported

**Found by** the independent review of commit 4cd39cd that went through the defects which the project had recorded.

**How it showed.** At 7 s slow, a fifth of a desk's lines were refused as late in every round, and the status said *connected*. After a jump ahead of 60 to 70 s, a line missed every round and gave no reason.

**Cause.** The warning needed a majority of the lines. And a gateway answered a Poll for the second round after the open one with Waiting, which says nothing about the time.

**Fix.** One line's dispute is enough. A gateway that lacks that round's keys answers with the open round's, as it does for any later round.

**Tests.** `messenger.TestASlowClockThatStopsSomeLinesIsReported`, `gateway.TestAClockThatCostsEveryRoundIsReported`.

**Cost.** One lying gateway can raise the warning on a desk with many lines. It cannot delay erasure by that, because the running time counts ([bug 43](bug-43-messages-kept-in-doubt.md)). One row of protocol.md changes, and no frame.

**An audit found** that short periods were still affected: with rounds of 2 s, a clock that was 1.4 s slow stopped every message with no warning. A refusal was held against the clock only if it showed an error of at least a second, which is longer than the time between an upload and its deadline.
The margin is now a tenth of a period, the protocol's tolerance, as it already was from 10 s on. It needs no part for transit, because the comparison is with the request and with the answer's arrival ([bug 28](bug-28-right-clock-called-wrong.md)).
Tests: `client.TestAClockThatCostsEveryRoundIsReportedAtAnyPeriod`, and `client.TestAnUploadThatWasDelayedDoesNotBlameTheClock` for the other side.
A refusal that arrives less than a tenth of a period before the deadline proves nothing, since a delayed upload looks the same. So a line whose round trip is over a twentieth of a period may not notice an error of less than a period.
