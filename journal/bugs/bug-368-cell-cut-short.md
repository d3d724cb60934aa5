# Bug 368: the end of a cell was sent although its column cut it off

**Open in part.** These cases remain under [bug 219](bug-219-text-under-a-shape.md). A text that overflows by less than the doubt about its font is sent whole. That doubt is a letter or so in Arial, and about a quarter of the text in an unknown font. A number that shows as ### is sent, and so is Hebrew or Arabic that has room on either side. Neither was attempted (`extract.TestBugExactlyWhatALayoutWouldShowIsSent`). A General number keeps all its decimals (`extract.TestBugAGeneralNumberHasOnlyTheDecimalsThatShow`).

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** A name that the next cell hid was sent. A number in the General format had 15 digits where the sheet showed ten.

**Cause.** The converter knew no widths of fonts, and so sent every cell whole.

**Fix.** `widths.go` bounds the width of a text, for five classes of font. If even the least width has no room, `sheet_cut.go` keeps the words that surely fit and adds `[left out: cut off]`.

**Tests.** `extract.TestWhatAColumnHasNoRoomForIsLeftOut`. A row of 16 texts and numbers in six scripts, whose columns LibreOffice had fitted, gets no mark.

**Cost.** Text that is cut off by accident, as in an export that sets no widths, is left out too. The note says to widen the column.

**What failed first.** An XLSX measures columns in the digits of its default font. Taking the widest digits with the narrowest text doubled the doubt, and sent a hidden word. If both have one font, the same bound is now used for both.

Rounding a General number to the decimals that may fit sent values that were neither shown nor stored ([bug 387](bug-387-guesses-in-conversion.md)). That was undone. A mark in its place would remove the result of nearly every division.
