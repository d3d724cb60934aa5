# Bug 879: gateways that an edition added made readers skip boards

**Fixed.** No release had it.

**Found by** an independent tester, a model, on real processes.

**How it showed.** Six gateways were added to two. New readers were then told that 5 of 23 boards had expired, although both old gateways had them.

**Cause.** A reader asked the board's homes in the current edition, and any others up to four. Since [bug 870](bug-870-a-weekend-loses-tips.md) most boards are older than the workers' copies, so new gateways never get them.

**Fix.** A reader also needs the word of the homes in the round's own edition, if they still serve.

**Test.** `fetch.TestGatewaysThatAnEditionAddsHideNoBoard`.

**Cost.** For a week after such an edition, a board that is really gone can need the word of two more gateways.
