# Bug 284: an invitation that a revoked journalist left open still works

**Found by** a review of the journal.

**How it showed.** A journalist who kept an invitation can join it after being revoked, and so pass for the source that it was meant for.

**Cause.** A desk does not record who has seen an invitation, and revoking ends none.

**Fix.** Revoking ends every open invitation of the desk, before the revocation is written, so that a command which a crash cuts short can be repeated. Even a restricted invitation ends, because it was visible when it was made. Restoring a backup revokes every journalist, and does the same. A call that waited for its lock during a revocation checks its access again.

**Tests.** `messenger.TestARevokedJournalistsInvitationEnds`.

**Cost.** A source who holds an unused invitation needs a new one. The contact says why.
