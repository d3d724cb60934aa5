# Bug 933: the size of a scan ignored the size of its print

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** Two pages in one picture were sent 509 pixels wide, and Tesseract read 27 of 110 amounts. A page of 150 dpi that was cropped as advised grew from 36 KB to 237 KB.

**Cause.** A picture went in black and white only at exactly 1,440 pixels, and any picture of that size counted as fine enough.

**Fix.** `scan_size.go` measures the typical letter, and gives the page enough pixels for it. If no form that fits in a file is legible, the picture is refused with the advice to send it in parts. The page still shows it, so that it can be cropped. [The design](../scans-checked-mark-by-mark.md) has the figures.

**Tests.** `extract.TestAPagesAmountsAreLegibleUnlessItIsRefused`, `extract.TestAPartOfAPageCostsNoMoreThanAllOfIt`, `extract.TestPrintThatFitsNoSizeIsRefused` and `web.TestAnIllegiblePictureIsShownAndSentOnlyOnceItIsCropped`.

**Cost.** A page in print below 10 points is larger than before. The cropped page has 45 KB, because it keeps more pixels to the inch than the whole one.

An independent tester, a model, then tried pictures from 1 pixel to 60 million, which took up to 10.5 s and 1,153 MB. Three sheets of tiny print were rightly refused. A strip of 1,400 by 40,000 pixels is not taken for text, and still goes illegible.
