# Bug 226: an amount moved to another column

**Found by** an independent test of converted files.

**How it showed.** A payment under "Paid in" was sent under "Paid out" if the cell before it was empty in a PDF, merged in an RTF or absent in a DOCX.

**Cause.** One tab was written for each gap or cell, however many columns it spanned.

**Fix.** A row gets a tab for each column that it skips. `columns.go` finds a PDF's columns from neighbouring rows.

**Tests.** `extract.TestACellKeepsItsColumn` and `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.
