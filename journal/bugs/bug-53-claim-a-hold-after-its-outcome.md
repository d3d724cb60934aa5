# Bug 53: a Claim left one hold after its Outcome

**Found by** the independent review of commit 4cd39cd that went through the defects which the project had recorded.

**How it showed.** The messenger's audit failed its check of equal traffic now and then: a Claim left a twentieth of a period after the line had its Outcome. It did not depend on who talked.

**Cause.** There were two. The line and its session each computed the end of a hold, and the line's could be later, so the session chose a Claim that the line's gate then kept.
And an Outcome could shut the gate between the session's choice of a Claim and its write.

**Fix.** The session owns the hold, and the line's gate only reads its end (`Session.HoldLeft`). `Session.Hold` lets a request that has been chosen leave before the gate shuts. One owner alone cures only the first cause.

**Tests.** `client.TestAClaimThatCrossesItsOutcomeIsNotSentAHoldLater` and `TestNoClaimIsChosenWhileTheGateIsShut`.

**Cost.** Work on a reply waits for one write. If a gateway reads nothing, it waits for up to 150 ms, which come out of the hold.
