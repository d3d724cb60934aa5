# Bug 448: `ledger replace` could not be run on Kubernetes

**Found by** a review of the design, which read the manifests and did not run them.

**How it showed.** The command needs a stopped replica. The only documented way to run a command was `kubectl exec`, which needs a running one, and the image has no shell.

**Cause.** Nothing mounted a replica's volume without starting the replica.

**Fix.** `deploy/kubernetes/ledger-replace.yaml` is a Job that runs the command once, with the replica's Secret, volume and user. `deploy/README.md` gives the steps.

**Tests.** `docs.TestTheJobForLedgerReplaceSeesWhatAReplicaSees` compares the two manifests. The Job has never been applied to a cluster.

**Cost.** None.
