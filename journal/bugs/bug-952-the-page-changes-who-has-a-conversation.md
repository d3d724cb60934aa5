# Bug 952: The desk's page lifted a restriction, or gave a conversation away, unasked

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** After a conversation's only reader was revoked, the owner opened the readers' dialog and pressed *Save*, and everybody could read it. An arrow key in *Assigned to* gave a conversation to a colleague at once. A refused assignment snapped back without a reason. The notice that a conversation was closed stayed after it had come back, and *Give it a line* offered to park a live conversation before an ended one.

**Cause.** The dialog listed only journalists with access, and no selection means everybody. The list of assignees sent each change, and dropped its error.

**Fix.** The dialog lists every present reader, and a revoked one may stay on the list. An assignment needs *Save*, and its error is shown beside it. The notice goes when the conversation returns. Ended conversations are offered for parking first, and those whose partner is online last.

**Tests.** `web.TestSavingTheReadersKeepsOneWhoWasRevoked`, `TestAnAssignmentNeedsAConfirmationAndSaysWhyItFails`, `TestTheNoticeOfAClosedConversationGoesWhenItIsBack` and `TestAnEndedConversationIsTheFirstToLoseItsLine`, all in a browser.

**Cost.** An assignment takes one more click.

An independent tester, a model, then ran these tests four times, once with the race detector. They passed.
