# Bug 314: a replica that has lost both its log and its database passed for a new member

**Found by** the tester of the fix for bug 207, on real processes.

**How it showed.** A round committed while one of three replicas was down. Another lost its disk. On the third, the folder `member` was moved away, or the log was misnamed and one bit of the database changed.
`status` asked for `ledger resume`, and no disk had been restored. One gateway then told 16 clients *aborted*, with a signature, while another gave them their replies.

**Cause.** `checkUnused` took a database that was absent, or failed its check, for one that was never used. The empty folder then counted as a disk that can remember.

**Fix.** Before it serves its first commit, a replica makes the empty file `used` beside its data folder, and removes that only when it discards its log. With that file, a folder without records counts as damaged.
The files `commit-*` cannot serve for this, because they outlive a `ledger replace`.

**Tests.** `ledger.TestAFolderThatLostItsLogAndItsDatabaseDoesNotPassForANewMembers` fails without the fix.

**Cost.** One more file, and one `stat` for each commit. An upgraded replica makes the file when it first joins the others.
