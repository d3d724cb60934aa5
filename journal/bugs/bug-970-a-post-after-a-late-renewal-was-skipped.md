# Bug 970: a desk skipped a post that followed a renewal, and the source was not told

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A restored desk took a source's renewal from the boards, but never showed the post after it, in four restores of ten. At the source, that post went back from *posted* to *queued* without a word.

**Cause.** The desk searched a batch of boards before it applied the renewals among them. The fix of [bug 850](bug-850-text-after-a-renewal-used-the-old-keys.md) ended that for boards that come in order, and the tester's script then passed. One case was left, and needed no restore. If a board with a piece of the renewal came late, the desk searched only the next two days of boards again, which is all that a tip needs. A post from the third day was lost.

**Fix.** After a late board, the desk searches every later board in its spool again, in the order of their rounds. A source whose post the desk lacks now has a `problem` that says to post it again.

We rejected searching again only when a renewal has been found. The sizes of the desk's writes follow the number of boxes that it has searched, so they would have shown that renewal.

**Tests.** `messenger.TestAPostIsFoundAlthoughABoardOfItsRenewalComesLate` and `TestASourceIsToldOfALostPost` fail without the fix.

**Cost.** A late board can cause a second search of up to a week of boards, where the limit was two days.
