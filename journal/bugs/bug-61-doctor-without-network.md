# Bug 61: `doctor` crashed without a network configuration

**Found by** the independent review of security at commit 4cd39cd.

**How it showed.** With `network.toml` missing or damaged, `doctor` panicked and reported nothing.

**Cause.** The check of the disk's free space took the sizes of a round from the configuration, without checking that one was loaded.

**Fix.** That check is reported as not made, and the others go on.

**Test.** `doctor.TestDoctorReportsAMissingOrDamagedNetworkFile`. The fix costs nothing.
