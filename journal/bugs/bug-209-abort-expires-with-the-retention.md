# Bug 209: under a short retention, an aborted round was called expired

**Found by** three independent tests, of the servers, of the clients, and of a record of requests, on real processes at commit 0695a79b.

**How it showed.** With `--retention 5s`, clients that claimed an aborted round 48 s later were told *expired*, which says that the partner may have the message. P18 promises *aborted* for a day. A desk that had run through a stall longer than the retention warned of lost tips, although no round had committed.

**Cause.** An abort has no record. The ledger knew only that the rounds since its last deleted commit had aborted unless they had a commit, so the retention of replies also limited the memory of aborts. Gateways removed an abort's board summary by the same retention.

**Fix.** The transaction that deletes commits also logs the spans of aborted rounds among them, inside the mark that it already writes. A span stays until a day after its last round. `record.Commits` carries the spans to workers and gateways, and a gateway keeps an abort's summary for a day.
Only rounds that the writing replica has seen closed enter a span, so a replica that lags cannot call a commit aborted.

**What was rejected.** A key of its own for the spans would crash replicas of the last release, which read any unknown key as a record. Fixed-size numbers could pass etcd's limit on a request, if every second round of 1 s aborted for a day, so the spans are varints.

**Tests.** `ledger.TestAnAbortOutlastsTheCommitsAroundIt`, `ledger.TestALaggingCloseCallsNoCommitAborted`, `record.TestAFollowerKeepsTheAbortsAmongDeletedCommits` and `gateway.TestAnAbortsSummaryOutlastsAShortRetention`.

**Cost.** The mark grows by a few bytes for each stall of the last day, and the list of commits has one more optional field. Under the default retention there are no such spans. Old marks are read as they are, and old replicas can read the new ones. An old replica that writes the mark drops the spans, so the fix holds once all are upgraded.
A signed expiry still covers every round before some number, aborted ones too. So a stolen gateway can still say *expired* for such a round once the retention has passed.
