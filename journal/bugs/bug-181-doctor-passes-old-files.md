# Bug 181: `doctor` passed a data folder on which the node would not start

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** `doctor` found nothing wrong with a disk that held boards, replies or a ledger in an earlier format, each of which a node refuses.
By reading, it also called an earlier release's list of revocations damaged, because that has no checksum.

**Cause.** Only a starting node checked the formats.

**Fix.** `doctor` runs the same checks, and fails with their advice. It did so on the folders of a network that had run commit 4cd39cd. The message about a damaged file now says that it may be from an earlier release.

**Test.** `doctor.TestDoctorRefusesFilesOfAnEarlierRelease`.

**Cost.** None.
