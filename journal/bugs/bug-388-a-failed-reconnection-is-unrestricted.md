# Bug 388: A restricted source whose reconnecting tip failed was shown to every journalist

**Open in part.** If the tip never becomes whole, every journalist sees the request, without any text, once the desk has given the tip up after two days.

**Found by** An independent test of the clients. It is a remainder of bug 327.

**How it showed.** An outage made the tip fail. The request was accepted without a restriction, and another journalist read what the source wrote. A colleague could also restrict the request to himself while its tip arrived.

**Cause.** Only the whole tip named the earlier conversation.

**Fix.** A reconnection whose tip has failed or been cancelled, with too few pieces posted, sends nothing else, and its user is told to reconnect again. A restriction that was set while the tip arrived keeps only readers of the earlier conversation, and gets those if none is left.

**A second fix.** A desk that was behind with the boards, or had missed some, still met the source without the claim, and showed its texts to all. The source now repeats the claim wherever a text can arrive: in a piece of the line that precedes all records, in posts until its tip is delivered, and in additions. The desk applies the restriction in the same change that stores the text.

**A third fix.** A request whose tip is still arriving could be any source's. It is now shown only to the owner, to its assignee, and to journalists who may read every source, removed ones included. The others see a new tip once it is whole, and can tell from that that something is restricted. We did not extend this to tips that the desk has given up, because an unrelated source whose tip was cut short would then wait for the owner alone, and losing a tip is worse than showing an empty request.

**Tests.** `messenger.TestARestrictionFollowsFromTheKnockOn`, `messenger.TestARestrictionFollowsASourceWhoseTipTheDeskHasMissed`, `TestAReconnectionWhoseTipFailsSendsNothingElse` and `TestAColleagueCannotTakeARestrictedSourceThatReconnects`. Expected to fail: `TestBugAnAbandonedReconnectionStaysHidden`.

**Cost.** After such an outage, the source spends another tip's knocks. The claim takes one round of the line whenever the setting is sent, and 16 bytes of a post or an addition. The source's record keeps the earlier conversation's ID.

**An attempt that was undone.** The knock itself can carry the claim, if its 16 random bytes are derived from its public key and the earlier conversation's ID. That closed every case. But an independent review showed that both stores keep those two values, so whoever seizes one could compute the erased tip key, and find the rounds in which the source was online.

The source could instead search for a knock whose hash begins like that of the earlier ID, which gives a thief no shortcut. By calculation, 24 bits take a source tens of seconds, and with 20 a desk with 1,000 restricted sources would hide one new tip in 1,000 from the wrong journalists. We did not build it, since it would hide only an empty request.
