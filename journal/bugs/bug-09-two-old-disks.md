# Bug 9: two old disks committed a round without an accepted onion

**Found by** the independent review of the servers at commit 4cd39cd.

**How it showed.** All of position 1 lost power after an onion was accepted, and both workers of its intake log came back with old disks. The round committed, and the client was told *not included*.

**Cause.** Two old disks look like a log that never grew. The gateways' reports of accepted lengths could show the loss, but a missing report counted as no objection, and a restart loses them.

**Fix.** A missing report now counts against the round. If both workers of a log have restarted, its longer copy is used only if every gateway has reported, and none has reported a greater length (`replica/rollback.go`).
For that to be proof, a report must be complete and final. A gateway reports only if it has run since intake opened, and tells no client *accepted* before intake opens or after its report (`relay/accepted.go`).

**Tests.** `sim.TestTwoOldDisksNeverCommitWithoutAnAcceptedOnion`, `sim.TestRolledBackIntakeAbortsTheRound` and `relay.TestAReportOfAcceptedLengthsIsFinal`.
One case of the second test demanded the wrong answer, *not included*, when no report arrived. It now demands *aborted*.

**Cost.** A round aborts if both workers of one of its logs restart before the freeze, while any gateway is down or has restarted since intake opened. It does so even if both disks are good.
So a power cut of position 1, or of two of its machines that also run gateways, costs the round that was open, and the next if that one's logs were assigned and it opens before the gateways are back.
A restart of the workers alone still costs no round. A report's format is the same, but a gateway sends one in each round and not two. Until every gateway is upgraded, an old one's report may be incomplete.

**What is left.** A snapshot that includes a worker's memory does not look like a restart, and nothing on that machine can tell.

**Rejected.** To abort whenever both workers have restarted is simpler, but a restart of the workers alone would then cost one or two rounds.
