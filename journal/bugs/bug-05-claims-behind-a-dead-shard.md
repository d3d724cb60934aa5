# Bug 5: invented Claims for a dead shard made other shards' replies expire

**Found by** the independent review of the gateway and the client at commit 4cd39cd.

**How it showed.** Both workers of one shard were down, and a stranger sent each gateway 128 invented Claims a second. A TLS client whose reply was in a healthy shard asked for 11.5 minutes, and the reply expired.

**Cause.** One goroutine answered all late Claims, and waited for each whole batch. One ID in the dead shard made a batch take 5 s, so the queue drained at about 100 Claims a second.

**Fix.** Each batch is divided into lanes, by round, shard and class of Claim. A lane has at most one lookup in progress, which [lasts as long as it must](bug-02-slow-lookups.md). Further Claims for that lane are set aside, in room of the lane's own, until the lookup ends.
The next batch waits at most 100 ms for the last. So a dead shard costs other Claims 100 ms once for each of its lanes, and no room in the queue.

**Tests.** In `gateway`: `TestInventedClaimsKeepNobodyFromAReplyThatWorkersStillHave` and `TestClaimsForADeadShardOfManyRoundsDelayNoOther`.

**Cost.** The rate of lookups has the same limit as before, but up to three for each shard and kept round may be in progress at once. At most 32,768 Claims are set aside for each round, which is about 7 MB.

**Not chosen.** Waiting 250 ms for every batch, with no lanes, passes the first test. But a stranger who claims in every kept round then makes each of dozens of batches take that long, and lookups for the dead shard pile up.
