# Bug 836: The audit's paused nodes died when its shell ended

**Fixed,** in the audit. The servers were right.

**Found by** a run of the standard plan on 358ee502, which failed and was called void. [An earlier run](../audit-runs.md) with seed 9511 had failed in the same way.

**How it showed.** Gateways that the audit had paused never answered again.

**Cause.** The nodes were in the audit's process group. When the shell that had started the audit ended, the kernel sent SIGHUP to that group, because it had paused members.

**Fix.** Each process that the audit may pause has a group of its own. It still ends with the audit.

**Test.** `TestAPausedProcessOutlivesTheAuditsShell`, in `audit/`, fails without the fix.

**Cost.** None.

The other run that was called void on that commit met [a stalled disk](bug-837-the-disk-stalls-for-minutes.md).
