# Bug 780: After a jam, too many clients were shed, and then all came back into another

**Found by** a run of 10,000,000 clients on thirty machines a position, and then in the simulator.

**How it showed.** The share fell to 24% where 70% fitted. In the simulator it then returned to 100%, and the position collapsed again.

**Cause.** The controller cut for the slow rounds that a jam leaves behind, and raised the share by the latency, which gives no warning of a jam.

**Fix.** [It cuts once, rises in steps, and stops when the logs lag](../after-a-jam.md). Real machines still collapsed again, so it also rises only while rounds commit within a third of a period. That has run only in a model.

**Tests.** `overload.TestTheRoundsThatAJamLeavesSlowShedNobodyMore`, `TestTheShareStopsShortOfASecondJam` and `TestLogsThatWereLateAndThenConfirmNothingAreJammed`.

**What is left.** Both limits lapse 20 rounds after the last failed intake, so that a slow network still lets everybody back. An overload that lasts longer can therefore collapse again about every ten minutes.
