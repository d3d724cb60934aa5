# Bug 930: a highlighted or shaded line of a scan was sent as a black bar

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A line with a pink highlight or on a grey band looked like a redaction. Two pages that said different things there were sent as the same bytes.

**Cause.** Everything under 72% of the paper's brightness became black. Only the number of shaded pixels was checked, and a band that is full of print has few.

**Fix.** Each connected mark is compared with its black-and-white form, and keeps its colours if that form gets a stroke wrong. [The design](../scans-checked-mark-by-mark.md) has the figures.

**Tests.** `extract.TestPagesThatDifferVisiblyAreSentAsDifferentPictures`. `extract.TestFaintPrintUnderAMarkerAndTrackingDotsAreNotSent` shows that the colours bring out nothing else.

**Cost.** A page with such a mark is a sixth larger or more. Print that has a contrast of 40 levels under a light marker now arrives as it looks.

An independent tester, a model, then tried print on 17 bands of colour, and under 20 markers. Highlights arrived legible, but so did names under dark colours ([bug 937](bug-937-print-under-a-coloured-marker.md)), and a dark photograph was lost ([bug 939](bug-939-dark-photograph-turns-black.md)).
