# Bug 938: a printer's tracking dots arrived from a JPEG or a cropped scan

**Fixed.**

**Found by** an independent tester, a model, before the change that caused it was released.

**How it showed.** Yellow dots of 0.15 to 0.35 mm changed the page that was sent in 9 of 12 drawn scans. In the last release they changed none of the 11 that it sent as a page.

**Cause.** Since [bug 931](bug-931-stamp-vanishes.md), pale marks are kept, and dots are removed beforehand. That removed only what it recognised as a dot, by a ring of clean ground around it. A first fix tried rings of every size. But a JPEG of 150 dpi smears the colour of neighbouring dots together, so they have no such ring, and 2,206 pixels of about 1,000 dots still arrived.

**Fix.** The burden of proof is reversed. All thin yellow is removed, unless it is in or beside a stroke that is long or dark. Strokes are traced by lightness, which a JPEG does not smear. If what was removed may have been pale yellow writing, the picture is refused with advice. [The design](../faint-detail-in-scans.md) has the figures.

**Tests.** `extract.TestTrackingDotsInACoarseJPEGAreNotSent` and `extract.TestTrackingDotsOfAnySizeInAJPEGAreNotSent`.

**What is left.** Dots within a letter's width of a yellow stroke stay. Of 96 generated JPEGs, 8 with large dots on cream paper were refused. If the source then chooses the page, 4 of those keep 233 to 986 pixels of the dots. A picture that goes as a JPEG keeps its dots, as in the last release. No real printer's page was tried.

**Cost.** Small print in a very pale yellow, such as RGB 240, 235, 170, is erased without a refusal.
