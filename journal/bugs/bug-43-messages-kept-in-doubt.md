# Bug 43: disappearing messages stayed in the store while the clock was in doubt

**Open in part.**

**Found by** the independent reviews of the messenger and of the recorded defects at commit 4cd39cd.

**How it showed.** After one old announcement and no further outcome, a message with a lifetime of ten minutes was hidden, but still in the store six hours later.

**Cause.** While the clock was in doubt, time stopped at the last confirmed round.

**Fix.** The [lower bound on the time](../../docs/messenger.md#what-time-has-certainly-passed) advances while the messenger runs. Each message also has a second timer, which counts the running time across restarts. That one needs no date, so it also works if the clock is never set.

**Tests.** In `messenger`: `TestAMessageIsErasedOnTimeWhileTheClockIsInDoubt`, `TestAPauseDoesNotKeepADisappearingMessageInTheStore`, `TestAGatewayThatAnswersNoRoundCannotKeepAMessageInTheStore` and `TestAClockThatStaysWrongKeepsNoMessageForEver`.

**A review found** that the gateways could also hide the time for which only the messenger was stopped. On Linux that time now raises the bound, as [bug 41](bug-41-desk-keeps-dated-keys.md) describes (`TestADisputeCannotHideTheTimeThatAMessengerWasStopped`).
It does not count for the second timer: a command starts timers without saving the clock, so a store that moved between two machines would lose messages early.

**Cost.** One more field in each disappearing message. Messages in an existing store get it when the store is next opened.

**Left.** Gateways that dispute the clock and withhold all keys delay erasure by the time for which the device is off or asleep, but [now only](../stolen-keys.md#time-from-the-table) until it reaches the table servers of positions 2 and 3. An honest gateway says the same to a clock that has jumped ahead, and then erasing would lose the message. The user is told that the clock is wrong.
If they dispute it with a certificate from the future, messages that were read since the last signed keys stay visible, and their lifetime by the clock starts only when keys come. The running time still counts. [Bug 41](bug-41-desk-keeps-dated-keys.md) has the expected failure for time that gateways hide.
