# Bug 206: both copies of an upload or a reply could be in one zone after a worker had moved

**Found by** reading, during an independent test of the operator's tools. Two later tests showed it on real processes, where the loss of that zone aborted rounds and lost replies.

**How it showed.** A worker got a machine in another worker's zone, by an edition that was published and had yet to begin. Until it began, the two could be given both copies of an intake log or of a reply table, against P20.

**Cause.** That of [bug 196](bug-196-moved-node-counts-in-its-old-zone.md). The replicas took the zones from the round's edition.

**Fix.** They choose logs, reserves and the holders of replies by `record.Zoning`, which gives the present zones. Each choice is logged, so the replicas need not agree on it.

**Tests.** `sim.TestNewCopiesAvoidTheZoneThatAWorkerHasMovedTo` fails without the fix.

**An attempt that failed.** Using the present zones in every case stopped all rounds when an edition put the existing workers in one zone, and added workers in others that did not serve yet.
The round's own edition counts in that case, and `status` promises nothing under *Survives*. `sim.TestRoundsRunUntilTheWorkersOfOtherZonesServe` covers it.

**Cost.** None.
