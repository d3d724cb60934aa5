# Bug 388: A restricted source whose reconnecting tip failed was shown to every journalist

**Open in part.** A desk that has not read the whole tip when it meets the source, because it is behind with the boards or has missed some, still applies no restriction.

**Found by** An independent test of the clients. It is a remainder of bug 327.

**How it showed.** An outage made the tip fail. The request was accepted without a restriction, and another journalist read what the source wrote. A colleague could also restrict the request to himself while its tip arrived.

**Cause.** Only the whole tip named the earlier conversation.

**Fix.** A reconnection whose tip has failed or been cancelled, with too few pieces posted, sends nothing else, and its user is told to reconnect again. A restriction that was set while the tip arrived keeps only readers of the earlier conversation, and gets those if none is left.

**Tests.** `messenger.TestAReconnectionWhoseTipFailsSendsNothingElse` and `TestAColleagueCannotTakeARestrictedSourceThatReconnects`. Expected to fail: `TestBugARestrictionFollowsFromTheKnockOn`.

**Cost.** After such an outage, the source spends another tip's knocks.

**An attempt that was undone.** The knock itself can carry the claim, if its 16 random bytes are derived from its public key and the earlier conversation's ID. That closed every case. But an independent review showed that both stores keep those two values, so whoever seizes one could compute the erased tip key, and find the rounds in which the source was online.
