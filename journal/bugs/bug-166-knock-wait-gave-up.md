# Bug 166: `knock --tip --wait` gave up at the first failed write

**Found by** a tester of the clients, on the real programs.

**How it showed.** The chat's writes failed for one round. The command failed at once with "the tip has not been posted", and the tip was then posted. A script that believed the error would have sent it twice.

**Cause.** The wait ended at any problem of the contact, even one that passes by itself.

**Fix.** It ends early only if the tip has failed or waits for the user. While the tip is saved, the error says not to send it again.

**Test.** `appcmd.TestAWaitForATipEndsOnlyIfItNeedsTheUser`.

**Cost.** None.
