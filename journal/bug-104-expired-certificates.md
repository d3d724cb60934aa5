# Bug 104: expired certificates cost a line its results, and a right clock is called wrong

**Found by** a tester of the operator's tools, on the real programs.

**This bug is fixed only in part.**

**How it showed.** Position 1 missed its renewals, so its gateways' certificates expired. TLS lines reported no result at all for those rounds, even afterwards. A messenger that was set up meanwhile told its user that the clock was wrong.

**Cause.** A certificate that has expired by the device's clock counted as a dispute about that clock, and a line drops the rounds that have come only by a disputed clock ([bug 30](bug-30-missed-then-delivered.md)).

**Fix.** A line now keeps such a round as missed, and reports it once signed keys have shown that it has passed. The warning now says that the servers may be at fault.

**Test.** `client.TestRoundsInWhichTheCertificatesHadExpiredGetAResult`.

**Cost.** A line whose clock really is days ahead fills its backlog with such rounds, as an offline line does. They go when the clock is set.

**What is still open.** `clockWrong` is still true meanwhile. A device that has had no signed keys since the expiry sees exactly what it would see with a clock that is days ahead, and that clock must be reported ([bug 15](bug-15-wrong-clock-erases-early.md)).
We know of no fix without another source of time. `client.TestBugExpiredCertificatesDoNotCallARightClockWrong` shows it, as an expected failure.
