# Bug 950: A restricted source that came back after a removal was shown to every journalist

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A journalist restricted a request to herself and declined it. The source knocked again, and a colleague read the tip. The same happened after an accepted conversation was removed, and when the source reconnected from a removed one.

**Cause.** The readers were stored only in the conversation's record, and were erased with it.

**Fix.** The write that commits a removal also keeps a restricted source's readers, under a keyed hash of its conversation's ID. A new request takes them from there, and so does a claim to continue that conversation, by whichever way it arrives. A claim is also followed through requests that still wait in the desk's log. `messenger/heirs.go` has the rules, and [the design page](../who-has-a-source.md) the options.

**Tests.** `messenger.TestARestrictionOutlastsItsConversation`, `messenger.TestJournalistsSeeAndRemoveWhatAModelAllows` and `web.TestBrowserADeclinedTipComesBackRestricted`. No test covers a claim on a request that still waits in the log.

**Cost.** About 50 bytes stay for each restricted source that was removed, for the latest 10,000. Whoever has both the desk's store and the source's can confirm from them that the two once talked. Sources that were removed before this fix are not remembered.

An independent tester, a model, then tried reconnections on the real programs. The restriction held through a removal, a kill and a restore, through a restart after an early acceptance, and through an upgrade from 358ee502. Three longer histories broke it: bugs [956](bug-956-a-reconnection-skips-a-link.md), [957](bug-957-a-declined-reconnection-stops-following.md) and [958](bug-958-a-second-reconnection-is-unrestricted.md).
