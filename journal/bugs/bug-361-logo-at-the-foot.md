# Bug 361: a letter with a logo at the foot of its page was refused

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** The logo was 19 cm below the text, and all the text counted as hidden. The fix for [bug 219](bug-219-text-under-a-shape.md) caused this.

**Cause.** Paragraphs had only a least height, so any of them might reach the foot of the page.

**Fix.** They now also have a greatest height. Text that surely ends above a shape is sent, and a shape that surely fits its page is not taken to move up. A table, columns or a grid of lines end that bound.

**Tests.** `extract.TestAShapeInAHeaderOrAtTheFootOfAPageHidesOnlyWhatItReaches`.

**Cost.** With all the fixes from this test, 21 of bug 219's 181 ordinary files are marked, where 26 were. Three are refused, as before. That bug's 210 random documents with shapes still send no word that their PDFs hide.
