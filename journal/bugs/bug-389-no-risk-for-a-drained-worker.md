# Bug 389: `status` named no risk for a drained worker with the last copy of replies

**Found by** an independent test of the operators' tools, on real processes, at commit 5bb048d4.

**How it showed.** A drained worker still kept replies, and another worker was down. The risks included neither its machine nor its zone. When its disk was lost too, claims became *expired*.

**Cause.** `status` tried only the loss of machines and zones that had a node in service.

**Fix.** It also tries those of drained workers that may still keep something.

**Tests.** `status.TestADrainedWorkerWithALastCopyIsARisk`.

**Cost.** None.
