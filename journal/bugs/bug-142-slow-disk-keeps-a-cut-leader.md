# Bug 142: a slow disk kept a half-cut leader in place, beside a healthy majority

**Found by** the tester who tried to break the last fix of [bug 56](bug-56-slow-disk-admission.md), on the real programs. That fix caused it.

**How it showed.** The leader of five replicas lost its links to two of them, and a third took 3 s for each sync. None of ten rounds committed, although three healthy replicas could reach one another. Before that fix, one of those led within 5 s.

**Cause.** The slow follower now answers heartbeats while it syncs, so the leader kept a majority, and needed the slow disk for every write.

**Fix.** If a write has waited for a second, and the leader does not hear every replica, it offers the lead to a follower that has that write. The follower accepts only if a majority, with itself, sync within half a second,
and one of them is a replica that the leader does not hear. So the lead does not go back and forth when those replicas are really down. An election is always safe, so this cannot lose a record.

**Test.** `ledger.TestASlowDiskDoesNotKeepAHalfCutLeaderInPlace`.

**Cost.** While writes are that slow and a replica is silent, every replica makes up to one more sync a second. The request to take over has a new field. A replica that ignored it would only hold a needless election, and this release is not mixed with earlier ones.
