# Bug 133: a desk silently dropped a knock that it had sent to itself

**Found by** a tester of the clients, on the real programs.

**How it showed.** A desk's owner tested the published card from the desk's own store. The tip spent its knocks and became *posted*, but no request appeared, so a working desk looked broken.

**Cause.** Both ends derive the same ID for the conversation, so the desk took the knock for one that it knew.

**Fix.** A store refuses its own desk's card, as it already refused its own invitation, and says to test from another store.

**Test.** `messenger.TestADeskRefusesToKnockAtItself`.

**Cost.** None.
