# Bug 932: a scan on coloured paper, or one that was half blacked out, was sent illegible

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** It went as a JPEG of 452 by 640 pixels, in which Tesseract read 3 of 45 amounts. So did light text on a dark ground.

**Cause.** A picture showed text only if half of all its pixels were white paper. The source's own boxes counted against it.

**Fix.** The paper is the picture's median colour, whichever that is, and the source's boxes are left out of every count. Light text on a dark ground goes at the large size.

**Tests.** `extract.TestAPagesAmountsAreLegibleUnlessItIsRefused` and `extract.TestAPartOfAPageCostsNoMoreThanAllOfIt`.

**Cost.** None was measured. The yellow page has 36 KB, where the illegible one had 45 KB.

An independent tester, a model, then tried drawn photographs with shadows, skew and warm light, in which Tesseract read no fewer amounts than from the last release. In 12 pairs of pages, what was under a box changed no byte.
