# Bug 223: Chinese characters vanished from a PDF

**Found by** an independent test of converted files.

**How it showed.** A character that was placed by itself, in a font that was not embedded, was dropped. One sentence lost its "not".

**Cause.** PDFium skips a text object whose outline has no width.

**Fix.** Such an object is given a stroke's width before the text is read (`widen`).

**Tests.** `extract.TestAPDFsFontsNeedNotBeEmbedded`.

**Cost.** None is known.
