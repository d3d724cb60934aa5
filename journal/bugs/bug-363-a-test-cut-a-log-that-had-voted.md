# Bug 363: A test of the ledger sometimes staged two lost disks

**Found by** A failure of CI.

**How it showed.** `TestADatabaseAheadOfItsLogIsSound` gave up waiting for the replica to ask for `ledger resume`. All three replicas logged that only a minority held the ledger, and none reported damage. It did not recur in 400 runs of the test's first half.

**Cause.** The test shortens replica 0's log and empties replica 1. Without damage, the replicas give that message only if a database includes an entry that the newest log lacks. So replica 0 had applied an entry that never reached replica 2. The test allowed that, because it stopped all three at once, while etcd may add entries of its own. Two disks had then forgotten a committed entry, and the stall was right. A real crash cuts only entries that both other replicas have.

**Fix.** The test stops replica 0 first, and then writes through replica 2. It now also checks that the database is ahead of the log.

**Tests.** `ledger.TestADatabaseAheadOfItsLogIsSound`.

**Cost.** None.
