# Bug 381: a loss was proved for the wrong shard

**Found by** an independent test of the servers under disk faults, on real processes.

**How it showed.** One replica's disk hung while old rounds lapsed. One gateway then sent 48 of 72 clients an *expired* whose proof they could not verify, so they needed a second gateway. The fix of bug 315 caused this.

**Cause.** A gateway puts all claims for a round that the ledger has forgotten into shard 0, and asked for the loss of that shard. It expected a signature for all shards. But the replica that lagged still had the round's record, and signed for shard 0 alone.

**Fix.** The gateway asks for the loss of all shards. A replica that still has the record refuses that, and the next is asked.

**Tests.** `relay.TestTheLossOfAForgottenRoundHoldsForEveryShard`.

**Cost.** One more call while a replica lags. Only gateways need the upgrade.
