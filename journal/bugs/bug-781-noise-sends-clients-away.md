# Bug 781: A noisy probe sent a healthy gateway's clients away

**Found by** a run on six real machines a position, with no fault.

**How it showed.** In one round clients made seven times as many dials, and the gateways took three quarters more processor time.

**Cause.** One probe's verdict moved a machine's clients, and on busy hosts most verdicts do not last.

**Fix.** [That now takes four probes in a row](../steering-and-noise.md), unless one machine is plainly the only slow one.

**Tests.** `replica.TestWhenAMachineLosesItsClients` and `TestNoisyProbesSeldomSendClientsAway`.
