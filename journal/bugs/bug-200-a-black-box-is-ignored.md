# Bug 200: a black box that was drawn while a preview was prepared was ignored

**Found by** an independent test of the web page in Chromium.

**How it showed.** A user dragged over two names in a large photograph, one right after the other. Only the first was blacked out, there was no error, and Send was enabled.

**Cause.** The page took the picture away while it prepared the next preview, and so had nothing against which to measure the second drag.

**Fix.** A drag is measured against the frame of the picture as it was shown, and is kept whenever it ends.

**Tests.** `web.TestABoxThatIsDrawnWhileAPreviewIsPreparedIsBlackedOut` fails without the fix.

**Cost.** None.
