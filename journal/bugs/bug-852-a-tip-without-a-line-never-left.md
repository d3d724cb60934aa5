# Bug 852: a tip without a line never left, and was shown as sending

**Fixed.**

**Found by** three independent testers, all models.

**How it showed.** A source with one line sent a tip while that line was busy, or parked the tip. The commands called it *sending*, and it never left, even once the line was free. `reconnect` and `confirm` stranded a tip likewise. A reply that could not be posted for lack of a line stayed *Queued*, with no button and no reason.

**Cause.** Nothing gave a contact a line later. And the messenger, the commands, the page and the site each guessed from a few flags whether something was moving.

**Fix.** A knock or a tip that finds no line borrows the first that is free, and visits no mailbox. One that its user has parked does not. [One function](../what-moves-next.md) decides what moves each thing next, and gives `next` in every contact and message. A tip is *sending* only if that needs nothing of the user, and otherwise *waiting*, with a problem that names the action. A tip that an earlier release has stranded asks for another knock, since nobody knows whether its user still wants it sent.

**Tests.** `messenger.TestWhatIsShownAsNextMovesEachMessage` follows generated histories. `TestATipTakesTheFirstFreeLineAndVisitsNoMailbox`, `TestATipThatNeedsTheUserSaysSo`, `TestAReconnectionAndAConfirmedTipWaitForALine` and `web.TestBrowserSaysWhatMovesATipOrAReplyNext` have the cases.

**Cost.** Handing over a line takes two writes that an idle messenger does not make. They start while traffic is held back, at a time that only the user and the public outcomes of rounds decide. A tip that waited begins just after the post ahead of it, which two desks could notice if they compared notes. A tip whose knock has used up its tries is now `waiting` in JSON, where it was `sending`.

An independent tester, a model, then tried a store of the previous release with a stranded tip, and 110 generated histories. Those held, but the tester found bugs [856](bug-856-a-parked-repeat-of-a-tip-still-left.md) and [857](bug-857-a-borrowed-knock-never-heard-its-answer.md).
