# Bug 279: `status` promised a zone that rounds did not yet go by

**Found by** independent tests of the operator's tools and of the fix of [bug 196](bug-196-moved-node-counts-in-its-old-zone.md), which caused it.

**How it showed.** An edition that had yet to begin put eight of a position's twelve workers in one zone. `status` promised that zone, and without it ten rounds of ten aborted.

**Cause.** `status` judged by the published zones. The roll call went by those in force, so it took the missing workers for its own fault, and kept them on the roster.
Backup workers are also chosen by the zones in force, and must be, since all nodes compute them alike.

**Fix.** The roll call uses the present zones. `status` lists a zone as a risk while the edition in force does not have all its workers in one zone. That also holds back the promise while replicas lack the fix of [bug 206](bug-206-new-copies-in-a-moved-workers-old-zone.md).

**Tests.** `status.TestNewlyNamedZonesProtectNothingUntilTheWorkersHaveCopied` demanded the promise before the edition's first round, and now forbids it. `sim.TestTheRosterLeavesOutALargeZoneThatIsOnlyPublished` covers the roll call.

**Cost.** The warning also appears for a small zone, whose loss would cost nothing.
