# Bug 956: A restricted source that reconnected twice was shown to every journalist

**Open in part.** It still happens if the first reconnection was posted, and the desk has lost it or has yet to read it. A desk loses it if it is off for longer than boards are kept, or is later restored from an older backup. Only a test in simulated time has shown that, for boards that were skipped.

**Found by** an independent tester, a model.

**How it showed.** A restricted source reconnected, and reconnected again from the new contact before that had been posted. With one line, the second parked the first. The desk showed the second to everybody.

**Cause.** A claim names only one conversation, and the desk had never heard of that one.

**Fix.** A source cannot reconnect from a reconnection until it has posted that one's tip, just as it can send nothing else there.

Naming the first conversation instead would lose any restriction that the desk has set on the second. The rest needs a claim that names both, which changes the protocol.

**Tests.** `messenger.TestAnUnpostedReconnectionCannotBeContinued` fails without the fix. Expected to fail: `TestBugARestrictionOutlastsAReconnectionThatTheDeskHasLost`.

**Cost.** Such a source must finish its reconnection, or remove it and start again from the earlier conversation.
