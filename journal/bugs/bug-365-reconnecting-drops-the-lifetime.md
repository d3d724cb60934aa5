# Bug 365: After reconnecting, messages no longer disappeared

**Found by** An independent reading of the messenger.

**How it showed.** A source had set messages to disappear, and was advised to reconnect. In the new conversation, which has the same name, both sides kept every message.

**Cause.** A new conversation had no setting.

**Fix.** Each side copies the lifetime from its own old conversation. The copy keeps its date, so the later choice wins, as always.

**Tests.** `messenger.TestMessagesStillDisappearAfterReconnecting`.

**Cost.** Whoever falsely claims to continue a conversation learns its lifetime, if the desk accepts.

**An independent test of the fix** found that a desk which had lost the old conversation had no setting, while the source showed one. The source is now told until the desk confirms it. The first fix also dropped the date, so that a restored desk brought back a lifetime that had been turned off (`messenger.TestReconnectingBringsBackNoLifetimeThatWasTurnedOff`).
