# Bug 283: a seized desk can find a source that only reads

**Open.** No fix has been tried yet.

**Found by** a review of the journal.

**How it showed.** By the analysis in [waiting answers](../waiting-answers.md), a seized desk that can also block clients finds such a source in about 21 rounds.

**Cause.** A source's line visits the conversation's mailbox in every round, unless its user has parked it.

**A possible fix.** Keep a source that has only tipped a listed desk away from the mailbox until its user writes or resumes. No row may trigger that.

**Tests.** Expected to fail: `messenger.TestBugASourceThatOnlyReadsVisitsNoMailbox`.
