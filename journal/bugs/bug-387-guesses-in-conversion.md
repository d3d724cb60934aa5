# Bug 387: guesses in the converter changed values and removed visible text

These 15 faults were in commit 5fd7b0ba, which was never released. Twelve were regressions.

**Found by** an independent test of that commit, with files that LibreOffice and Chromium saved.

**Cause.** The commit guessed at what a layout would show, and sent the guess as fact. The 181 ordinary files with which it was checked had none of these cases.

**How it showed, and the fix.** Each guess was undone. The parts that stop a leak were kept and corrected.

| how it showed | fix |
|---|---|
| 1.49E-06 was sent as 0.000001, and 99999.95 as 100000. | Rounding is undone ([368](bug-368-cell-cut-short.md)). |
| An underline or an unseen border made a fraction. A real one joined the next number, or changed a division. | Undone ([371](bug-371-stacked-fraction.md)). |
| A table's cells moved to its first column. | Undone ([370](bug-370-second-column-gains-a-tab.md)). |
| A pale, empty box was sent as ■. | It gets a mark ([369](bug-369-solid-check-box.md)). |
| A text box sent 12 hidden words of Georgian. Trailing spaces emptied another. | The new measure of boxes is undone ([219](bug-219-text-under-a-shape.md)). |
| A header's logo, its border or a letterhead's band removed paragraphs. | Undone ([355](bug-355-shape-in-a-header.md)). A transparent border over the body still removes as many as it did before. |
| A cell's hidden end was sent if its neighbour only looked empty. | Any cell that has content or is merged stops the text. |
| The alignment Fill and right-to-left sheets were cut wrongly or not at all. | Both are read. |
| Padding counted as overflow. | It only moves the text. |
| Greek and Ukrainian were cut in columns that fitted them. | Their least widths are lower. |
| A cell with two sizes of text sent hidden words. | The cut is measured in the smallest size. |

**Tests.** In `extract`: `TestWhatAColumnHasNoRoomForIsLeftOut`, `TestANeighbourThatShowsNothingStillCutsACell`, `TestTextRunsTowardsTheFirstColumnOfARightToLeftSheet`, `TestABoxOverflowsInAnyAlphabet`, `TestAPicturesPixelsDecideWhatItHides` and `TestWhatAPDFDrawsBesideItsTextIsRead`.

**Cost.** Bugs 370 and 371 are open again, and so are parts of 219, 355 and 368.

**One more leak.** A wrapped cell was sent whole if its row's height was automatic. LibreOffice can export such a row to XLSX with too small a height, and then hides a line until it fits the row again. Any stored height now counts (`extract.TestAnAutomaticRowHidesTheLinesBeyondItsStoredHeight`).
