# Bug 219: an office file's text was sent although a shape covered it

**Found by** [an earlier test of conversion](../files-tried.md#what-remains).

**How it showed.** Text under a black box or a picture was sent, with at most a note. So was white text whose background might have come from a style, a theme or a shape. This was the known bug *files*.

**Cause.** Only a layout of the page can tell what a floating shape covers, and in doubt the converter sent the text.

**Fix.** Every paragraph is at least one line high, which bounds how far a shape can reach from its anchor. `floats.go` replaces all the text within that reach by a mark. A sheet's rows and columns have known sizes, so `sheet.go` marks the cells under a shape. Table styles and themes are resolved, and a cell under a condition that is not evaluated is sent only if it can be read either way.

**Tests.** `extract.TestTextThatAShapeMayCoverIsLeftOut`.

**Cost.** Visible text near an opaque shape that the text does not wrap around is left out too. The note advises saving the file as PDF, where the pixels decide. A word processor's file is read twice.
