# Bug 308: a power cut brought back an operator's lock file

**Found by** `audit/power.py`, in [runs 132 and 133](../audit-runs.md#the-whole-check-at-13d2d771).

**How it showed.** After a command had succeeded and the power was cut, the operator's folder had its empty lock file again. Nothing was lost, but 22 of the 56 checks of the operators' commands failed.

**Cause.** `lockfile.Lock.Remove` did not sync the folder.

**Fix.** It does now. That also covers the chat's locks, and the address file that the chat removes just before them.

**Tests.** `lockfile.TestARemovalIsSynced` reads the system calls. `audit/power.py` passed all 56 checks in one run.
An earlier run was void: it ended at its first cut with an I/O error, because a file system that it had shut down was not released. The second had its own mount namespace (`unshare -m`).

**Cost.** One more sync for each lock that is removed.
