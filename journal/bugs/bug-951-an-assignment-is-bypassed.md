# Bug 951: A journalist could hide or remove what was in a colleague's care

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A journalist restricted an unassigned conversation to himself. The request that continued it, which was assigned to a colleague, vanished from her view, and he declined it. A journalist could also remove a conversation that a colleague had begun by an invitation, and change the *Verified* mark of an assigned one.

**Cause.** New readers were passed to continuing requests without asking whose they were. Only the page's endpoint for accepting made an assignment, in a second write.

**Fix.** Readers are passed on only to requests that the caller could have restricted directly. Inviting, joining and accepting assign in the write that makes the conversation. A request that is in a journalist's care through an earlier conversation stays hers when the owner accepts it, or when that conversation is removed. Only she and the owner can verify.

**Tests.** `messenger.TestJournalistsSeeAndRemoveWhatAModelAllows` and `web.TestAnInvitationIsInItsMakersCare`.

**Cost.** Conversations that journalists began before this fix stay unassigned. Any reader can still remove a conversation that nobody has taken, as [bug 429](bug-429-a-colleague-removes-a-source.md) explains.

An independent tester, a model, then read the fix, and ran its tests four times, once with the race detector. They passed.
