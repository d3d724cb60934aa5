# Bug 915: the site lost unsent text at a reload or a lock

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A tip or a reply that was being typed vanished without a warning at a reload, at Back, at either kind of lock, and when a second tab turned the site off.

**Cause.** The text was only in its field.

**Fix.** Each change goes into the vault, by `Vault.KeepDrafts`, and a tip's goes with its newsroom's fingerprint. The vault has one size and is written in every round anyway, so nothing outside it changes. A lock waits until the text is stored, and until then the browser asks before it leaves. A draft cannot take the room that is kept for answers. If it does not fit, the page says so.

**Tests.** `site.TestWhatIsBeingWrittenIsKeptInTheVault` and `messenger.TestAVaultKeepsDraftsAndNotInTheRoomForAnswers`.

**Cost.** A lock just after typing takes up to a round, with the text already off the screen. The passphrase now opens drafts too.
A crash loses the last round's typing. So does turning the site off from a second tab, which now warns of that. Waiting for the save there would have made a source's last write later than a reader's.

An independent tester, a model, then tried a second long tip beside a waiting conversation, and a lock in the middle of an input method's word, and neither lost text. A draft that did not fit showed [bug 923](bug-923-a-sent-draft-came-back.md).
