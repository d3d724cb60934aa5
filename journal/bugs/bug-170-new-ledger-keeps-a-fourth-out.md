# Bug 170: with five replicas, one that died as a new ledger began kept a healthy fourth out

**Found by** a tester of the second fix for [bug 153](bug-153-replies-expire-while-a-replica-is-awaited.md), on real processes. It is older than that fix.

**How it showed.** The fifth replica was killed as the first etcd started after `ledger replace`. Three replicas ran, but the fourth was refused admission until the fifth was back, so the position had no spare. No data was lost.

**Cause.** A replica at a new address is admitted only once all five have confirmed the addresses, because one that still accepted the old machine could count its vote. The ledger remembers the confirmed list.
A new ledger had no list until its first admission, so every address counted as new.

**Fix.** The replica that starts first already needs an answer from every other. It now also asks each to confirm the addresses, with the request that an admission uses (`confirmedByAll`), before its last look at their status.
If all do, it writes the list once its etcd runs, unless the ledger has one (`recordConfirmed`).

The list means what it did before: all five have confirmed it. A late write cannot replace a newer list, and an address that changed meanwhile does not match, so it needs all five again.
The rules for starting and for admission are unchanged. If a replica does not confirm, the ledger starts as before, and its first admission needs all five.

**Tests.** `ledger.TestAFourthJoinsIfTheFifthDiesAsALedgerBegins` fails without the fix. `ledger.TestAStartRecordsNoAddressesThatAReplicaHasNotConfirmed` fails if the list is written without every confirmation.

**Cost.** When five replicas start from a full stop, there are four more calls, which take at most 2 s, and one more log entry. No format changed, and nothing changed for three replicas.
