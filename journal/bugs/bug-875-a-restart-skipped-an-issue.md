# Bug 875: a short restart of a desk skipped an issue, and nothing said so

**Fixed.**

**Found by** an independent tester, a model, on real processes.

**How it showed.** A desk was restarted between the time of its build and the end of the time for uploads. Its answer stayed *queued* for a further hour, and `status` succeeded.

**Cause.** The block was only in memory, and a desk built one only at the fixed time, so that no issue could have two.

**Fix.** The store now records when a block may have left the machine. A desk that starts before the uploads end builds the block, unless it may have sent one. If it is too late, or the restart interrupted the upload itself, `status` and `listing` report the miss until the next upload.

**Test.** `messenger.TestARestartSkipsNoIssueInSilence`.

**Cost.** One more small write for each issue. A folder that is put back by hand within those few minutes can make a second block for one issue. A source that has read the first then gets a newer answer with the next issue.

An independent tester, a model, then tried the restart again on real processes, and a run with random kills and pauses. The answers were published.
