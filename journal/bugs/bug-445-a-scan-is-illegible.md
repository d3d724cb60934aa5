# Bug 445: a scanned page was sent illegible, with no warning

**Found by** a trial of the messenger as a source would use it.

**How it showed.** An A4 page in 11-point type went as a JPEG of 640 pixels, which took over four hours. Tesseract read one or two of its 45 amounts. The large size was legible, and took 16 hours.

**Cause.** Every picture had the default size of a photograph.

**Fix.** The converter recognises a page of text, and by default sends it [in black and white](../scans-in-black-and-white.md) at 1,440 pixels. If that would lose shades or bring out faint print, the default is the large JPEG. The command line also says when it has reduced a picture by default, and the page shows every size.

**Tests.** `extract.TestAPageOfTextIsSentInBlackAndWhite`, `TestOnlyAPageWithoutShadesIsSentInBlackAndWhite` and `TestABlackedOutPartOfAPageDoesNotChangeOneByte`, `web.TestThePageChoosesBlackAndWhiteForAScan`, and `files.txt` in `test/commands`.

**Cost.** A picture of text with shades, such as a screenshot, now takes up to four times as long unless the sender chooses a smaller size. A desk of an earlier release saves the PNG as `.bin`.
