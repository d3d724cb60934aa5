# Bug 219: an office file's text was sent although a shape covered it

**Open in part.** Visible text near a floating shape can be left out (`extract.TestBugExactlyWhatALayoutWouldShowIsSent`), which only a layout with the real fonts could avoid. Text that only just overflows, or lies on a dark patch, is [now left out](bug-936-doubt-sent-hidden-text.md). A patch is placed as if its picture were not cropped or flipped, and only a nearly black one counts.

**Found by** [an earlier test of conversion](../files-tried.md#what-remains).

**How it showed.** Text under a black box or a picture was sent, with at most a note. So was white text whose background might have come from a style, a theme or a shape. This was the known bug *files*.

**Cause.** Only a layout of the page can tell what a floating shape covers, and in doubt the converter sent the text.

**Fix.** Every paragraph is at least one line high, which bounds how far a shape can reach from its anchor. `floats.go` replaces all the text within that reach by a mark. A sheet's rows and columns have known sizes, so `sheet.go` marks the cells under a shape. Table styles and themes are resolved, and a cell under a condition that is not evaluated is sent only if it can be read either way.

**Tests.** `extract.TestTextThatAShapeMayCoverIsLeftOut`, `extract.TestAFloatHidesTextBeyondItsStatedPlace` and `extract.TestAFloatLeavesTheTextThatItCannotReach`.

**Cost.** Visible text near an opaque shape that the text does not wrap around is left out too. The note advises saving the file as PDF, where the pixels decide. A word processor's file is read twice.

**What failed first.** LibreOffice 7.4 saved 70 random documents with shapes as ODT, DOCX and RTF, and printed each to PDF. An earlier version sent words that the PDF hid from 15 of the 210.
It missed a fill that gave only its colour, a shape between text and its shading, a frame that grew with its text, a shape that was moved up to fit the page, and an RTF picture that programs put in different layers. Now none is sent.
The first version also marked short lines beside a logo, and the body of a letter with a fold mark in its margin. So `paragraph.go` now bounds a line's width too.

**Ordinary documents.** These figures are for all the fixes to conversion together. The documents are 29 of LibreOffice's templates, 10 letters, reports and statements and 4 sheets that were written for the test, and 13 pages that Chromium printed, of which 8 are manuals.

| format | files | refused at 0695a79b | marked now | refused now |
|---|--:|--:|--:|--:|
| ODT | 39 | 9 | 0 | 1 |
| DOCX | 39 | 0 | 9 | 0 |
| RTF | 39 | 0 | 14 | 2 |
| ODS and XLSX | 8 | 0 | 1 | 0 |
| PDF from LibreOffice | 43 | 0 | 0 | 0 |
| PDF from Chromium | 13 | 0 | 2 | 0 |
| all | 181 | 5% | 14% | 2% |

In at least 9 of those 29, LibreOffice really hides some text when it opens the exported file. Most of the others are templates whose address frames become opaque boxes on export.
One sheet has automatic text on black, and one PDF has a heading that is filled with a gradient. The bounds were adjusted on these same files, and no file from Word or Excel was available.

**Bars.** `backdrop.go` treats each black patch in a picture behind the text as a shape of its own (`extract.TestAPicturesPixelsDecideWhatItHides`). If the text reaches one, the paragraphs after it can be left out too.

**A failed attempt at boxes.** Measuring a box's text with the least width of its font, and with lines of 1.15 ems, caught two more of four hidden last words. But it sent 12 hidden words of Georgian ([bug 387](bug-387-guesses-in-conversion.md)), and was undone. [A later attempt](bug-936-doubt-sent-hidden-text.md) takes the greatest width.

**Latest figures.** Of the 181 ordinary files, 21 (12%) are marked and 3 (2%) refused. Their text is the same before and after the fixes for bars, cut cells and second pages. The 210 random documents send no word that their PDFs hide, and lose 30% of their visible words to marks.

**PDFs.** A cell that a PDF paints after its table stays there if its row looks like prose. So does a heading or list that it paints late, if the lines around it are too short to show its column (`extract.TestBugAllThatAPDFPaintsLateReturnsToItsPlace`).
