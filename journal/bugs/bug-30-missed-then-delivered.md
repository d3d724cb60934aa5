# Bug 30: a round was reported as missed, and later as delivered

**Found by** the independent review of the gateway and the client at commit 4cd39cd.

**How it showed.** A program that recognises results by their round discarded a partner's message.

**Cause.** There were two. A refusal was reported at once, while the store still had the onion as pending, so a restart before the deadline sent it again. And a line with a fast clock reported rounds that were still to come.

**Fix.** A refusal is reported at the deadline, after which no run uploads the onion. While a gateway disputes the clock, a round that is later than any signed keys gets no result.

**Tests.** `client.TestAnOnionThatWasReportedMissedStaysOutOfItsRound`, `client.TestAClockThatWasFastGivesNoRoundTwoResults`.

**Cost.** A refusal is reported up to half a period later.

**The offline line.** A line that is offline cannot know that its clock is ahead, and went on reporting future rounds as Missed. Now a missed round is reported only once it is *confirmed*:
by later keys, or by the monotonic clock, counted from the latest signed keys. It is then spent, so that it never gets an onion. An unconfirmed result waits in the line's state, and is discarded if the clock goes back to its round.
The tests are `client.TestAClockThatWasFastOfflineGivesNoRoundTwoResults`, `client.TestALineThatStartsOfflineReportsItsRoundsOnceKeysCome` and `client.TestAClockThatJumpsAheadInAnOutageGivesNoRoundTwoResults`.

That has a cost. A line that starts offline, or wakes offline, reports nothing until keys come; its status still says that it is offline. It keeps `Backlog` such results, and counts the others as dropped, for which a messenger that is knocking may count up to three knocks that it did not send ([bug 45](bug-45-uncounted-boxes.md)).
After a clock that was a few rounds fast, a line may sit out up to four rounds. The state's format is unchanged.

**A crash.** A missed round caused no write, so a crash forgot that it was spent, and up to four rounds could still get a second result. And an onion that a slightly fast clock had sent too early
was reported as missed while the store still had it as pending, so a restart with the right clock sent it again. Now one rule covers both: Missed is reported only once the store has it.
A round without keys is stored when `Compose` would have been due, and a failed onion at its deadline. Any other waits for the next of the line's writes. The report then waits for the beginning of a hold.
The tests are `client.TestACrashAfterAFastClockGivesNoRoundTwoResults`, `TestACrashNeverResumesAnOnionThatWasReportedMissed` and `TestAMissedRoundIsReportedInAHoldHoweverSlowTheDisk`.

The second of those tests failed in a third of its runs, by its own mistake. When the crash fell exactly on a deadline, its store dropped that deadline's write and said that it had succeeded, and the line then reported the round.
No program runs on after its crash, so the test now ignores what is reported after the first lost write. Its cases and its demands are unchanged, and it still fails if a missed round is reported before it is stored.

That costs one write for each missed round, at a fixed time. Which rounds are missed depends only on the network and the clock. If the write takes over 150 ms, a direct user of `client` gets the result up to a period later.

**What failed.** Reporting no round that is later than the signed keys: a line with a right clock then gave no result for the rounds of an outage, and `TestOfflineAndBack` and `TestALineWhoseKeysAreLateMissesTheRound` failed.
