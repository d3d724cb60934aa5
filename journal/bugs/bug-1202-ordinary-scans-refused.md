# Bug 1202: ordinary scans were refused as faint writing, and the advice could be false

**Open in part.**

**Found by** an independent tester, a model, before the fix of [bug 940](bug-940-print-under-correction-tape.md) was released.

**How it showed.** Squared paper, yellow highlights and sheets whose back shows were refused. The refusal said that `page` leaves the faint writing out. With heavy show-through that page kept whole words of the back, and for one photograph there was no page.

**Cause.** A grid's crossings had the shape of letters, and a highlight's ripples were taken for yellow writing. The back of a sheet was treated like one name, although no box can cover it. Nothing checked what the erasing had left.

**Fix.** No threshold has changed. A mark that lies on an upright line is no letter, and only what is on the paper can cause a refusal. A page whose back was erased is named `page-without-faint-marks.png`. It was at first sent with only a note, and is refused again since [bug 1280](bug-1280-pencil-taken-for-the-back.md). If over 100 slightly darker letters would remain, no page is offered, and the picture is refused. No refusal promises that a page leaves all of the writing out, since it may keep the darker letters.

Of the tester's 111 ordinary pictures, 32 were refused, and 7 were with that note in place of a refusal. All seven have show-through: four scans with 20%, and three photographs with 10%, two of them as illegible.

**What failed.** Removing upright lines before finding marks broke up a stamp's letters. Removing only longer ones left squared paper refused. Sending show-through as a JPEG was not built, because the last release erased it from cleaner scans.

**Tests.** In `extract`: `TestSquaredPaperAndUnevenHighlightsAreNoFaintWriting`, `TestAPageWithoutItsBackIsMarked` and `TestNoPageIsOfferedThatKeepsHalfOfItsBack`.

**What is left.** A sheet whose back shows is refused until the source chooses a size (`TestBugASheetWhoseBackShowsIsNotRefused`). Squared paper keeps its lines, so it has about 130 KB, where the last release sent 28 KB. One of twelve drawn grids was still refused as a JPEG, whose ripples broke up a line that grazed the print. A back that is wholly plain to read is sent as it looks.

**Cost.** The mark in a page's name is lost if the source names the file.

**Verdict.** An independent tester, a model, compared eight drawn scans with the form before this fix, and found bug 1280. Faint names on squared paper, under tape and in a form's boxes were still erased or refused. No real scan was tried.
