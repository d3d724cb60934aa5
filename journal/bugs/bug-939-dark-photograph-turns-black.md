# Bug 939: a dark photograph in a scanned page was sent as a black rectangle

**Fixed.**

**Found by** an independent tester, a model, before the change that caused it was released.

**How it showed.** A figure in grey 68 on a ground of 22 vanished. The last release sent that page as a JPEG.

**Cause.** Any dark area without strong edges was taken for a marker, and what was erased in it was not counted.

**Fix.** A dark area is a photograph if 0.5% of the picture is in it and uneven, and as much is lighter than black. Thin strokes do not count, because they may be print. Such a page goes as a JPEG, and nothing in it is blackened.

**Tests.** `extract.TestADarkPhotographOrChartInAPageKeepsWhatItShows`.

**Cost.** A large, streaky black-out can count as a photograph, and a photograph that is darker than 20% throughout still becomes black. The last release did both.
