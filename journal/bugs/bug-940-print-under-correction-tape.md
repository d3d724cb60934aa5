# Bug 940: print that showed through correction tape or a light marker was sent

**Fixed** for faint print. What is large or plain to read is still sent as it looks.

**Found by** an independent tester, a model, before the change that caused it was released.

**How it showed.** A name that was 20 to 35 levels darker than the white tape over it was legible in the page that was sent. So was print that showed through from the back of the sheet, and print with a contrast of 40 under a marker that was lighter than half. The last release sent white paper or a black bar.

**Cause.** Since bugs [930](bug-930-highlight-turns-black.md) and [931](bug-931-stamp-vanishes.md), any mark of 10 levels was kept. That is enough to see a stamp, but a source can overlook small print that has three times as much.

**Fix.** Marks with the shape of letters and under 40 levels of contrast are erased. A faint note in pencil has the same pixels, so from 20 levels the picture is also refused, until the source blacks the writing out or chooses whether to send it. [The design](../faint-detail-in-scans.md) has the figures.

**Tests.** In `extract`: `TestPrintUnderCorrectionTapeIsNotSent`, `TestTheBackOfASheetIsNotSent`, `TestFaintWritingIsTheSourcesChoice` and `TestAPaleMarkIsSentOrThePictureIsRefused`.

**What is left.** Bugs [1202](bug-1202-ordinary-scans-refused.md) and [1203](bug-1203-shadow-sends-faint-print.md) have since changed what is refused. Covered print is sent if it has over 40 levels of contrast, as a table's shaded row does, or is taller than three typical letters, as a stamp is. The last release erased both. A page with a photograph goes as a JPEG with all its faint print, as in the last release, and so can one whose marker is close to the threshold for ink.

**Cost.** A page whose back shows clearly needs a choice of size, and so does one with a very pale stamp across its text. Small writing of under 20 levels is erased without a refusal. A picture of 60 million pixels took 7.1 s, where it took 5.7 s.
