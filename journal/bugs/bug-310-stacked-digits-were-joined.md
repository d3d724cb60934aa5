# Bug 310: digits above each other in a PDF were joined

**Found by** a review of the converter.

**How it showed.** Two lines with only 1 and 2 were sent as 12.

**Cause.** PDFium takes them for vertical writing, and gives no line break.

**Fix.** A step of most of an em between baselines begins a line, except in East Asian text.

**Tests.** `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.
