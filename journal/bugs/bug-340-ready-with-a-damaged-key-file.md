# Bug 340: a replica with a damaged key file was ready

**Found by** an independent test of the operators' tools, on real processes, at commit 6c501405.

**How it showed.** A running replica's `signing.pem` or `network.toml` was cut short. It logged that, but `/readyz` answered 200, and `status` promised to survive a power cut. After one, the position stalled.

**Cause.** The report went by the keys in memory.

**Fix.** A node whose last reload of those files, or of its certificate and key, has failed is not ready, and says why. `status` does not count on it to start again.

**Tests.** `node.TestANodeThatCannotReloadItsFilesIsNotReady` and `status.TestAReplicaWithADamagedKeyFileSurvivesNoPowerCut`.

**Cost.** One optional field in the report. `status` counts such a node as down, although it still works. A node does not read `node.toml` again, so only `doctor` finds damage there.

**The tester of this fix found** that `status` still counted on such a gateway, because an operator can ask a gateway only what any client can. The gateway now adds the header `Bad-Files` to the response by which `status` already tests its disk (`monitoring.TestStatusShowsAGatewayWithADamagedKeyFile`).
So anybody can learn that it would not start again, but not which file is damaged. As with its disk, a gateway that takes over a second to answer that request gets no blame.
