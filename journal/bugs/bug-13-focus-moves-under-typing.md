# Bug 13: the page moved the focus under a user who was typing

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** A journalist was typing a private name for a request when a colleague accepted it. The rest of the name, and the Enter, went to the source as a message.
And a late answer to *Make invitation*, *Join* or a tip switched to the new conversation while the user was writing to someone else.

**Cause.** The composer took the focus whenever it appeared, and a dialog acted on its answer even if the user had left it. The same code had more cases. A late answer to *Remove* or *Decline* closed whichever
conversation was open, the tip's dialog could open over the composer, and `deaddrop unlock` moved the rest of a passphrase that was being typed into a draft.

**Fix.** There are two rules. The page moves the focus only after an action of the user's own, and only if the user has typed and clicked nothing since (`idleFromNow` in `dom.js`).
A dialog's answer changes the conversation, or opens the next dialog, only if that dialog is still open. The two dialogs that only report a result (a changed passphrase, a journalist's address) still open.

A review found that a late answer showed a journalist's address even on a page that had been locked meanwhile. The page now discards it, so the owner must revoke that journalist and add them again
(`web.TestALateAnswerShowsNoAddressOnALockedPage`). A second review found the same with the dialog of the desk's card, which opened over a locked or wiped page (`web.TestALateAnswerShowsNoCardOnALockedPage`).

**Tests.** `web.TestAPrivateNameIsNeverSentToTheSource`, `TestALateAnswerDoesNotRedirectWhatIsBeingTyped`, `TestTheComposerTakesTheFocusOnlyFromAnIdleUser` and `TestALateAnswerLeavesTheComposerAlone`.

**Cost.** A user who types ahead of a slow answer has to click the composer. A dialog that must first ask the server does not open if the user types meanwhile.
