# Bug 30: a round was reported as missed, and later as delivered

**How it showed.** A program that recognises results by their round discarded a partner's message.

**Cause.** There were two. A refusal was reported at once, while the store still had the onion as pending, so a restart before the deadline sent it again. And a line with a fast clock reported rounds that were still to come.

**Fix.** A refusal is reported at the deadline, after which no run uploads the onion. While a gateway disputes the clock, a round that is later than any signed keys gets no result.

**Tests.** `client.TestAnOnionThatWasReportedMissedStaysOutOfItsRound`, `client.TestAClockThatWasFastGivesNoRoundTwoResults`.

**Cost.** A refusal is reported up to half a period later.

**Left.** A line that is offline cannot know that its clock is ahead, and still reports those rounds as Missed with Talked false. The alternatives are to report nothing while offline, or to sit out every round that the wrong clock has shown, which may be a year of them.
`Config.Report` says how to recognise such a result, and the messenger ignores it. The expected failure is `client.TestBugAClockThatWasFastOfflineGivesNoRoundTwoResults`.
Reporting no round that is later than the signed keys was tried. It passes that test, but a line with a right clock then gives no result for the rounds of an outage, and `TestOfflineAndBack` and `TestALineWhoseKeysAreLateMissesTheRound` fail. Offline, the two lines have the same inputs.
