# Bug 186: an error of `ledger replace` advised a deletion that lost replies

**Found by** a tester, with real processes.

**How it showed.** An operator had replaced the ledger from a round that was ten minutes away, and ran the command again with an earlier round. The error said to delete that ledger's folder on every replica.
Once the `ledger` folders were gone, clients that were owed the replies of a committed round were told *expired*.

**Cause.** The error meant the subfolder `v4-from-N`, but named only the `ledger` folder, which also holds the only copy of the earlier commits.

**Fix.** The error names the subfolder, and says to keep the rest and why. It gives this advice only if such a ledger exists.

**Test.** `commands.TestOperatorsRefuseBadInput`.

**Cost.** None.
