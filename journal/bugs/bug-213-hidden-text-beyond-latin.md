# Bug 213: a PDF's hidden text was sent if its font could not be drawn

**Found by** an independent test of converted files.

**How it showed.** Russian and Chinese words under a black box, or in white, were sent if their font was not embedded.

**Cause.** PDFium has no glyphs for them, and a glyph that could not be drawn counted as visible.

**Fix.** A Latin letter stands in for each such glyph, in the same text object, and its ink is tested (`pdf_fonts.go`).

**Tests.** `extract.TestAPDFsFontsNeedNotBeEmbedded`.

**Cost.** A stand-in without ink leaves a mark unless it is white, because it may only have failed to draw.
