# Bug 956: A restricted source that reconnected twice was shown to every journalist

**Fixed.** Both the source and the desk must be upgraded. A source of an earlier release still names only one conversation.

**Found by** an independent tester, a model.

**How it showed.** A restricted source reconnected, and reconnected again from the new contact before that had been posted. With one line, the second parked the first. The desk showed the second to everybody. The same happened if the desk had lost the first reconnection, because it was off for too long or was restored.

**Cause.** A claim named only one conversation, and the desk had never heard of that one.

**Fix.** A source cannot reconnect from a reconnection until it has posted that one's tip. A claim now also names the source's first conversation, after the bytes that earlier releases read. The desk groups conversations by that ID, and applies the rule of [bug 958](bug-958-a-second-reconnection-is-unrestricted.md). If it lacks the conversation that is continued, every restriction in the group counts.

Naming only the first conversation would lose a restriction that was set on the second. Naming every ancestor has no bound, and the line's piece holds four IDs.

**Tests.** `messenger.TestAnUnpostedReconnectionCannotBeContinued`, `TestARestrictionOutlastsAReconnectionThatTheDeskHasLost`, which was an expected failure, and `convo.TestEveryLaterReconnectionAlsoNamesTheFirstConversation`.

**Cost.** A source must finish its reconnection before the next. A later claim takes 16 more bytes of a post or an addition. Whoever seizes either store can link the first conversation with the latest, even if those in between were removed.

**Verdict.** An independent tester, a model, read the change, and had a restricted source reconnect twice on real processes, with both sides upgraded and with either of the fourth release. Each request kept its readers, and a stranger's request stayed open. A desk that has lost the first reconnection was not tried on real processes.
