# Bug 298: a shape covered text that it was not thought to reach

**Found by** a second independent test of converted files.

**How it showed.** Text was sent from a table under a shape that wraps text, from closely spaced lines or the margin under a box, and from on top of a black box that was grouped or on tinted paper.

**Cause.** The bounds of bug 219 assumed that tables flow around shapes, that a line is as high as its font, and that text stays near its margins. A group had no colour.

**Fix.** Rows count as covered by such a shape. Line spacing and indents are read. A group takes its darkest member's fill, and fills count on any paper. The source is told of every opaque floating shape.

**Tests.** `extract.TestAShapeCoversTablesAndCloseLines` and `extract.TestTheSourceIsToldOfTextThatMayBeHidden`.

**Cost.** A table that does flow around a plain shape is marked too.
