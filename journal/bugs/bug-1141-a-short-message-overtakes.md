# Bug 1141: A short message overtakes a long one or a file

**Open.**

**Found by** an independent reviewer, a model, who compared the promises with the code.

**How it shows.** A short message that is written after a long one is shown before it, although P53 says that order is kept.

**Cause.** Another promise says that a short message waits for at most four pieces, and [we chose that one](../promises-not-kept.md#overtaking).

**A trial that failed.** We sent records strictly in the order of writing. The expected failure passed, and three tests of the other promise failed, among them `convo.TestAShortMessageOvertakesALongOne`. Only a placeholder at the receiver can keep both. That was not built, because a script that reads each new message once would never see the placeholder's text.

**Test.** Expected to fail: `messenger.TestBugAShortMessageStaysBehindALongOne`.
