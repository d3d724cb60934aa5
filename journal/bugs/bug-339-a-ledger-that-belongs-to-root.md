# Bug 339: `ledger replace` as root left replicas that could not start

**Found by** an independent test of the operators' tools, on real processes, at commit 6c501405.

**How it showed.** Under systemd each replica has its own user. The operator ran the manual's command as root, and all replicas then exited with "permission denied".

**Cause.** The new files belonged to root.

**Fix.** When root runs a `ledger` command, it becomes the owner of the data folder once it has read the node's files.

**Tests.** `commands.TestALedgerThatRootMakesBelongsToTheReplicasUser`.

**Cost.** None.

**The tester of this fix found** a regression: the command failed where a replica runs as root in a user's data folder. It now goes by the owner of the ledger's folder, if that exists (`commands.TestALedgerFolderOfRootsStaysRoots`).
