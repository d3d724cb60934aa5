# Bug 214: a partly blacked-out word of a PDF was sent

**Found by** an independent test of converted files.

**How it showed.** In a scan with recognised text, a box over the name in an e-mail address hid nothing. In other PDFs, letters whose descenders showed below a box were sent.

**Cause.** Any contrast under a recognised word, and any ink of a letter, counted for the whole.

**Fix.** A recognised word is replaced by a mark if a stretch of it lies on one flat colour. So is a letter of which half is covered.

**Tests.** `extract.TestPartlyCoveredWordsOfAPDFAreLeftOut`.

**Cost.** The uncovered part of a recognised word is left out too.
