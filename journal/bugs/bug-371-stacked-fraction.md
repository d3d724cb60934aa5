# Bug 371: a PDF's stacked fraction was broken up

**Open.**

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** 11 over 200 became two lines, and a small 1 over 16 became "₁¹₆".

**Cause.** The bar is a drawn line, which was not read.

**A failed attempt.** A short bar with a centred term above and below it was written as 11/200. An underline in a table's cell then made a fraction of two invoice numbers, and a half before 100 became 1/2100 ([bug 387](bug-387-guesses-in-conversion.md)). Those look right and are wrong, so the change was undone. A mark would need the same test for a bar, and would remove those invoice numbers.

**Tests.** `extract.TestBugAStackedFractionStaysInItsLine`.
