# Bug 831: A stolen gateway could keep a new client asking it for key halves

**Fixed,** and never released.

**Found by** reading commit 8672a93b, and then by a test.

**How it showed.** A gateway answered each KeyQuery at once, and named another epoch each time. Its client sent 320 queries in half a period, against P86's 16 in a whole one, and got no ticket, although eight gateways were honest.

**Cause.** Since that commit, a client that gets its first half asks the same gateway for the other. A half that does not fit discards the earlier one, and then counted as a first half too. So each false half turned the client back to its sender, and spoiled the honest halves that came in between.

**Fix.** The client turns to a half's sender only if it had no half before. It now sends 10 queries and joins, as it did before that commit.

**Tests.** `core.TestFalseHalvesDoNotKeepANewcomerAtTheirGateway`.
