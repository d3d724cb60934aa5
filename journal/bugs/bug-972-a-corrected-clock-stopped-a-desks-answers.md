# Bug 972: a desk's answers stopped for as long as its clock had been ahead

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A listed desk's clock was five hours ahead, and was set right. If that happened just before a build was due by the wrong clock, the desk uploaded nothing more. If the desk had been restored under that clock, it uploaded, but its source could not open the next answer. `status` succeeded in both cases.

**Cause.** The desk chose an issue before it slept, and checked the clock only afterwards. So it built an issue that was five hours away, and waited for it. A restored desk also took its latest issue from the unchecked clock. In both cases it sealed answers for the issue after that one, and never sealed them again.

**Fix.** The desk builds an issue only if the clock shows, after the sleep, that its build is due. It treats any other jump like a restart. An answer that is sealed for a later issue than the next is sealed again, which also repairs stores that the bug has affected. A restored desk works out when it was loaded from the present clock and the monotonic one. Until the network has confirmed its clock, it seals for an issue that never comes, so a slow clock is repaired in the same way.

We rejected sealing every answer again after a restore. A source's later keys would then open texts that it had already read and erased.

**Tests.** `messenger.TestADeskPublishesOnceItsClockIsSet` and `TestADeskThatIsRestoredUnderAWrongClockSealsForTheNextIssue` fail without the fix.

**Cost.** An answer that is sealed again is saved so only with its contact's next write. After a crash before that, it shows as *queued* for one more issue.

An independent tester, a model, then tried seven wrong clocks on a real desk, from eight years slow to three days fast, while it ran, across kills and across restores. Every answer came once and in order, within three issues of the correction.
