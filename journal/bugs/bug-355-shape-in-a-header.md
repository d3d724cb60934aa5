# Bug 355: text under a shape that is anchored in a header was sent

**Fixed.** Pictures, bars and a second page in a tall font were the last cases, and are in [bug 936](bug-936-doubt-sent-hidden-text.md).

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** Black text on a black banner was sent from ODT, DOCX and RTF, and a white title on it was dropped with no mark.

**Cause.** The survey of floating shapes did not read headers and footers.

**Fix.** `stationery.go` reads them for each section, keeps the shapes that reach into the body, and applies those to every page. Where the text's place on its page is not known, a plain shape may cover any of it.

**Tests.** `extract.TestAShapeInAHeaderOrAtTheFootOfAPageHidesOnlyWhatItReaches`.

**Cost.** With such a shape in front of the text, or in its colour, most of a long document is left out.

**What the fix broke.** A one-page letter with a square in its header lost its last paragraphs, because in a wide font they could have begun a second page.

**Second pages.** A document is now taken to have a second page if its file counts one, or if an estimate of its height from its fonts says so. In the latter case only the text from the last tenth of the first page onwards is marked (`extract.TestAHeadersShapeCoversASecondPageThatTheFileDoesNotShow`).
LibreOffice saved 15 letters of about a page, in four fonts, as ODT, DOCX and RTF. Of the 21 files with two pages, 18 were sent with no mark before, and 3 are now. Those are one letter, of which one word is on the second page. Of the 24 with one page, one is marked, as before.
Trusting a count of one page failed, because it left four of the two-page ODT files unmarked. A slightly higher estimate marked a full one-page letter.

**A failed attempt at pictures.** A picture was counted as a plain shape if its opaque rows reached into the body, and so was each black bar in a picture behind the text. A corner logo or a letterhead's band then removed paragraphs that it did not touch ([bug 387](bug-387-guesses-in-conversion.md)). That was undone.
