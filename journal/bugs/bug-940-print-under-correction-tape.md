# Bug 940: print that shows through correction tape or a light marker is sent

**Open.**

**Found by** an independent tester, a model, before the change that caused it was released.

**How it shows.** A name that is 20 to 35 levels darker than the white tape over it is legible in the page that is sent. So is print that shows through from the back of the sheet, and print with a contrast of 40 under a marker that is lighter than half. The last release sent white paper or a black bar.

**Cause.** Since bugs [930](bug-930-highlight-turns-black.md) and [931](bug-931-stamp-vanishes.md), visible marks are kept. These have the same pixels as pale pencil and as a shaded row, so no rule on pixels can drop the one and keep the other. The preview shows them, and the source's own black box hides them.

**Test.** `extract.TestBugPrintUnderCorrectionTapeIsNotSent`.
