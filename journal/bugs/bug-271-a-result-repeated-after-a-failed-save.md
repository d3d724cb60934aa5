# Bug 271: one failed Save made a line repeat a result

**Open in part.** A store that fails until the line has ended still causes the repeat.

**Found by** an independent test of the clients, on real processes, at commit 0695a79b.

**How it showed.** One write failed, and `Run` returned the error. A new line on that store reported the last message again, although nothing had crashed.

**Cause.** A reported result leaves the store with the next save, and `Run` tried no last save after a failure.

**Fix.** It now does. If that fails too, the result is still repeated, as after a crash. A store that takes no write can record nothing, and removing a result before it is reported would lose it in a crash.

**Tests.** `client.TestOneFailedSaveRepeatsNoResult`, and for what is open, `TestBugAStoreThatKeepsFailingRepeatsNoResult`.

**Cost.** One more call of `Save`.

**A second look** found no fix. The result is reported while the store still works, and no write succeeds after that. So the next run finds the same bytes as after a crash just before the report, which must not lose the result.
Only the program's memory can tell the two apart. A line could hand its last round to its successor, but that is the comparison that a program already makes, and it needs more of the API. `Run` could wait for the store to recover, but it would then hide the failure.
