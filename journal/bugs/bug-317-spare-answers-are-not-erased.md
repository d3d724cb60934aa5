# Bug 317: spare answers kept a round's secret and its cells

**Found by** [a review of the transport](../frames-and-memory-reviewed.md), for cells. We found the secret while looking for the same mistake elsewhere.

**How it showed.** Only by reading. Whoever read a worker's memory could find the secrets of rounds that had ended, which breaks P29.

**Cause.** A worker asks every replica for a round's secret, and erased only the first answer. The other two or four stayed on Go's heap until that was reused, in every round. The same held for a cell that came second to a hedged request, or after a failed call.

**Fix.** Each answer with the secret is erased as its call ends, and the worker keeps one copy. Every answer from the position's own workers goes into the step's arena, which erases it. A failed one is freed at once, so repeats cannot fill the arena.

Spare answers from another position stay on the heap. That position has them anyway, and one may still be being peeled when its call fails.

**Tests.** `replicaclient.TestNoReplicasAnswerKeepsARoundsSecret` and `worker.TestEveryAnswerToARequestForACellIsErased`.

**Cost.** A second cell takes pooled memory until its step ends.

**Rejected.** A finalizer could erase every spare answer. But it runs at no known time, and keeps a hostile peer's garbage for one more collection.

**What remains.** `crypto/tls` keeps the last record that it decrypted, as [privacy.md](../../docs/privacy.md#assumed-or-not-bounded) says.
