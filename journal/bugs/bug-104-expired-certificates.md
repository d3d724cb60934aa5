# Bug 104: expired certificates cost a line its results, and a right clock is called wrong

**Found by** a tester of the operator's tools, on the real programs.

**This bug is fixed only in part.**

**How it showed.** Position 1 missed its renewals, so its gateways' certificates expired. TLS lines reported no result at all for those rounds, even afterwards. A messenger that was set up meanwhile told its user that the clock was wrong.

**Cause.** A certificate that has expired by the device's clock counted as a dispute about that clock, and a line drops the rounds that have come only by a disputed clock ([bug 30](bug-30-missed-then-delivered.md)).

**Fix.** A line now keeps such a round as missed, and reports it once signed keys have shown that it has passed. The warning now says that the servers may be at fault.

**Test.** `client.TestRoundsInWhichTheCertificatesHadExpiredGetAResult`.

**Cost.** A line whose clock really is days ahead fills its backlog with such rounds, as an offline line does. They go when the clock is set.

**A second fix.** `clockWrong` was still true meanwhile, because an expired certificate is exactly what a device sees whose clock is days ahead. But the gateway can tell the two apart, by its own clock.
It now fails a client's handshake while its certificate has expired, so the client is merely offline (`gateway.TestAGatewayShowsClientsNoExpiredCertificate`). The operators' tools ask for the certificate, and see what they saw before.
The cost is that a client's error no longer says that the certificate has expired, and that a clock which really is ahead goes unreported for as long as every gateway's has.

**What is still open, because no fix is possible.** A corrupt gateway, or whoever has an old key that was not revoked, can still show an expired certificate. Saying what an honest gateway said last month gives a device with a right clock the same input
as that gateway gave, last month, to a device whose clock was a month ahead. The second must be reported ([bug 15](bug-15-wrong-clock-erases-early.md)). Reading the greeting, or asking the gateway for its time, does not help, because the liar chooses those too.
Signed keys that are newer than the certificate do refute it, and the messenger already uses them. `client.TestBugExpiredCertificatesDoNotCallARightClockWrong` shows the rest, as an expected failure.

**That rest was fixed later,** in 71ae7ba4. A client now reports that the dates disagree, and does not blame the clock. The test is no longer an expected failure.
