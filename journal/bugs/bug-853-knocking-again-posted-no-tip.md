# Bug 853: knocking again posted none of the tip

**Fixed.**

**Found by** two independent testers, both models.

**How it showed.** The site said that *Knock again* posts the tip once more. The desk got an empty request, and the source was told that the tip was posted. A tip that had failed was shown as *Queued*, with advice about lines, which the site lacks.

**Cause.** A tip's key and pieces are erased once it is posted or has failed, so a later knock had only the request's note.

**Fix.** The site, the page and `knock --again` repeat the note, and then send the text as an addition under the tip's own record ID. The desk takes that for the tip, and shows it only if it lacks it. No format has changed. A failed tip is labelled *not posted in full*, and its advice is to knock again. `Messenger.KnockAgain` still sends one knock, because its callers have agreed to no more. `KnockAgainWithTip` sends the text.

We rejected two other ways. Keeping the tip's key would let a thief find its boxes on the boards, and would not help at a desk that has given the tip up. Writing the tip anew would lose an answer that is already on its way.

**Tests.** `messenger.TestKnockingAgainPostsTheTipWhichIsShownOnce`, `web.TestBrowserSaysWhatMovesATipOrAReplyNext` and `site.TestAFailedOrDeclinedTipIsSentAgain`.

**Cost.** Knocking again takes the tip's knocks and one or two more, and two proofs of work. A brief tip within nine bytes of its limit is repeated as an ordinary one. An ordinary tip within eight bytes of its limit cannot be repeated, nor can one that the budget no longer covers. The messenger then only knocks, and promises no more, and the site refuses. A desk that is not upgraded may show a repeated tip twice.

An independent tester, a model, then tried a repeat after a decline, and one with a crash of the source while the desk was off. Each tip was shown once. A repeat that was parked still left, which is [bug 856](bug-856-a-parked-repeat-of-a-tip-still-left.md).
