# Bug 938: a printer's tracking dots arrived from a JPEG or a cropped scan

**Open in part.**

**Found by** an independent tester, a model, before the change that caused it was released.

**How it showed.** Yellow dots of 0.15 to 0.35 mm changed the page that was sent in 9 of 12 drawn scans. In the last release they changed none of the 11 that it sent as a page.

**Cause.** Since [bug 931](bug-931-stamp-vanishes.md), pale marks are kept, and dots are removed beforehand. That used a ring of one size, which lay within a large dot or met the next one. It restored only the blue channel, and a JPEG also darkens the other two.

**Fix.** Rings of every size up to half a letter are tried, and on an even ground the dot is painted over. A dot near a yellow stroke is put back: without that, small gold print lost a minus sign.

**Tests.** `extract.TestTrackingDotsOfAnySizeInAJPEGAreNotSent`.

**What is left.** A JPEG of 150 dpi smears neighbouring dots into strokes. Of about 1,000 dots, 37 pixels arrived if they had 0.2 mm, and 2,206 if they had 0.35 mm. No pixel did in 12 scans of 200 to 600 dpi. Dots that are beside a yellow mark stay too. No real printer's page was tried.

**Cost.** A picture of 60 million pixels takes up to 12 s, where it took 10 s, and 4 s in the last release.
