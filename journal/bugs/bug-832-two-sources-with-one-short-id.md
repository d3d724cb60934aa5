# Bug 832: A desk took two sources for one if their short IDs collided

**Fixed.**

**Found by** a whole run of CI, in which `messenger.TestAFloodOfTipsDisplacesNoHonestOne` saw 99,999 of 100,000 tips. An independent tester, a model, proved the cause and wrote the fix.

**How it showed.** The second source's knock and tip were dropped in silence. Anything that it later added to its tip was shown in the first source's conversation.

**Cause.** A desk names a source by 48 bits, and took any match for the same source. Each knock tries 17 IDs, so by calculation a flood of 100,000 has a collision once in 3,300. With IDs cut to 36 bits, the test failed in 4 runs of 4.

**Fix.** On a match the desk compares the conversations' full IDs, and it skips an ID that another conversation holds. Both the filing of knocks and the search for additions use that one series.

**Tests.** `messenger.TestTwoSourcesWhoseIDsCollideAreKeptApart` and `TestTwoKnocksWhoseIDsCollideAreBothLogged` force collisions.

**Cost.** No format changes, and nothing more is written.

**What is left.** A removed source leaves only its short ID. A knock from before that removal is mistaken for it with a chance of about 7 in 10¹⁰. [The other short identifiers](../short-identifiers.md) were reviewed too.
