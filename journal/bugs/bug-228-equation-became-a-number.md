# Bug 228: an equation became another number

**Found by** an independent test of converted files.

**How it showed.** A quarter was sent as 14, and the root of 9 as 9.

**Cause.** The readers entered elements that they did not know, and copied the text in them.

**Fix.** An equation with any structure leaves a mark. So does every unknown element that holds text, which is no longer entered.

**Tests.** `extract.TestWhatIsNotReadLeavesAMark`.

**Cost.** An equation has to be typed on one line, or sent as a picture.
