# Bug 833: The table servers' fault test read a block that was never confirmed

**Fixed,** in the test. The servers were right.

**Found by** a whole run of CI, in which `table.TestRealServersOutlastALostZoneAnEmptyDiskAndARevocation` failed after 187 s. An independent tester, a model, traced it.

**How it showed.** The test uploaded and read its first text, uploaded its second, and waited three minutes to read that.

**Cause.** An upload ran out of time although a server had stored its block, and the test repeated it for the next issue. The read compared only the text, so it accepted the unconfirmed block, one issue early. The second text was then a second block for one issue. Servers keep the greater hash, so it was never served in half of such runs. A real desk builds one block for an issue.

**Fix.** Each read demands the hash of the confirmed block, which is stricter.

**Test.** The tester forced the case by beginning the first upload 30 to 150 ms before its window ended. The old read failed 3 runs of 12, and the new one none of 24, of which 11 served an unconfirmed block.

**Cost.** None.
