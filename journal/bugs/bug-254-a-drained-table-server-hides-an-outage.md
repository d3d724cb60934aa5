# Bug 254: a drained table server kept DeaddropTableDown from firing

**Found by** an independent test of the operator's tools.

**How it showed.** Both table servers in service died, so nobody could read. A drained third still reported `deaddrop_table_served` as 1.

**Cause.** The metric said only that the server had the issue, and not that clients would ask it.

**Fix.** It is 0 for a server that the edition in force does not have in service, unless that edition has no table at all.

**Test.** `table.TestADrainedServerDoesNotReportThatItServes`.

**Cost.** None.
