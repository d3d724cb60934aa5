# Bug 262: an intact card file was called damaged if the words before it looked like its marker

**Found by** an independent test of the messenger.

**How it showed.** "This is our card for the deaddrop network:" before a card file made `init --card` refuse it. The same test found that the last command of the example in docs/scripts.md named the wrong message.

**Cause.** Only the first match of the marker was decoded, and matching ignores case and spaces.

**Fix.** Every match is tried. The example is corrected.

**Tests.** `messenger.TestACardFileBringsItsNetwork` has the case.

**Cost.** None.
