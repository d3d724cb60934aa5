# Bug 395: A reconnection that the desk had confirmed was called failed

**Found by** An independent test of the clients. It came from the fix of bug 388.

**How it showed.** A source was restored from a backup that was made while its reconnecting tip went out. Its first row confirmed the tip. It then read no more rows, and refused to send. Another source parked a repeated knock, and could never post.

**Cause.** The source counted only the pieces that its own copy had posted. A post was refused whenever a parked reconnection had a knock left, even if its tip was whole.

**Fix.** A tip that a row has confirmed counts as whole, and a failed reconnection goes on reading rows. A post is refused only while the tip is not whole.

**Tests.** `messenger.TestARestoredReconnectionGoesOnOnceItsDeskConfirmsTheTip` and `TestAReconnectionWhoseRepeatedKnockWasParkedCanPost`. `TestAReconnectionThatItsUserCutsShortSendsNothingElse` expected the false advice to reconnect after parking, and now expects the advice to resume.

**Cost.** A failed reconnection takes its turn at the reads until it is removed.
