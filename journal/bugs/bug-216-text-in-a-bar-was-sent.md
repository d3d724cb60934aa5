# Bug 216: DOCX text that showed as a plain bar was sent

**Found by** an independent test of converted files.

**How it showed.** Red text under a red highlighter, and black text on solid black shading, were sent.

**Cause.** Only two of the sixteen highlighter colours were known, and any pattern counted as readable.

**Fix.** All sixteen are known, and any other is unresolved. A pattern's two colours are blended, in RTF too.

**Tests.** `extract.TestTextOnItsOwnColourIsLeftOut`.

**Cost.** None is known.
