# Bug 99: a removed worker's replies and boards kept only one copy

**Found by** a tester of the operator's tools.

**How it showed.** A machine of position 1 died, and the operator removed it with `lost = true`. `status` said that all was well. Later one other machine came back with an empty disk, which the fault model allows.
Replies of a committed round were lost, and so were boards with confirmed knocks.

**Cause.** The outcome record names the two workers of each shard for good, and a worker repaired only its own copies. Nobody replaced those of a removed worker.

**Fix.** `record.Holders` gives a removed worker's place to a successor, which every node computes from the round and the editions. When the set of workers changes, each worker fetches the copies that it now holds, and is not ready until it has them.
Gateways and repairs ask the holders.

**Test.** `sim.TestARemovedWorkersCopiesAreMadeAgain`.

**Cost.** A removal copies up to a day of the lost worker's pages, and its reply tables, to the other workers. Until the edition is in force there is still one copy, as with any dead machine, and `status` names the silent worker.
