# Bug 51: a second reply, or a late timer, showed how long a client's work took

**Found by** the independent review of privacy at commit 4cd39cd.

**How it showed.** A gateway aimed two outcomes at the moment 1.5 s before an upload. The work on the first decided whether the second was opened before or after the upload, which turned 7 µs of work into 1.5 s of silence.
And a timer that fired during a messenger's work ran late, so the next retry, or the end of the hold before `Compose`, was late by exactly as much.

**Cause.** The client read the clock at moments that work on secrets could move, and timed later traffic from those readings.

**Fix.** A reply that finds a hold in its first tenth joins it, whatever the clock says. Whatever a timer begins counts from when the timer was due, if it is under 150 ms late (`Session.countFrom`).
That covers the session's timers, and the line's: asking for keys, the hold before `Compose`, the upload, and the holds for a reply that waited for an upload and for a round that failed at its deadline.

**Tests.** `client.TestASecondReplyDoesNotShowHowLongTheFirstTook` and `TestTheHoldBeforeComposeEndsOnTime`; `quiet.TestATimerThatFiresDuringWorkDoesNotMoveALaterRetry` and `TestACallThatIsLateDoesNotMoveWhatFollowsIt`.
All supply the delay on a fake clock. No attack was run on a real one.

**Cost.** A line that wakes late has up to 150 ms less of its hold, and measures a round trip as that much longer.

**What remains.** Work that keeps every core for over 150 ms still shows. A messenger's steps are meant to take under 60 ms.

**A timer that is late across a deadline.** Counting from when a timer was due could take the session back into the previous round for one step. It then forgot that a gateway was busy, and asked for a round that it should have sat out, which showed that the timer had been late.
A step back of under 150 ms now reopens no round (`Machine.advance`). `core.TestATimerThatIsLateAcrossADeadlineChangesNothing` shows it.
