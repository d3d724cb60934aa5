# Bug 50: a DNS answer, or a backlog of results, made a client send while it worked on secrets

**Found by** the independent review of privacy at commit 4cd39cd.

## A DNS answer

**How it showed.** Someone on the link kept back the answer for a gateway's name, and released it during the work on a reply. The SYN, or the first datagram, left at once, and its delay measured the work. A failure made the resolver's next query do the same.

**Cause.** A dial passed the gate before it looked the name up, and nothing after that passed it again.

**Fix.** A dial's context carries every gate that it has passed (`quiet/lookup.go`). The resolver's own connections are behind those gates, and the dial waits at them again before each SYN. A UDP socket looks names up through the same dial.

**Tests.** `client.TestADNSAnswerProvokesNoTrafficWhileTheGateIsShut` and `quiet.TestAFailedLookupIsNotRepeatedWhileTheGateIsShut`.

**Cost.** A lookup can wait for a hold. Lines that look one name up at the same moment no longer share their queries.

**What remains.** On macOS and Windows the system's resolver repeats queries by itself. Forcing Go's resolver there would bypass a VPN's name servers. A program that gives `client` its own `Dial` does its own lookups.

## A backlog of results

**How it showed.** A gateway kept one outcome back for 25 rounds, and released it just before an upload. A program that uses `client` directly got 25 calls of `Report` in a row, which outlasted the hold and delayed the upload.

**Cause.** A hold began when an outcome came, but its `Report` could run many rounds later.

**Fix.** A result that has waited behind another, or in the store, is reported only in the first tenth of a hold. A messenger gives the line its slots to wait for instead (`Config.AwaitQuiet`), so it catches up as fast as before.
Starting a hold for each `Report` is no cure, because the wire would then depend on the application.

**Test.** `client.TestABacklogOfReportsKeepsClearOfTraffic`.

**Cost.** A program whose `Report` takes over 150 ms catches up by only one result a round. After a restart, stored results come with the line's first hold, up to two periods later.

**A very slow program.** One whose `Report` always took 10 s ran through the beginning of every second hold, and so never caught up. After a `Report` that has outlasted a whole hold and run into another, the next one now starts at once.
Such a program has already worked while the line was sending. Nothing changes for one that keeps to a twentieth of a period, or for the messenger. `client.TestASlowReportCatchesUp` shows it.
