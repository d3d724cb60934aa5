# Bug 353: a sheet's text was sent although a neighbour's fill or its row's height hid it

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** A name that ran on into cells filled with black was sent. So were whole lines of a cell in a row of a fixed height.

**Cause.** Overflowing text was compared only with shapes, and a row's height only with 4 points.

**Fix.** `sheet_fit.go` estimates how wide a text is, and into how many lines it wraps. A cell is replaced by a mark if it runs onto a fill of its own colour, or if a line lies outside a row that does not grow.

**Tests.** `extract.TestWhatASheetDoesNotShowOfACellIsLeftOut`.

**Cost.** The whole cell is left out, with the part that shows. The widths are those of a usual font, so a word that only just overflows can still be sent ([bug 219](bug-219-text-under-a-shape.md)).

**What the fix broke.** Its estimate of a text's width was too small for narrow letters in a typewriter's font, so a name under a bar was sent. A shape is now compared with the wider of both estimates. A second test also showed that indents were ignored, and that a justified cell wraps without being set to. `extract.TestACellsFontIndentAndAlignmentDecideWhatIsHidden` covers all three.
