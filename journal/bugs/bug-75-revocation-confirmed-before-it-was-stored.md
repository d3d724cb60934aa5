# Bug 75: a revocation of old issuers was confirmed before the nodes had stored it

**Found by** the independent auditor.

**How it showed.** The audit cut the power just as `revoke --old-issuers` reported success. A worker then answered the thief's key again, and a gateway was back on its earlier certificate. A thief who surrounds such a node keeps it, as in bug 38.

**Cause.** The command takes a node's new certificate as its confirmation. Workers and gateways presented that from memory at once, and wrote it up to a second later, or never if their disk was full.

**Fix.** A node presents a certificate that brings a new revocation only once its files are synced. If that fails, it tries again every second, and the command names the node as unconfirmed.

**Tests.** `config.TestANodePresentsARevocationOnlyOnceItIsStored` failed before the fix, with a sound disk and with a failing one. The audit's run `commands` has the original case.

**Cost.** A node whose disk is full or hung during the recovery has no valid certificate until the disk works. Ordinary renewals do not wait for the disk.

**A review found** that the thief could still make a node confirm early. It first gave the node a certificate with the real revocation's signature beside another key, and the real one then did not count as new.
The node now compares the whole revocation (`config.TestAnImitationOfARevocationDoesNotCountAsStoringIt`).
