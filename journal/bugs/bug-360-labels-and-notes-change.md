# Bug 360: clauses, list labels and footnotes got other numbers

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** Clause 3 became 2 after a hidden clause. Footnotes that restart on each page were numbered through. In an ODT, "ab)" became "bb)", "1(a)" became "1.a)", a label of words alone was dropped, and a minus sign became a bullet.

**Cause.** The files do not store these labels, and the converter worked them out with only some of their settings.

**Fix.** Hidden items are counted. An ODT's pattern and its way of lettering are followed, and a bullet that is a sign is kept. Notes start again in each section or on each page. If a note's page is not known, its label says which note of the whole document it is.

**Tests.** `extract.TestLabelsAreSentAsTheyAreShown` and `extract.TestNotesCanStartAgainOnEachPage`.

**Cost.** The numbers are those that LibreOffice shows. Word was not available, and may count hidden paragraphs differently.
