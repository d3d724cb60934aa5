# Bug 281: a `reconnect` that was refused parked the conversation

**Found by** an independent test of the clients.

**How it showed.** After "this card has expired", a working conversation had no line, and the command did not say so.

**Cause.** The old conversation gave up its line before the card's dates were checked.

**Fix.** The card is checked first, and the line is given back after any later failure.

**Tests.** `messenger.TestARefusedReconnectLeavesTheLine` fails without the fix.

**Cost.** None.
