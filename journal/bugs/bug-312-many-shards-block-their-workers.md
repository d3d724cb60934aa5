# Bug 312: many shards for each worker made rounds abort

**Found by** independent tests of the servers and of the operator's tools, at commit 0695a79b.

**How it showed.** Positions 1 and 2 had 90 shards on three workers each. After one worker was killed, rounds took about 5 s, and so aborted at a period of 6 s. `sign` also accepted 512 shards for two or three workers, with which every round aborted.

**Cause.** A connection carries 1,024 calls at once, and further ones wait. From a round's start, a worker has a `/back` call open to another worker for each pair of its own shard and the other's bucket. With two workers left, those are 45 × 45 = 2,025.
They are answered only after the `/cell` calls, which wait for places on the same connection. A timeout or a backup worker ends that. Which calls get the places is a race, so some rounds are quick.

At a period of 15 s, outcomes came after 1.5 and 1.1 s before the loss, and after 4.6, 2.3 and 5.4 s afterwards, with less processor time used. A scratch build that allowed 16,384 calls took 1.2 to 1.4 s after the loss. An earlier run of it, on shared cores, lost a round before the fault and was void.

**Fix.** `draft` and `sign` refuse an edition in which those calls would fill a connection after the loss of any one zone or machine. That allows 31 shards for each worker that is left, if the next position has as many. `part` cannot check it, because the buckets are the next position's shards.

**What was rejected.** A higher limit, or a connection for `/back` alone, would let a peer hold more of a server's memory. It would not help 512 shards either, whose 262,144 cells took two workers 120 s of processor time a round.

**Tests.** `operator.TestShardsThatWouldBlockTheirWorkersAreRefused`.

**Cost.** A network that has such an edition keeps running as before, and its next edition must have fewer shards. A position that loses more than a zone can still reach the limit. The tools do not know how many cells a worker's processors can handle in a period.
