# Bug 937: a name under a navy, red or grey marker was legible in a scan

**Fixed.** Lighter covers are [bug 940](bug-940-print-under-correction-tape.md).

**Found by** an independent tester, a model, before the change that caused it was released.

**How it showed.** Black print under a marker in RGB 30, 40, 130 or 160, 25, 30 could be read in the page that was sent. Under a grey of 95 it could be read in part. The last release sent black bars.

**Cause.** The fix of [bug 930](bug-930-highlight-turns-black.md) told a marker from a highlight by the contrast in the widest channel. A dark colour has much of that, although the eye sees little.

**Fix.** The ground decides. Thin dark strokes are closed, and an area that is then less than half as light as the paper gets one colour. Light print on it stays.

**Tests.** `extract.TestPrintUnderADarkMarkerOfAnyColourIsNotSent`.

**Cost.** Black print on a table's dark row is erased too, as in the last release, and the preview shows that. A JPEG still keeps what is under any but a nearly black marker.
Up to 73 pixels of the marker's rim still vary with the name, through the ringing of a JPEG original. No letter shows in them.
