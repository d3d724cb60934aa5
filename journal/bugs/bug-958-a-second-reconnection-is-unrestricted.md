# Bug 958: A restriction on a reconnection does not cover the next one from the same conversation

**Open.**

**Found by** an independent tester, a model.

**How it shows.** A source whose conversation everybody may read reconnects, and the new request is restricted. The source reconnects once more from the first conversation, and every journalist sees that request. Restricting the first conversation too prevents it.

**Cause.** Readers pass only from a conversation to those that claim to continue it.

**Why it is open.** Passing readers between requests would let whoever has an old copy of a store affect who sees the true source. It also needs a rule for requests with different readers, and a removed request would have to keep its claim.

**Test.** Expected to fail: `messenger.TestBugARestrictedReconnectionCoversTheNextOne`.
