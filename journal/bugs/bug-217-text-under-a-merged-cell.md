# Bug 217: text under a merged cell of a DOCX or RTF was sent

**Found by** an independent test of converted files.

**How it showed.** A cell that continued a vertical merge was sent, although only the top cell is shown.

**Cause.** The readers ignored `vMerge` and `\clvmrg`.

**Fix.** Text in a cell that continues a merge, in either direction, is replaced by a mark.

**Tests.** `extract.TestTextUnderAMergedCellIsLeftOut`.

**Cost.** None is known.
