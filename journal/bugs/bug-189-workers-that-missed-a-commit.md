# Bug 189: replies expired on workers that had not heard of their commit

**Found by** a tester of the core, on real processes, at commit 9c31a127.

**How it showed.** A table's two workers stored a round's replies. Before they had read its outcome, their calls to the replicas began to fail, although they still answered the replicas' calls. No gateway reached them either.
After 24 more commits, 23 accepted onions were told only *expired*, and the workers deleted the tables once the links were back. When the workers were also silent to the replicas, every reply arrived.

**Cause.** A worker lists a round in its answer to `/servable` only once its repair loop has read the outcome and checked the files. The replicas took a table that neither worker listed to be lost for good, and let the commits count
([bug 82](bug-82-replies-lost-while-both-workers-are-down.md)). But a round is also missing from the answer of a worker that has not heard of it, or whose repair of it has not finished.

**Fix.** A worker that no gateway reaches counts as silent, whichever rounds it lists (`replica/pauses.go`: `awaits`). A worker that a gateway does reach serves any table on its disk, listed or not, so it needs no pause.
The workers could instead have reported which rounds they are unsure of. That needs a new format, and would only shorten the pauses of tables that are really lost.

**Tests.** `sim.TestAReplyOutlastsACutOfWorkersThatNeverLearntOfItsCommit` and `replica.TestAWorkerThatNoGatewayReachesMayHaveATableThatItDoesNotList` both fail without the fix.
The tester's run on real processes was repeated with the same seed. The same rounds committed, and no reply was lost.

**Cost.** No format changes. If a table is really lost, its round is kept while either of its workers is out of the gateways' reach, as it already was while one was down.
A new round that has a table on one such worker may be kept for a commit or two longer, because the other worker does not list it at once.
