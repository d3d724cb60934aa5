# Bug 27: a sent message came back as a draft

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** A user locked or closed the page within about 0.4 s of sending. The message, or the tip, was in its field again afterwards, ready to be sent twice. The draft also outlived a disappearing message.

**Cause.** Only the page's next save cleared the draft that the server keeps.

**Fix.** The page says that the text which it sends is the user's draft, and the server drops that draft in the same request. The page also saves and sends in turn, so that an earlier save cannot arrive after the send.
Comparing the two texts at the server would miss a draft that was corrected just before it was sent. A message from a command leaves the page's draft alone.

**Tests.** `web.TestASentMessageDoesNotComeBackAsADraft` and `TestSendingDropsTheDraftWithoutThePage`, which covers tips.

**Cost.** A send may wait for one save of a draft.

**A second tab.** A tab read the server's drafts only when it loaded, so it went on showing one that another tab had sent. The state now counts a user's sent drafts for each conversation, tips included.
When that count changes, a tab drops its draft if it had only loaded it and that draft was sent in some form ([bug 81](bug-81-send-destroys-another-draft.md)), or if that very text was sent. It recognises the text by a revision number, because a digest would outlast a disappearing message.
Anything else was typed in that tab, so it stays, and is saved again. A tab no longer saves a draft that it has only loaded, which could have brought a sent one back.
The tests are `web.TestASentDraftLeavesASecondTab` and `TestASendKeepsWhatWasTypedInAnotherTab`. A journalist's other tab follows within about 3 s, with its next state.
