# Bug 225: struck-out words were sent as if they stood

**Found by** an independent test of converted files.

**How it showed.** A sentence whose "not" was struck out was sent with the word, and with no mark.

**Cause.** No reader looked at that property, or at a line through a PDF's text.

**Fix.** Such text is sent within `[struck out: …]`. In a PDF the line is found in the drawing of the page without its text.

**Tests.** `extract.TestStruckOutTextIsMarked` and `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.

**What failed first.** A double line through small print was missed, and a chart's grid line struck out a label. A line that goes well past both ends of the text now gives `[may be struck out: …]`.
