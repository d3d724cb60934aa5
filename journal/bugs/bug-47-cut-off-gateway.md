# Bug 47: a gateway that was cut off went on believing a revoked replica

**Found by** the independent review of security at commit 4cd39cd.

**How it showed.** The thief of a replica cut a gateway off from the other replicas. After the revocation, the gateway still took *aborted* from the thief, and would have told its clients so until the stolen certificate expired.

**Cause.** Replicas and workers check before each round that a majority of the replicas has answered in the last 10 s. A gateway checked only when it started.

**Fix.** A gateway without such a majority believes no record, list of commits or "forgotten" about a round that closed after it last had one (`replicaclient.Client.Wary`). The check runs when the answer arrives, so holding a call open gains nothing.

We did not refuse every answer in that state. Clients claim the replies of earlier rounds during a stall, and a surviving replica must still be able to tell their outcomes.

**Test.** `configsync.TestACutOffGatewayTakesNoOutcomeFromARevokedReplica`.

**Cost.** A gateway that has reached only a minority of the replicas for 10 s opens no new round and learns no new outcome, even if that minority is honest and the others run. It tells its clients that it is cut off, and they move to another gateway.
