# Bug 238: a desk skipped boards on the word of revoked keys

**Found by** an independent test of the clients, on real processes, at commit 0695a79b.

**How it showed.** Both gateways were revoked and enrolled again, and a desk's line had fetched the list. Someone on the desk's path answered 410 inside TLS with the old keys. The desk skipped those boards for good, and lost a knock that the network still had.

**Cause.** Each line kept the list for itself. The reader of boards and the client of the table never saw it.

**Fix.** The list is now in the `Network`, whose one check of certificates enforces it on every connection to position 1. The reader checks again when the 410 comes, because its connection may be older than the list.
While a running line still lacks a verified statement or its list, no unsigned 410 counts. Otherwise the thief would only have to withhold the list, or be quick after a restart.

**Tests.** `client.TestNoBoardIsSkippedOnTheWordOfRevokedKeys`.

**Cost.** A desk whose lines cannot connect waits at a board that is really lost, until they do or its expiry is signed.
Lines share what they enforce, so a thief who keeps the list from all other clients can link them, as with an edition. Each line still fetches the list for itself, so that its own traffic shows nothing.

**Limits that remain.** A program that runs no line is told of no revocation. Nor is any client told of those of positions 2 and 3, whose table servers need a permit for each issue in order to answer reads.
