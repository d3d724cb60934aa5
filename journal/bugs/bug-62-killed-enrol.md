# Bug 62: a killed `operator enrol` stopped the renewal of the whole position

**Found by** the independent review of lasting faults and procedures at commit 4cd39cd.

**How it showed.** After a kill at the last step of `enrol`, `renew` failed every day and published nothing. `enrol` said to revoke the node first, and `revoke` failed too.

**Cause.** To reserve the name, `enrol` first made an empty file in `certs/`, and then replaced it. `renew` stopped at the first file that held no certificate.

**Fix.** The certificate is written under a temporary name and renamed, so it is whole or absent. `renew` also [goes on past a damaged file](bug-07-configuration-files.md).
After such a kill, delete the node's new folder, and enrol it again.

**Test.** `e2e.TestAKilledEnrolmentStopsNoRenewal`, which kills the real command with strace. The fix costs nothing.
