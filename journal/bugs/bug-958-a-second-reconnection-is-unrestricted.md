# Bug 958: A restriction on a reconnection did not cover the next one from the same conversation

**Fixed.** Only the desk must be upgraded.

**Found by** an independent tester, a model.

**How it showed.** A source whose conversation everybody may read reconnected, and the new request was restricted. The source reconnected once more from the first conversation, and every journalist saw that request.

**Cause.** Readers passed only from a conversation to those that claim to continue it.

**Fix.** The desk stores each conversation's *family*, which is the first conversation that it descends from, and keeps that for a removed source that was restricted. A reconnection takes the readers of the one that it continues, as before. It then loses whoever may not read another conversation of the family, apart from those that it descends from, and from requests that merely follow their predecessor. If nobody is left, only the owner sees it.

Counting the ancestors too is simpler, but a source that had been passed from one journalist to another would then reach neither. Whoever has an old copy of a store can make a request in the family. If that is restricted, it hides the true source's next request from some journalists, and never shows it to more.

**Tests.** `messenger.TestARestrictedReconnectionCoversTheNextOne`, which was an expected failure, and `TestARestrictionCoversItsFamilyAfterARemovalAndARestart`. The model in `TestJournalistsSeeAndRemoveWhatAModelAllows` demanded the old behaviour, and now has the new rule. It found that a request without a record took its readers anew at a restart, so a change of readers now saves the family's requests first.

**Cost.** The owner may have to choose a request's readers. A restriction that is set after a request has arrived does not pass sideways to it.

**Verdict.** An independent tester, a model, found by reading no way in which a claim changes another conversation's readers, and saw chains of reconnections keep theirs on real processes. The changed model is as strict as before. Two reconnections from one conversation were not tried on real processes.
