# Bug 123: after both stores were restored, lost messages were shown as plainly delivered

**Found by** a tester of the clients, on the real programs: two delivered messages were missing after both stores had been restored, and nothing marked them.
That run was not repeated. A randomised test showed the same in 15 of 200 histories, and it also found [bug 124](bug-124-two-stores-restored-together.md), which fits the report too.

**How it showed.** Bob restores a backup that lacks two messages. Alice marks them, and writes three more. Then she restores a backup from before she marked them. They stay *delivered*, without a mark, and Bob lacks them.

**Cause.** A sender marked messages only if the partner's count of pieces had gone back. Here Bob is further on than Alice has ever been, but on another branch of the stream. Counts and rounds cannot tell two branches apart.
The earlier property test excused every loss between two restored stores.

**Fix.** The sender keeps each delivered message's ID. After every restart of its stream it asks the partner which of those it holds, and marks the others ([the protocol](../../docs/messenger.md#restored-and-copied-stores)).

**Tests.** `messenger.TestALossIsMarkedAgainAfterTheSendersOwnRestore`, `TestRestoresOnBothSidesHideNoLoss`, and `TestARestoreMarksNoMessageThatThePartnerHasOnlyForgotten` against false marks.

**Cost.** Two new types of piece, and about 45 bytes in the store for each delivered message. After a restore, one piece each way for every 15 messages that are asked about.
The client protocol is now version 5, because an earlier partner would skip the query and never answer it. Gateways refuse an older client, which says that it must be upgraded; stores and cards stay valid. Messages that an earlier version delivered have no ID, so those are marked only as before.
A partner remembers only its last 128 to 255 IDs. Older messages from the last two epochs are marked although it has them, unless a later message vouches for them.

**The tester of this fix found** that such a false mark also came with "Their store seems to have been restored", which was untrue. The notice now says only that the partner could not confirm those messages (`TestForgottenMessagesDoNotCallThePartnerRestored`).
The same tester found [bug 145](bug-145-record-outgrows-its-padding.md), and noted that a query shows the partner which messages the sender still keeps.

**Rejected on paper.** Marking every recent message after any restore would make the mark useless in the common case.
Having the receiver keep the round or the hash of every piece would tell a thief when erased messages were sent. Having it send all its IDs would take 15 rounds after every restore.
