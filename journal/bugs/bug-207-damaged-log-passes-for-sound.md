# Bug 207: a damaged or missing Raft log passed for a sound one

**Found by** a review of what the ledger assumes about etcd, at commit 0695a79b.

**How it showed.** We reproduced three cases with real etcd members inside a test process, and the first also on real processes. An independent test showed the second on real processes, where 32 clients of a committed round were told *aborted*.

1. One changed bit in a log's last record gave that log a term of about 2⁶⁴, which made it the newest in a cold start, even if it lacked a commit. Its etcd then failed on that entry, and the position stalled. Another bit hid the last entry.
2. A log whose file or folder was misnamed passed for that of a member which had never run. It counted as a valid disk.
3. A zeroed length cut a log short. Beside a lost zone, the replicas then asked for `ledger resume`. The operator could truthfully state that no disk was restored, and the ledger would start without a commit.

**Cause.** etcd's checksums do not cover a record's type, and the types of an entry and of Raft's state differ by one bit. etcd also takes a zeroed length for the end of the log. `inspectDisk` trusted etcd's reading, and did not open the database unless the log had entries.

**Fix.**

1. A replica checks each record's type against its content: a state has a member's ID, or zero, where an entry has its term. A panic while etcd reads the log also counts as damage.
2. A folder with no log is valid only if its database has no entries either.
3. Each waiting replica reports the last entry that its database includes. If no log reaches that entry, this disk counts as lost in the rule of [bug 192](bug-192-cold-start-forgets-a-commit.md).

**What was rejected.** A database that is ahead of its own log cannot count as damaged, because a crash leaves that on a sound disk. Only the comparison with the other logs tells the two apart.
A log that is cut short while its database is just as far behind shows nothing. That is an old disk, and the cold start allows for one.

**Tests.** `ledger.TestAChangedTypeInTheLogIsNoticed`, `TestOneChangedBitDoesNotWinAColdStart`, `TestAMissingLogDoesNotPassForANewMembers` and `TestAShortenedLogAndALostZoneDoNotAbortACommittedRound`. Each fails without the fix.

**Cost.** A start reads the log, of a few MiB, once more. A replica's status has one more optional field.
