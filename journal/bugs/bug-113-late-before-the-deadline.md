# Bug 113: after `ledger replace`, uploads were refused as late before their deadline

**Found by** a tester of the servers, on real processes.


**How it showed.** Position 1's ledger was replaced while the gateways ran. In one run, 150 uploads were refused as *late* before their round's deadline. Those rounds could not have committed.

**Cause.** The new ledger says at once that the rounds before its first have ended, and a gateway took any round that had ended to be past its deadline.

**Fix.** Before the deadline, the refusal is *closed*.

**Test.** `gateway.TestARoundThatEndsEarlyRefusesNoUploadAsLate`.

**Cost.** Such a client tries another gateway, in vain.
