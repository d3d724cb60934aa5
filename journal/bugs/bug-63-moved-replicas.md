# Bug 63: a worker with an empty disk never joined once all its replicas had moved

**Found by** the independent review of lasting faults and procedures at commit 4cd39cd.

**How it showed.** Over time, every replica of a position got a new address. A worker then lost its data folder, and waited "for a majority of the replicas" for good.

**Cause.** A node stores later editions in its data folder. Without that it has only the `network.toml` of its enrolment, and it called only the replicas listed there.

**A first fix** was only a manual step: copy `network.toml` to every node after a move, with a warning in `doctor`. Both remain as a precaution.

**Fix.** A node that is still stale after 10 s reads the newest edition from a gateway's greeting, as any client does. It tries one gateway every 10 s (`configsync.askGateways`).
It sends nothing and shows no certificate, it takes only an edition that all three roots have signed, and it stays stale until a majority of its replicas has answered. So a corrupt or revoked gateway can only withhold the edition.

Asking other servers would not work, because the certificate in the node's folder has long expired, and only its own replicas hold the renewal. Nor can the node update its file, because its folder of keys is read-only in every deployment.

**Tests.** `e2e.TestAWorkerWithAnEmptyDiskCatchesUpAfterItsReplicasHaveMoved`, which copies no file before the worker has joined, and `configsync.TestAStaleNodeTakesOnlyASignedEditionFromAGateway`.

**Cost.** A node that starts while its position has no majority makes one handshake with a gateway every 10 s.

**Limit.** If every replica and every gateway in the node's file has moved, it knows no address that could help, and needs a newer file, as a client would.
