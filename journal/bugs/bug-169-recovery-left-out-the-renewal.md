# Bug 169: the recovery from the loss of all replicas' disks left the network stalled

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** All the replicas of a network that was over a week old lost their disks. The operator ran `ledger replace` as the guide said, and no round ran. `status` said to bring back all the replicas, which were running.

**Cause.** A node's first certificate lasts for seven days, and its renewals are kept only in the data folders. The replicas so had only expired certificates, and refused each other until the next `operator renew`, which the procedure left out.

**Fix.** The guide, the alert's runbook and `ledger replace --help` now include the renewal, and `status` asks for it when a node's certificate is out of date.

**Test.** `status.TestAnExpiredCertificateCallsForARenewal` fails without the fix.

**Cost.** The procedure has one more command.
