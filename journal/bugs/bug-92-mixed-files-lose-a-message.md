# Bug 92: a store whose files came from two copies dropped a queued message

**Found by** a tester of the clients, on the real programs.


**How it showed.** A folder was restored from a copy, and a message was queued. Then `pages.1` was put back from the original, which had run on for five rounds. The store opened, overwrote the message, and said that nothing was lost.

**Cause.** The store refused a mixture only if each file had some page with a higher version than the other's. Both copies count on from the same version, so the shorter history looked like an ancestor of the longer.

**Fix.** Each opening that writes anything puts a version vector into the size record: the last version that this copy got from each earlier opening (`store/ancestry.go`). A page that the newest vector should cover, and does not, belongs to another copy.
The store then refuses to open, and changes nothing.

**Tests.** `store.TestAMirrorFromACopyWithAShorterHistoryIsRefused`, and `TestAnOldMirrorIsNoFork` against false alarms.

**Cost.** One more write when the lines start, or else when a changed store is closed. Whoever has the passphrase learns how often the store was opened and changed, up to 248 times, and how many writes each opening made.
The format's version stays, because an older program reads only the start of that record, and a store without a vector opens as before.

**What failed.** Writing the vector in `Open`. Merely looking at a store then changed its files, and made a copy count as used.
Writing it before an opening's first write. Whether the lines then made an extra write depended on what the user had done before they started, which `TestAFreeLineSyncsAsOftenAsATakenOne` caught.

**A remainder, fixed later.** The vector holds 248 openings. If one copy had been opened more often than that since the two parted, the other's file passed for an old one, and was overwritten.
Nothing of bounded size can remember every opening, and a list without a bound would be a permanent log of the store's use. So the store now refuses such a file with an error of its own, and changes nothing
(`store.TestAMirrorFromALongForgottenCopyIsRefused`, and `TestARecentMirrorWithAnAncientPageIsNoFork` against false alarms).
The cost is that a file which is merely that old is refused too, until the user moves it out of the folder. `TestAnOldMirrorIsNoFork` demanded that it be accepted. It now demands the refusal, and then that nothing is lost.

**The tester of this fix found** a false alarm. A file from before a store's first vector was refused, because that vector knew only the openings that had left a page. A first vector now says nothing about earlier versions (`store.TestAMirrorFromBeforeTheFirstAncestryIsNoFork`).
