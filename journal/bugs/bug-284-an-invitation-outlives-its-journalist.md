# Bug 284: an invitation that a revoked journalist left open still works

**Open.** No fix has been tried yet.

**Found by** a review of the journal.

**How it showed.** A journalist who kept an invitation can join it after being revoked, and so pass for the source that it was meant for.

**Cause.** A desk does not record who has seen an invitation, and revoking ends none.

**A possible fix.** End the open invitations that the journalist could read, in the write that revokes them.

**Tests.** Expected to fail: `messenger.TestBugARevokedJournalistsInvitationEnds`.
