# Bug 16: a tip that was written with the clock ahead was never sent

**How it showed.** The tip stayed *sending*, with "13m left" and no problem, until the day that the wrong clock had shown.

**Cause.** A source keeps 32 of a card's daily keys, from the clock's day on. With no key for the true day it sent nothing, and it gave up only on a card that had expired.

**Fix.** The kept keys begin two days earlier, which covers every wrong time zone. If the clock was further ahead, the first round with an outcome ends the tries and fails the tip, and the user is told that nothing was sent and what to do.

**Tests.** `messenger.TestATipWrittenWithTheClockAheadIsPostedOnceTheClockIsSet`, `messenger.TestATipWrittenWithTheClockWeeksAheadIsReportedAsNotSent`.

**Cost.** A source can knock again for 30 days instead of 32. Keeping the whole card would cover any error, but the record is written in every round and must be no larger than any other.

**Left.** With the clock more than two days ahead, the user must write the tip again; its text is kept (expected failure: `TestBugATipWrittenWithTheClockWeeksAheadIsPosted`).
A fix is possible, and has not been tried: keep the card in a record of its own until the first outcome, and then choose the daily keys and encrypt the tip again. The work and the write that this adds must not show which line has the tip.
