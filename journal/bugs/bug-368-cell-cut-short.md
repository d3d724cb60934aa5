# Bug 368: the end of a cell was sent although its column cut it off

**Open in part.** An unknown font is taken to be at most a tenth wider than Arial, so a word that a still wider one pushes out is sent (`extract.TestBugAVeryWideFontHidesNoWordThatIsSent`). Slight overflow, numbers, Hebrew and Arabic were fixed in [bug 936](bug-936-doubt-sent-hidden-text.md).

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** A name that the next cell hid was sent. A number in the General format had 15 digits where the sheet showed ten.

**Cause.** The converter knew no widths of fonts, and so sent every cell whole.

**Fix.** `widths.go` bounds the width of a text, for five classes of font. If even the least width has no room, `sheet_cut.go` keeps the words that surely fit and adds `[left out: cut off]`.

**Tests.** `extract.TestWhatAColumnHasNoRoomForIsLeftOut`. A row of 16 texts and numbers in six scripts, whose columns LibreOffice had fitted, gets no mark.

**Cost.** Text that is cut off by accident, as in an export that sets no widths, is left out too. The note says to widen the column.

**What failed first.** An XLSX measures columns in the digits of its default font. Taking the widest digits with the narrowest text doubled the doubt, and sent a hidden word. If both have one font, the same bound is now used for both.

Rounding a General number to the decimals that may fit sent values that were neither shown nor stored ([bug 387](bug-387-guesses-in-conversion.md)). That was undone. A mark in its place would remove the result of nearly every division.
