# Bug 150: after a ledger was replaced, one dead replica stalled all clients

**Found by** a tester of the ledger's fixes, on real processes.

**How it showed.** Position 1's ledger was replaced, and one replica died or hung before the new ledger's first round. Rounds went on committing, but none was closed, so one that failed was never called aborted.
Lines report results in order, so they reported nothing more, and after 26 onions they stopped uploading. That lasted until the replica came back, while every other node said that it was ready.

**Causes.** There were two.

1. The loop that closes rounds waited for each one's outcome, only to log an abort. For a round from before the replacement, that asks every replica ([bug 97](bug-97-replaced-ledger-loses-boards.md)).
2. If the replica dies before the others have copied its commits, the outcomes that the old ledger left open must wait until their replies have lapsed ([bug 136](bug-136-late-start-deletes-replies.md)). The ledger waited for 25 commits with onions.
   But a line stops after 26 later onions, and up to three of those go to rounds that the old ledger had already announced. With only the first cause removed, lines fell silent after 24 commits in one run and after 23 in another, and the 25th never came.

**Fix.** The loop looks for an abort in the ledger's own list of commits, which waits for no other replica. The ledger waits for 24 commits, which is exactly as long as a reply can be claimed.
A line builds a 27th onion if the three rounds after the one that it waits for lack an outcome too, while a later one has it. That depends only on which outcomes have come, and not on what they hold.

The tester of this fix found, by reading, that an outcome counted only once its reply had been opened, so that onion could depend on how long that took. It now counts when it arrives (`client.TestTheLastOnionDoesNotDependOnHowLongAReplyTakesToOpen`).

**Rejected.** Ending the wait after a fixed time, or after an empty round, could call a reply expired that can still be claimed.

**Tests.** `replica.TestRoundsCloseAfterAReplacementWhileAReplicaIsDown`, `ledger.TestADeadReplicaIsAwaitedForExactlyAsLongAsRepliesCanBeClaimed` and `client.TestALineUploadsUntilTheRoundsOfALostLedgerLapse`.

**Cost.** If the replica died before it had been copied, a line that was owed such an outcome got its results 24 rounds late, and could miss a round or two. This page first said that it lost none,
but replies did expire during the wait. That is [bug 153](bug-153-replies-expire-while-a-replica-is-awaited.md).

**That fix fell short.** A line that was owed more than four undecided rounds stopped sooner, because its backlog has no room for the results of many more onions. It then needed other clients to complete the 24 commits, or the replica.

The [second fix of bug 153](bug-153-replies-expire-while-a-replica-is-awaited.md) removed the wait itself: a new ledger begins only once every replica has been copied, so those outcomes need no commit at all.
The expected failure for this remainder used a stand-in gateway that withheld six outcomes for 24 commits, as the ledger no longer does. Two tests replace it.
`ledger.TestADeadReplicaHoldsUpNeitherOutcomesNorRepairs` demands eight such outcomes without any commit, and fails without the fix. `client.TestALineThatIsOwedManyRoundsOfALostLedgerKeepsUploading` demands that the line then misses no round. The client is unchanged.
