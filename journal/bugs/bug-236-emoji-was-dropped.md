# Bug 236: an emoji was dropped from a DOCX

**Found by** an independent test of converted files.

**How it showed.** A thumbs-down that Word had saved as a symbol was missing.

**Cause.** The reader did not know `symEx`.

**Fix.** It is read like any other symbol.

**Tests.** `extract.TestASymbolFontGivesWhatItDraws`.

**Cost.** None is known.
