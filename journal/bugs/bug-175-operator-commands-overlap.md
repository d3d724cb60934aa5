# Bug 175: two commands in one operator's folder could undo each other's writes

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** A renewal ran beside a revocation, as the daily timer can. In 7 of 200 trials it put back the certificate that the revocation had just removed, so the folder still counted the revoked key as enrolled.
The revocation is a file of its own, which a renewal does not write.

**Cause.** Nothing kept two commands apart. Only a comment in the code said to run one at a time.

**Fix.** Each command locks the folder before it reads the settings that it uses. It waits for up to two minutes, and then fails without having done anything.
If the lock cannot be made at all, as in a read-only copy, the command warns and goes on, because that must not prevent a revocation.

**Tests.** `servercmd.TestCommandsInOneFolderTakeTurns` and `servercmd.TestACommandDoesNotWaitForItsTurnForEver`.

**The tester of this fix found** a regression: a `sign` that was left at its question made `revoke` fail after two minutes. `sign` now gives up the lock while it asks, and checks the draft again afterwards.
`servercmd.TestAnUnansweredSignHoldsUpNoOtherCommand` fails without that.
Another tester then found that an edition published or signed during the question could be cancelled or abandoned unseen. `sign` now refuses if its warnings have changed (`servercmd.TestSignAbandonsNoEditionThatItDidNotShow`).

**Cost.** A command can be delayed by another. With one replica paused, a `revoke` that followed a `renew` took 14 s.
