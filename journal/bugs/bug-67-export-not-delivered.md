# Bug 67, in the page: an export said "not delivered" of messages that may have arrived

**Found by** the independent reviews of security, of the recorded defects, of the page and hostile peers and of the messenger at commit 4cd39cd.

**How it showed.** An exported conversation said "not delivered" of a posted tip, of a message that awaited its confirmation, and of a cancelled message that may have arrived. It said nothing of one that a restore may have lost.

**Cause.** The export knew only two states: delivered, and everything else.

**Fix.** It now says what the conversation on the page says.

**Test.** `web.TestAnExportDoesNotDenyWhatMayHaveArrived`.

**Cost.** None.
