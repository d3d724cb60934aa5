# Bug 500: A replica left every worker that was upgraded before it off the roster

**Fixed** before any release had it.

**Found by** a review of the workers' probe against P73, which lets operators upgrade one node at a time in any order.

**How it showed.** With two of a position's four workers upgraded, and the replicas not, the roster held only the other two, which then had two shards each. Under a full load that slows rounds, and could abort them. Once over half were upgraded, in several zones, the roster would have listed every worker, including dead ones.

**Cause.** The probe's result became the answer to `/rollcall`. A replica from before the probe accepts at most 0 bytes there, so it took the 12 bytes for a failed call.

**Fix.** The answer to `/rollcall` is empty again, and the result has an endpoint of its own, `/speed`. A worker that does not serve it is not rated, and keeps its work.

**Tests.** `sim.TestAnUpgradedWorkerStaysOnAnOlderReplicasRoster` imitates the older replica's limit and the older workers' missing endpoint. It runs no older program.

**Cost.** One more small call from a replica to each worker at the roll call.
