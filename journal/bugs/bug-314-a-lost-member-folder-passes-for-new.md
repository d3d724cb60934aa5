# Bug 314: a replica that has lost both its log and its database passes for a new member

**Open.** No fix has been tried yet.

**Found by** the tester of the fix for bug 207, on real processes.

**How it showed.** A round committed while one of three replicas was down. Another lost its disk. On the third, the folder `member` was moved away, or the log was misnamed and one bit of the database changed.
`status` asked for `ledger resume`, and no disk had been restored. One gateway then told 16 clients *aborted*, with a signature, while another gave them their replies.

**Cause.** `checkUnused` takes a database that is absent, or fails its check, for one that was never used. The empty folder then counts as a disk that can remember.

**A possible fix.** Record beside the data folder, for each epoch, that it has held a record, and remove that only when the log is discarded. The files `commit-*` cannot serve as they are, because they outlive a `ledger replace`.

**Tests.** Expected to fail: `ledger.TestBugAFolderThatLostItsLogAndItsDatabaseDoesNotPassForANewMembers`.
