# Bug 102: a message that a restored partner had read was called certainly cancelled

**Found by** a tester of the clients, on the real programs.


**How it showed.** The partner read a long message, and died before acknowledging it. They restored a backup, so the sender's messenger began the message again, and the user cancelled it. It was shown as plainly *cancelled*.

**Cause.** Beginning again forgot that the last piece had already left. The fix of [bug 25](bug-25-restored-store.md) covered only a restore of the sender's own store.

**Fix.** A message that is queued when the partner turns out to have been restored is marked. If it is cancelled, it keeps *may have arrived* for good.

**Test.** `messenger.TestAMessageThatARestoredPartnerHadReadIsNotCertainlyCancelled`.

**Cost.** One optional field in the store. A message that had not left at all before the restore gets the mark too.

**What remains.** By reading, a sender cannot notice a restore that takes back nothing which was acknowledged. A short message that is cancelled then counts as withdrawn, since the restored store confirms that it lacks it.
