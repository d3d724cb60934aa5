# Bug 894: One failed write dropped a read's answer, and left a false warning

**Fixed.**

**Found by** an independent tester, a model, at 358ee502.

**How it showed.** The disk was full when a visit began, and the source made room. The answer that had been read was not shown, and the warning of a full disk stayed until the next read, up to four hours later.

**Cause.** The reader saved the record `issue` once, and gave the vault only what had been saved. The line's record could keep a stale failure in the same way, while the line was offline.

**Fix.** A record keeps in memory what it was last given, and `Reader.keepRecords` repeats a failed write once a period. Every reader does so, with or without a vault.

**Test.** `messenger.TestAFailedWriteDropsNoAnswer`, which failed before.

**Cost.** A reader whose storage fails from the start now connects, although it still sends no onion.

An independent tester, a model, then tried visits with a disk that failed at random. No answer was lost, and in another run each warning ended once the disk worked again.
