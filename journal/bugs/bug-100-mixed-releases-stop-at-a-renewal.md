# Bug 100: a partly upgraded position looked ready, and stopped at the next renewal

**Found by** a tester of the operator's tools.

**How it showed.** An operator upgraded its workers one at a time across a change of the sync message's version. All were ready. After the next renewal or revocation every round aborted, `status` blamed another position, and no log named the version.

**Cause.** A node counts as up to date while the digest in a replica's poll equals its own, and that digest did not cover the version. Only an update made it decode a message, and it dropped that error.

**Fix.** The version is in the request, and so in the digest. A node therefore refuses replicas of another version from its start, and never becomes ready. Its log, `/readyz` and `status` name the version. A replica also logs each peer that has another one.
The guide now upgrades across such a change by stopping all nodes. [Bug 97](bug-97-replaced-ledger-loses-boards.md) made that keep the boards and replies.

**Tests.** `configsync.TestANodeRefusesReplicasOfAnotherVersionFromItsStart` and `configsync.TestAReplicaNamesACallerOfAnotherVersion`.

**Cost.** Such an upgrade stops the network for its duration. A position whose neighbours have another version still runs, and only logs that, because a corrupt position could withhold its updates anyway.

**Rejected.** Reading both versions would allow a rolling upgrade, but the project carries no compatibility code, and the ledger's change of format needs a stop anyway.
