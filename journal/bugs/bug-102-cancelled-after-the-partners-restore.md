# Bug 102: a message that a restored partner had read was called certainly cancelled

**Found by** a tester of the clients, on the real programs.


**How it showed.** The partner read a long message, and died before acknowledging it. They restored a backup, so the sender's messenger began the message again, and the user cancelled it. It was shown as plainly *cancelled*.

**Cause.** Beginning again forgot that the last piece had already left. The fix of [bug 25](bug-25-restored-store.md) covered only a restore of the sender's own store.

**Fix.** A message that is queued when the partner turns out to have been restored is marked. If it is cancelled, it keeps *may have arrived* for good.

**Test.** `messenger.TestAMessageThatARestoredPartnerHadReadIsNotCertainlyCancelled`.

**Cost.** One optional field in the store. A message that had not left at all before the restore gets the mark too.

**A remainder, fixed later.** A sender cannot notice a restore that takes back nothing which was acknowledged. A short message that was cancelled then counted as withdrawn, since the restored store confirmed that it lacked it.
The sender now relies on its own results instead: the mark stays if the last piece may have reached the partner in any round (`convo/exposure.go`).
Position 3 can report an absence and still deliver the piece, so `deaddrop restore` also [announces itself](bug-124-two-stores-restored-together.md), and any sign of either side's restore marks all earlier cancelled messages.
The tests are `messenger.TestAMessageThatWasShownAndNeverAcknowledgedIsNotCertainlyCancelled`, whose five cases all failed before, and `TestAMessageThatReachedNobodyIsCertainlyCancelledAcrossARestart`.

The cost is that more messages keep the mark although they never arrived: those whose round had no clear result, those that the partner heard and could not store, and those whose sender restarted while the last piece could be on its way.
[Bug 124](bug-124-two-stores-restored-together.md#cancelled-messages) later extended the mark to every message whose last piece has left.
