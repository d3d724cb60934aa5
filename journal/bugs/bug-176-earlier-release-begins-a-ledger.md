# Bug 176: a replica of an earlier release could begin a ledger without the exchange of commits

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** In a test, one replica behaved as the release before the second fix of [bug 153](bug-153-replies-expire-while-a-replica-is-awaited.md) does. It began a new ledger, and the others joined, although one had not copied the old ledger's commits.
That brings back bug 153, in which replies expire if a replica dies just then.

**Cause.** That fix added a field to a replica's status, and raised no version. Upgraded replicas wait for the field only while nobody runs, and an earlier one does not wait.

**Fix.** The replicas' requests to each other carry a version, and one without it is refused. A replica that gets no answers cannot start first.
The configuration sync message is now version 7, so that `/readyz`, the logs and `status` report the mixture.

**Test.** `ledger.TestAnEarlierReleaseBeginsNoLedger`.

**Cost.** [All three positions upgrade together](../../docs/operating.md#when-two-releases-cannot-be-mixed), from any earlier release. No stored file changes.
