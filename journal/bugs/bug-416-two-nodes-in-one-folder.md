# Bug 416: Two nodes could run in one data folder

**Found by** a trial of the operators' guide, at commit 6c501405.

**How it showed.** Two workers of position 1 were given one folder, as with a volume that is mounted twice. Both ran, and `status` said that the position survives the loss of any machine. Both copies of some replies were then on one disk.

**Cause.** Only a replica's ledger was locked.

**Fix.** Every node locks `node.lock` in its data folder for as long as it runs, and a second node refuses to start. A node that cannot create the file warns and runs, because one with a full or read-only disk still serves what it has.

**What was rejected.** A lock on the folder itself needs no new file, but network file systems keep such a lock on one machine. A file that names the folder's node would also catch two nodes that take turns. It would refuse a folder that an operator has moved on purpose, and nodes that take turns are never counted as two by `status`.

**Tests.** `node.TestNoNodeStartsInTheFolderOfARunningOne` and `node.TestANodeRunsWithoutALockThatItCannotCreate`.

**Cost.** One empty file. No network file system was tried, and one that is mounted without locks defeats the check.
