# Bug 27: a sent message came back as a draft

**How it showed.** A user locked or closed the page within about 0.4 s of sending. The message, or the tip, was in its field again afterwards, ready to be sent twice. The draft also outlived a disappearing message.

**Cause.** Only the page's next save cleared the draft that the server keeps.

**Fix.** The page says that the text which it sends is the user's draft, and the server drops that draft in the same request. The page also saves and sends in turn, so that an earlier save cannot arrive after the send.
Comparing the two texts at the server would miss a draft that was corrected just before it was sent. A message from a command leaves the page's draft alone.

**Tests.** `web.TestASentMessageDoesNotComeBackAsADraft` and `TestSendingDropsTheDraftWithoutThePage`, which covers tips.

**Cost.** A send may wait for one save of a draft.

**What remains.** A tab reads the server's drafts only when it loads or is unlocked. So a second tab that has loaded a draft goes on showing it after the first has sent it, until it is reloaded.
`web.TestBugASentDraftLeavesASecondTab` shows it, as an expected failure.
