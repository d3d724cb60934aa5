# Bug 359: two lines of a cell became one number

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** 12 above 500 was sent as "12 500" from ODT, DOCX and RTF.

**Cause.** The lines of a cell were joined with spaces.

**Fix.** A ¶ separates the lines of a cell or a footnote, and a bar stands for a tab between digits.

**Tests.** `extract.TestTheLinesOfACellStayApart`.

**Cost.** Three more bytes for each such line.
