# Bug 451: A restore could be reported again long after its notice was dismissed

**Found by** A review of the first fix of bug 391, by reading.

**How it showed.** A store was restored, and lacked a text that had come in a row or a post. Both users were told. Eight deliveries later, which can take weeks, both were told of a restore again, and that someone else might have a copy.

**Cause.** The query about deliveries off the line waited for those eight, and then found the same loss.

**Fix.** A restart, or the partner's announcement of a restore, sends that query at once. We found no case, by reading, in which the query warns a store that was never restored or copied.

**Tests.** `convo.TestARestoreIsReportedAtOnceAndNeverAgain`.

**Cost.** After a restore, one more piece in each direction if any text has gone off the line.
