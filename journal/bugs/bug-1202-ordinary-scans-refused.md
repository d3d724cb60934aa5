# Bug 1202: ordinary scans were refused as faint writing, and the advice could be false

**Open in part.**

**Found by** an independent tester, a model, before the fix of [bug 940](bug-940-print-under-correction-tape.md) was released.

**How it showed.** Squared paper, yellow highlights and sheets whose back shows were refused. The refusal said that `page` leaves the faint writing out. With heavy show-through that page kept whole words of the back, and for one photograph there was no page.

**Cause.** A grid's crossings had the shape of letters, and a highlight's ripples were taken for yellow writing. The back of a sheet was treated like one name, although no box can cover it. Nothing checked what the erasing had left.

**Fix.** No threshold has changed. A mark that lies on an upright line is no letter, and only what is on the paper can cause a refusal. A page whose back was erased is sent as `page-without-faint-marks.png`, with a note to the source. If over 100 slightly darker letters would remain, no page is offered, and the picture is refused. The refusal advises only a black box or the large size, since a page may keep the darker letters.

Of the tester's 111 ordinary pictures, 32 were refused, and 7 are. All seven have show-through: four scans with 20%, and three photographs with 10%, two of them as illegible.

**What failed.** Removing upright lines before finding marks broke up a stamp's letters. Removing only longer ones left squared paper refused. Sending show-through as a JPEG was not built, because the last release erased it from cleaner scans.

**Tests.** In `extract`: `TestSquaredPaperAndUnevenHighlightsAreNoFaintWriting`, `TestAPageWithoutItsBackIsMarkedAndNotRefused` and `TestNoPageIsOfferedThatKeepsHalfOfItsBack`.

**What is left.** Squared paper keeps its lines, so it has about 130 KB, where the last release sent 28 KB. One of twelve drawn grids was still refused as a JPEG, whose ripples broke up a line that grazed the print. A back that is wholly plain to read is sent as it looks.

**Cost.** Faint pencil on a sheet whose back shows is left out with that mark, and without a refusal. The mark is lost if the source names the file.
