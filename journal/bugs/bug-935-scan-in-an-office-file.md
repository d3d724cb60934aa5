# Bug 935: a scanned page in an office file left no mark

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** Of a DOCX whose second page was a pasted scan, the journalist read "The signed annex follows. End of the memo."

**Cause.** Only the reader of PDF wrote `[left out: scanned page]`.

**Fix.** In DOCX, ODT and RTF, a picture that covers a quarter of an A4 page gets that mark. One behind the text must cover half, except in RTF. A file with nothing else is refused, as before.

**Tests.** `extract.TestAPictureOfAPagesSizeLeavesAMark`.

**Cost.** A large photograph or background is called a scanned page too. None of 225 files made from LibreOffice's templates got the mark.

An independent tester, a model, then tried scans in the body and in a table of a DOCX, an ODT and an RTF file, and each left its mark. A picture of 16 by 9 cm is below the limit, and leaves none.
