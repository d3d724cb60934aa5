# Bug 154: a failed `revoke` of most replicas gave conflicting advice

**Found by** a tester of the operator's tools, who read the error.

**How it showed.** `revoke` of two of three replicas cannot reach a majority. Its error said both "run this again" and "enrol them now". Repeating it could never succeed, and repeating it after enrolling revoked the new keys.

**Cause.** Two functions each added their own advice.

**Fix.** The error says to enrol the replicas, start them and run `renew`, which sends the revocations too. It warns against revoking a replica that has been enrolled again.
It offers to repeat the command only if the replicas that still have keys are a majority.

**Test.** `operator.TestTheAdviceAfterRevokingMostReplicasWorks` follows the advice.

**Cost.** None.
