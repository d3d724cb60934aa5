# Bug 301: white labels, frames in hidden text and shrunken cells were sent

**Found by** a second independent test of converted files.

**How it showed.** A list's label in white, an ODT frame that was anchored in hidden text, and a cell that shrank its text to a speck were sent.

**Cause.** Labels were written without a look. LibreOffice saves such a frame outside the hidden span. Shrinking was not read.

**Fix.** A label is tested like other text. Such a frame or cell leaves a mark.

**Tests.** `extract.TestLabelsAndFramesCanBeHiddenToo`.

**Cost.** None is known.
