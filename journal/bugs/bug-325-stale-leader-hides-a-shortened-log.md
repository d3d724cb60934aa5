# Bug 325: a stale leader's log hid that another log had lost its end

**Found by** a review of the fix for [bug 207](bug-207-damaged-log-passes-for-sound.md).

**How it showed.** A leader was cut off, and logged entries that nobody received. The other two replicas committed a round in a later term. Then one lost its disk, and the other's log lost its end.
The replicas asked for `ledger resume`, which would have started the ledger without the commit. We reproduced that with real etcd members inside a test process. One run on real processes did not show it.

**Cause.** A cold start took a database's last entry to be in the newest log if that log was long enough. The stale leader's was, with other entries.

**Fix.** A replica also reports the term of its database's last entry. If the newest log ends in an earlier term, that disk counts as lost. The replicas then ask for `ledger replace`, which takes the commits from the databases.

**What was rejected.** A newest log that ends in a later term still counts as holding the entry. Demanding the same term would make a sound ledger wait for its operator after some ordinary crashes.

**Tests.** `ledger.TestAStaleLeadersLongLogDoesNotHideAShortenedOne` fails without the fix.

**Cost.** A replica's status has one more optional field.
