# Bug 1241: late rounds kept a restarted gateway unready

**Fixed.** No release had it.

**Found by** an independent tester, a model, on real processes.

**How it showed.** Every round committed, but its replies came at 57% to 80% of the period. A gateway was restarted with an empty disk. Its `/readyz` still said that it waited for "the week's older boards" 18 periods later, which stops a rolling restart. With the fix, or with punctual rounds, it was ready after two.

**Cause.** A gateway that lacks older boards is not ready until it has [asked the others](bug-880-old-boards-are-not-repaired.md), which it did only in a lull. A round that is still running keeps the lull for itself, so it never asked. After the upgrade from 358ee502, every gateway of an older network lacks such boards for six days.

**Fix.** While it is not ready, a gateway that has missed two lulls asks once the late round's replies have left, for as long as a lull lasts.
Counting a missed lull as a fruitless one was rejected, because the next gateway could then be emptied before this one had its boards.

**Test.** `gateway.TestAGatewayRecoversItsBoardsWhileRoundsAreLate`.

**Cost.** In a late network, such a gateway reads boards while clients upload, for a tenth of every second period.
