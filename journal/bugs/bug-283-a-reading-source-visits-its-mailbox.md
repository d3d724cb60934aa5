# Bug 283: a seized desk can find a source that only reads

**Found by** a review of the journal.

**How it showed.** By the analysis in [waiting answers](../waiting-answers.md), a seized desk that can also block clients finds such a source in about 21 rounds.

**Cause.** A source's line visits the conversation's mailbox in every round, unless its user has parked it.

**Fix.** A conversation that begins with a tip is marked. While it has that mark, has never met on a line, and its desk is listed, it only borrows its line for the tip and visits no mailbox. Sending or resuming ends that, and so does parking, after which sending no longer resumes. The listing comes from an edition that all three operators have signed, so nothing that a desk writes can bring the source out. Nor does a failed tip, or the end of the listing, since an adversary can cause both. The user is told what to do instead. A reconnection of a parked conversation is parked likewise.

**Tests.** `messenger.TestASourceThatOnlyReadsVisitsNoMailbox` and `TestATipToAListedDeskIsPostedWithoutVisitingAMailbox`.

**Cost.** The first answer takes up to five hours, where a line took minutes. A source for which the desk has no row hears nothing until it writes, and is told so after a day. A source that writes, posts, or begins with a bare knock can still be found, as docs/privacy.md says.
