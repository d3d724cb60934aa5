# Bug 226: an amount moved to another column

**Found by** an independent test of converted files.

**How it showed.** A payment under "Paid in" was sent under "Paid out" if the cell before it was empty in a PDF, merged in an RTF or absent in a DOCX.

**Cause.** One tab was written for each gap or cell, however many columns it spanned.

**Fix.** A row gets a tab for each column that it skips. `columns.go` finds a PDF's columns from neighbouring rows.

**Tests.** `extract.TestACellKeepsItsColumn` and `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.

**What failed first.** A statement that Chromium printed had its two headings less than 1.5 em apart, so they counted as one. In a table, a gap now also ends a cell if it is much wider than a space, or if the file has no space for it.
Columns that no row shared were joined, which joined "Paid out" and "Paid in" on a page without headings. Now only a heading is joined to its column, and a table that lines up with an earlier one takes that one's columns.
