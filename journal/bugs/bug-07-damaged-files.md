# Bug 7: a damaged file was served as right, and hid the good copy

**Found by** the independent review of the servers at commit 4cd39cd.

**How it showed.** With one changed bit on one disk, desks got a board without a knock and no error, and a client was told *not included* or got a garbled reply.
An accepted onion was left out of a round after both workers of its log restarted. A worker never repaired a damaged page, so the loss of the other copy lost the board.

**Cause.** No stored file had a checksum. A page's digest was checked only while the page was copied, and the repair loop asked only whether a file existed.

**Fix.** [Every file is checked as it is read](../../docs/design.md#damaged-files), and a damaged copy counts as a missing one, so the existing repair replaces it.
The checksums cover the file's name and size, which catches truncated, emptied and misplaced files. Workers and gateways also scrub their files, so damage is found while the other copy is good.

The other files that servers store had smaller faults:

- A damaged ticket key became a new key, which the other replicas then copied, and the file was never repaired.
- A share was overwritten after a read error, and erased if that write failed. A damaged share was replaced without being erased.
- A share that was truncated to the length of a secret could be taken for the secret, if its answer won a race. This was found by reading, and has no test.
- A read error on one intake log kept the worker from opening any of its logs in that round.
- The probe file is never read.

**Tests.** In `sim`: `TestOneDamagedReplyTableGivesNoWrongAnswer`, `TestOneDamagedGatewayGivesNoWrongBoard`, `TestOneDamagedIntakeLogLosesNoAcceptedOnion`, `TestADamagedPageIsRepairedBeforeTheOtherCopyIsLost`,
`TestDamageThatNobodyReadsIsRepaired` and the random `TestDamagedDiskSchedules`. Also `durable.TestACheckedFileGivesItsContentOrAnError`, `boardstore.TestADamagedFileCountsAsMissing`,
`replica.TestADamagedTicketKeyIsNotUsedAndIsCopiedAgain`, and one test of read errors in each of `durable`, `boardstore`, `intake` and `replica`.

**Cost.** Three formats changed, and the old files are refused: pages (version 3), reply tables and intake logs (version 2). Tables and pages grow by 0.1%, and intake logs by 1.6%.
The checksums of a table of 40,000 replies take about 1 ms, and a lookup on disk takes 3.9 µs for each ID where it took 3.3.
Every stored board is read once an hour, and a worker keeps a day's outcome records in memory, about 9 MB at 60 shards.
The effect on a round's latency was not measured.

**A review found** that a file with a lasting read error, which is how a bad sector shows, was never repaired. The loss of the other worker's disk then lost the knock and the reply, and neither worker became ready.
A worker now stores a spare beside such a file, and leaves the file alone (`sim.TestAnUnreadablePageIsCopiedAgainBeforeTheOtherCopyIsLost`, `sim.TestOneUnreadableDiskCostsNoReplyAndNoBoard`).
That costs one more `open` call for each read and write. A spare that cannot be read either is not replaced.

[A gateway's unreadable files](bug-78-unreadable-boards-on-gateways.md) were a bug of their own.

**Attempts that failed.** At first each step of a lookup read and checked a whole block anew, which took 13.5 µs for each ID. An open file now keeps the last blocks that it has checked.
