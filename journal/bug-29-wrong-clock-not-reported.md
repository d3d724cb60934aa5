# Bug 29: a wrong clock that stopped messages was not reported

**How it showed.** At 7 s slow, a fifth of a desk's lines were refused as late in every round, and the status said *connected*. After a jump ahead of 60 to 70 s, a line missed every round and gave no reason.

**Cause.** The warning needed a majority of the lines. And a gateway answered a Poll for the second round after the open one with Waiting, which says nothing about the time.

**Fix.** One line's dispute is enough. A gateway that lacks that round's keys answers with the open round's, as it does for any later round.

**Tests.** `messenger.TestASlowClockThatStopsSomeLinesIsReported`, `gateway.TestAClockThatCostsEveryRoundIsReported`.

**Cost.** One lying gateway can raise the warning on a desk with many lines. It cannot delay erasure by that, because the running time counts ([bug 43](bug-43-messages-kept-in-doubt.md)). One row of protocol.md changes, and no frame.
