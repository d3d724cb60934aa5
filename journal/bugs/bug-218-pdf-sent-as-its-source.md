# Bug 218: a PDF with a line before its header was sent as its source code

**Found by** an independent test of converted files.

**How it showed.** If such a PDF was all ASCII it was sent as text, with its author. Otherwise it was refused as not being UTF-8. A workbook with a long sheet name was falsely refused too.

**Cause.** The header was looked for only at the start. Excelize refuses a sheet's name of over 31 characters.

**Fix.** A file with a PDF's header and an object anywhere in it is read as a PDF. A sheet's rows are read from its own part, without Excelize.

**Tests.** `extract.TestAPDFKeepsItsMeaning` and `extract.TestExportedReportsAreRead`.

**Cost.** None is known.
