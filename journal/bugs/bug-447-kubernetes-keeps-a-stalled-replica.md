# Bug 447: Kubernetes would not replace a stalled replica

**Found by** a review of the design, which read the manifests and did not run them.

**How it showed.** A new image would never have reached a replica that was not ready. So a release that ends a stall could not be installed in the documented way.

**Cause.** A StatefulSet's rolling update waits for its pod to be ready before it replaces it.

**Fix.** The sets use `updateStrategy: OnDelete`. An upgrade changes the image and deletes the pod, which works in any state.

**Tests.** `docs.TestKubernetesReplacesAPodThatIsNotReady` reads the manifest and the commands. They have still never been applied to a cluster.

**Cost.** Every change to a set, including the table servers' patch, needs its pod to be deleted.
