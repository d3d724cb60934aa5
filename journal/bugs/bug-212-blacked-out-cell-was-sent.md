# Bug 212: a blacked-out cell was sent from a workbook without a theme

**Found by** an independent test of converted files.

**How it showed.** A cell with black text on a black fill was sent in full from an XLSX that LibreOffice 7.4 had saved.

**Cause.** Excelize reports no fill if a workbook has no theme, and an unknown colour counted as visible.

**Fix.** `xlsx.go` reads fonts and fills itself. A colour is now automatic, known or unresolved, and text with an unresolved colour is replaced by a mark in every format (`look.go`).

**Tests.** `extract.TestTextOnItsOwnColourIsLeftOut`.

**Cost.** Text of automatic colour on a black fill is left out too, although LibreOffice shows it in white.
