# Bug 1210: a reload showed another tab's draft, and a sent or deleted draft came back

**Fixed.**

**Found by** an independent tester, a model, in Chromium. [Bug 436](bug-436-sent-drafts-return.md) had admitted the deleted draft.

**How it showed.** With a draft in each of two tabs, locking, reloading the first and unlocking showed the second's text. A text that was cut, pasted and sent came back from a second tab that had only loaded it. So did a tip after *Only knock*, and a draft that was deleted.

**Cause.** Each loading of the page was a new tab to the server. Tabs held copies of a draft, and a guess decided which of them a send had made obsolete.

**Fix.** [A draft has one owner](../drafts-have-one-owner.md), which keeps its number through a reload. A seventeenth tab also no longer pushes out the oldest draft: the limit is 32, and a save beyond it is refused with a visible reason.

**Tests.** In Chromium, `web.TestAReloadWhileLockedShowsTheTabsOwnDraft`, `TestASentDraftThatWasCutAndPastedDoesNotComeBack` and `TestATipThatOnlyKnockMovedDoesNotComeBack` follow the tester's steps. `TestDraftsFollowTheModelInSeveralTabs` checks every real tab against a model after each of 33 shuffled actions. `TestDraftsFollowTheModelWhateverComesLate` does so at the server with generated histories and late requests.

Five tests demanded that a second tab shows the first one's draft, or used revisions, and are removed: `TestASentDraftLeavesASecondTab`, `TestADraftThatAnotherTabFinishedAndSentDoesNotComeBack`, `TestADraftThatAnotherTabCorrectedAndSentDoesNotComeBack`, `TestTheFirstWordsOfASentDraftDoNotComeBack` and `TestAClosedTabsDraftIsTheNextToBeLoaded`. `TestASendKeepsWhatWasTypedInAnotherTab` and `TestASendKeepsADraftThatHasBranchedOff` lose the step that demanded it. `TestThePageOpensNoConversationByItself` now types its draft in the tab, where it had posted one from outside.

**Cost.** A second tab does not show the draft of a tab that is still open. The page's own `GET api/drafts` returns plain texts again.

**Verdict.** An independent tester, a model, tried the real programs in Chromium with closed, crashed, duplicated and locked tabs, Back, reloads during a send, two browsers and two journalists, and reloads and closed tabs in Firefox. No sent text returned, and no draft reached the wrong conversation or journalist. The last 400 ms of typing are lost if another tab locks the page then and this one is reloaded while locked, and Chromium [shows the tab's number to the next site](../drafts-have-one-owner.md). The removed tests demanded the sharing that was ended on purpose, and no changed test is weaker.
