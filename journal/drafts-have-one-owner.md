# A draft has one owner

**The problem.** Tabs of the messenger's page shared drafts, and the server had to work out which copies a send made obsolete. Five designs tried that, and a tester broke each ([27](bugs/bug-27-sent-message-as-draft.md), [81](bugs/bug-81-send-destroys-another-draft.md), [201](bugs/bug-201-tabs-share-one-draft.md), [436](bugs/bug-436-sent-drafts-return.md), [1210](bugs/bug-1210-tabs-swap-and-revive-drafts.md)). Whether one text is a version of another is a guess, and either wrong guess is a bug.

**The decision.** There are no copies. A draft belongs to one tab, and a second tab starts empty. When a page loads, it takes over a draft whose tab has gone, wherever it has none of its own. Origins, revisions, the list of sent drafts and the comparison of texts are deleted.

That needs three facts. The rejected ways were only reasoned about.

| fact | how it is known | rejected |
|---|---|---|
| Which tab is this, after a reload? | A random number in `window.name`. A duplicated tab finds that number's lock taken, and chooses another. | `sessionStorage` is storage, and is duplicated too. The closing request can be lost, or come late. |
| Which tabs have gone? | Each page holds a Web Lock, which the browser releases even in a crash. A tab in another browser is open while it has a request for the state under way. | A timeout robs a tab that is frozen or locked, and withholds a crashed tab's draft. A second open request for each tab would use up the browser's six connections. |
| Which of a tab's requests is the latest? | Each edit has a number, and each loading of the page starts above all earlier ones. | The clock can go back. |

**A wrong guess is harmless.** A tab in another browser looks gone while it is locked, or between two requests. Its draft then moves, and the tab empties its field when it next hears from the server. If its user has typed meanwhile, both texts stay.

An open tab does not take over a draft when another closes, because its user could be typing into that field at that moment. It takes a reload, or a new tab.

**What it costs.** A draft cannot be continued in a second tab while the first is open. Loading the page takes two more small requests. A browser may save the tab's number with its session, and may note that the page's origin has used a lock; neither says anything of a draft, and we did not inspect a profile for them. Chromium keeps `window.name` when the tab goes to another site, which can then read the number and guess where its visitor has been. Firefox clears it. In a browser without Web Locks each reload is a new tab, which gets the newest draft that was left.

If a tab closes while a send is under way, and another page takes over the draft before the send ends, the server drops that draft only if it is exactly the text that was sent.
