# Bug 851: two sources could have one name

**Fixed.**

**Found by** an independent tester, a model, in both of two runs with 5,500 tips.

**How it showed.** Two requests were both called "Source" and the same six digits, so a journalist could answer the wrong one.

**Cause.** The name had 24 of the ID's 48 bits. That gives a collision in 3% of desks with 1,000 requests, and in 53% of those with 5,000 contacts.

**Fix.** If the short name is taken, the name has the whole ID, which is unique at a desk. We first used the whole ID always. That renamed the requests that were waiting at an upgrade, and the tests of released stores caught it.

**Test.** `messenger.TestSourcesWithDifferentIDsHaveDifferentNames` fails without the fix.

**Cost.** Showing a request takes one more pass over the contacts. Until a request is changed or accepted, its name is chosen afresh at each start, so it can become short once the other source has gone.
