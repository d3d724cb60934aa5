# Bug 81: a send in one tab destroyed another tab's draft

**Found by** the tester who tried to break the second fix of [bug 27](bug-27-sent-message-as-draft.md), which caused it.

**How it showed.** A user wrote a long text in one tab, and reloaded it. In a second tab they sent "ok". The first tab emptied its field, and the text was then nowhere.

**Cause.** A tab dropped any draft that it had only loaded as soon as anything was sent. But the server keeps one draft for each conversation, and typing in the second tab had replaced it.

**Fix.** A page gives a draft a random number, its origin, when the user begins it. Edits keep that number, in every tab. A tab now drops a loaded draft only if one of the same origin was sent. Otherwise it keeps the draft, and saves it again.
The number says nothing about the text, and never leaves the user's own page and server.

**Test.** `web.TestASendKeepsAnotherDraftThatATabHasLoaded`.

**Cost.** The page's own `GET api/drafts` returns an object for each draft. In doubt a tab keeps its text, so a sent one can stay in another tab's field: for instance, if it was typed there, and the sending tab changed it and changed it back.

**The tester of this fix found** that two tabs which went on from one beginning shared its origin, so a send in one still took the other's longer draft. A tab now chooses a new origin when it loads a draft, and a send names the revision that its tab had loaded.
A loaded draft goes only if the sending tab wrote it, or had loaded that very revision (`web.TestASendKeepsADraftThatHasBranchedOff`).
