# Bug 931: a pale stamp or a pencil line vanished from a scan

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A page with VOID in pale red was sent as the same bytes as the valid page. A sentence that was struck out in pencil arrived standing.

**Cause.** Up to 0.5% of the pixels could be lost, which is more than a stamp has. Any grey above 85% counted as paper.

**Fix.** It is that of [bug 930](bug-930-highlight-turns-black.md). A mark counts if 8 of its pixels differ from the paper by 10 levels more than its grain.

**Tests.** `extract.TestPagesThatDifferVisiblyAreSentAsDifferentPictures` and `extract.TestOnlyAPageWithoutShadesIsSentInBlackAndWhite`.

**Cost.** Visible dirt and shadows are sent too, and so is a pale watermark that names the source, which the preview shows. A mark within the grain of the paper is still lost.

An independent tester, a model, then tried pale print, and a stamp on a noisy JPEG. They arrived, but so did tracking dots ([bug 938](bug-938-tracking-dots-in-a-jpeg.md)) and print under correction tape ([bug 940](bug-940-print-under-correction-tape.md)).
