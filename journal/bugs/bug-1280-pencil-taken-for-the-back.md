# Bug 1280: pencil on the front was left out as the back of the sheet, and sent at once

**Fixed.**

**Found by** an independent tester, a model, before the fix of [bug 1202](bug-1202-ordinary-scans-refused.md) was released.

**How it showed.** A drawn scan had four lines of faint pencil on its front, and nothing on its back. `send --file` erased them all, printed a note, and queued the page in the same step. One such line was refused, but not if the back also showed. Only the browser's page showed the note before sending.

**Cause.** Over 100 faint letters count as the back of the sheet, and that fix had turned their refusal into a note. A count cannot tell the front from the back.

**Fix.** Every page that leaves out noticeable writing is refused until the source chooses a size. With over 100 letters the refusal offers the page and the large size, since no box could cover them. The file's name still says what a page lacks.

**Tests.** `TestPencilIsNotLeftOutUnaskedAsTheBackOfASheet` in `extract` failed before the fix. `TestAPageWithoutItsBackIsMarkedAndNotRefused` demanded the note. It is now `TestAPageWithoutItsBackIsMarked`, and the expected failure `TestBugASheetWhoseBackShowsIsNotRefused`.

**Cost.** A sheet whose back shows noticeably needs a choice of size again. Before bug 1202's fix that was 24 of 39 drawn sheets with show-through. They were not counted again.
