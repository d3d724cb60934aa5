# Bug 851: two sources could have one name

**Fixed.**

**Found by** an independent tester, a model, in both of two runs with 5,500 tips.

**How it showed.** Two requests were both called "Source" and the same six digits, so a journalist could answer the wrong one.

**Cause.** The name had 24 of the ID's 48 bits. That gives a collision in 3% of desks with 1,000 requests, and in 53% of those with 5,000 contacts.

**Fix.** The name has the whole ID, which is unique at a desk. Names that are stored already stay as they are.

**Test.** `messenger.TestSourcesWithDifferentIDsHaveDifferentNames` fails without the fix.

**Cost.** Names are six characters longer.
