# Bug 910: a double click sent an unfinished tip to another newsroom

**Fixed.**

**Found by** an independent tester, a model, in Chromium.

**How it showed.** A source began a tip for one newsroom, closed the dialog, chose another newsroom, and double-clicked *Continue*. The second click landed on *Send the tip*, and the unfinished text went to the second newsroom.

**Cause.** There were two. All newsrooms shared one draft. And a button worked from the moment at which it appeared, although nobody can have seen it by then. The page guarded only against lists that move.

**Fix.** A tip's draft is kept under the desk's fingerprint, and a send keeps the recipient for which its dialog was opened.
`press.js`, which the messenger's page and the readers' site both load, drops a click in three cases: it is the second of a double click or tap; a dialog opened or closed less than half a second before it began; or its target appeared, or as a button got other words, in that time. It also drops the repeats of a held Enter. It watches the attributes `open` and `hidden`, so no dialog has to ask for it.

**Tests.** `web.TestEachNewsroomHasItsOwnDraftOfATip`, `TestAClickDoesNothingInADialogThatHasJustOpened`, `TestNoDialogTakesOrPassesOnAClickThatWasNotMeantForIt`, which tries every dialog, and `TestAHeldKeyDoesNotGoOnIntoTheNextDialog`.

**Cost.** Two clicks on one spot within half a second count as one, and a held Enter makes one new line. The page's own endpoint `drafts/tip` is now `drafts/tip/DESK`. Two separate presses of a key are not guarded, but a dialog that only asks starts on *Close*.

An independent tester, a model, then tried hurried clicks and taps in Chromium, and found [bug 920](bug-920-a-tap-on-a-blank-page.md) and [bug 922](bug-922-the-padlock-ignored-clicks.md). No screen reader was tried.
