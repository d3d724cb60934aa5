# Bug 369: a PDF's box that was ticked by a solid fill vanished

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** "■ Yes ☐ No" was sent as "Yes ☐ No".

**Cause.** Every solid shape was taken for a bullet or a chart's key.

**Fix.** It leaves `[left out: form field]` if its page has an empty box of the same size.

**Tests.** `extract.TestWhatAPDFDrawsBesideItsTextIsRead`.

**Cost.** If every box on a page is filled, they still pass for bullets. A chart's key that has one white square gets marks for the others.

**What failed first.** The box was sent as ■, which made an answer of an empty box with pale shading ([bug 387](bug-387-guesses-in-conversion.md)).
