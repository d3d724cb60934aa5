# Bug 936: in doubt, the office readers sent text that may be hidden

**Fixed.** What a very wide font hides is still open under [bug 368](bug-368-cell-cut-short.md).

**Found by** independent testers, models, as the open parts of bugs [219](bug-219-text-under-a-shape.md), [355](bug-355-shape-in-a-header.md) and 368.

**How it showed.** Words that only just overflowed a cell, a box or a page were sent. So were cut-off Hebrew and Arabic, digits that a column hid, and text on a dark patch or under a header's picture.

**Cause.** These rules left text out only if it was surely hidden, because earlier attempts had aimed to be exact.

**Fix.** They now leave it out, with a mark, if it may be hidden. Unlike those of [bug 387](bug-387-guesses-in-conversion.md), they never change a value.

| case | rule |
|---|---|
| a cell | It is cut if half of its last word may have no room in the widest font of its class. A wrapped cell is measured in that font too. |
| Hebrew or Arabic | The whole cell goes. We first cut its end, but LibreOffice hides the beginning. |
| a number | One that may show as ### goes. A General one keeps the digits that fit, up to 11 characters, and is never rounded. |
| a box | It is measured in the widest font, with ragged lines and padding. |
| a second page | Lines are taken to be a fifth taller in an unknown font. |
| a header's or footer's picture | It counts as a shape, within the bounds of what is not transparent. Its black patches count too. |
| a black patch | It may have any shape. |

**Tests.** In `extract`: `TestWhatMayHaveNoRoomIsLeftOut`, `TestOneLineTooManyForABoxIsLeftOut`, `TestAHeadersOrFootersPictureHidesText` and `TestADarkPatchOfAnyShapeMayHideText`.

LibreOffice 7.4 also saved cells and boxes that were about as full as they could be, in seven fonts and three scripts, and printed each to PDF.

| | hidden words sent, before | now | visible words lost, before | now |
|---|--:|--:|--:|--:|
| 720 cells, in ODS and XLSX | 189 | 1 | 7% | 19% |
| 280 boxes, in ODT and DOCX | 612 | 0 | 4% | 70% |

**Cost.** A box that may overflow is left out whole. An export whose columns are too narrow for its dates or numbers loses them until the columns are widened. A header's logo that reaches into the body marks most of a long document.

| ordinary files | | marked before | marked now | refused before | refused now |
|---|--:|--:|--:|--:|--:|
| LibreOffice's templates as ODT | 75 | 0 | 0 | 14 | 14 |
| as DOCX | 75 | 9 | 14 | 13 | 14 |
| as RTF | 75 | 9 | 20 | 14 | 14 |
| generated sheets with fitted columns or rows, as ODS and XLSX | 32 | 0 | 5 | 0 | 0 |

Of the refused files, 39 are templates with no text. The five sheets lose a part or all of 10 cells. The rules were adjusted on these same files, and no file from Word or Excel was available.

An independent tester, a model, then tried 15 narrow cells of an XLSX file in four scripts, and an overfull box in three formats. No hidden word was sent, and a letter with pictures in its header and footer kept all 90 lines.
