# Bug 45: a corrupt position 1 could nearly triple the knocks of a tip

**Found by** the independent review of privacy at commit 4cd39cd.

**How it showed.** A tip that was priced at 81 knocks at most put 226 on the boards, and the contact showed 79. The gateway made the line drop the results of three boxes at a time, and the news of that came with an *expired* result of an idle round.

**Cause.** Boxes whose results were dropped were charged from `Result.Dropped`, and `HandleResult` returned early for that result. Three boxes then cost one try.

**Fix.** Each result now charges every box and knock that the conversation composed since the last result, whether or not its own result came. `Dropped` is needed only for rounds from before a restart, and is then read from every new result. The contact's count, and the test of whether a tip can still be cancelled, use the same number.

**Tests.** `messenger.TestATipCostsNoMoreKnocksThanTheUserWasTold` and `convo.TestBoxesWhoseResultsAreDroppedAreCounted`.

A review found another route. If the messenger restarted and the contact was parked and resumed, the outstanding results went to no contact: 64 knocks were on the boards, of at most 45, and the contact showed 2. A contact that leaves its line while it may be knocking now records that, and its next result is treated as following dropped ones. `messenger.TestBoxesFromBeforeARestartAreCountedThoughTheContactWasParked` shows it.

**Cost.** After a restart, dropped results of idle rounds may be counted as knocks, and so may up to three rounds of a contact that was parked. The count that the budget uses is the line's own, which is saved with each onion.

A second review lost the line's own record in the middle of a tip: 29 knocks were on the boards, and the contact showed 27. A contact whose line has no record is now charged as if it had been parked (`messenger.TestBoxesAreCountedThoughTheLinesRecordWasLost`).
