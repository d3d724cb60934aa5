# Bug 299: lines that a fixed height cut off were sent

**Found by** a second independent test of converted files.

**How it showed.** The second line of a row or a frame that was one line high was sent.

**Cause.** Line breaks were not counted, an ODT cell had no width, and RTF did not clip.

**Fix.** All three formats count breaks and wrapped lines, and mark a box that overflows.

**Tests.** `extract.TestLinesThatAFixedHeightCutsOffAreLeftOut`.

**Cost.** The visible part is marked too. Wrapping is judged by an average letter's width, so a last word that only just overflows is still sent, as part of [bug 219](bug-219-text-under-a-shape.md).
