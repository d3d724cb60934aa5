# Bug 1187: An edition that an old program had drafted made the week's boards unreadable

**Fixed.** No release had it.

**Found by** an independent tester, a model, on real processes.

**How it showed.** A desk was off from Friday, when a tip was posted. Position 1 changed its signing key on Saturday. On Monday position 2, which had not upgraded, drafted an ordinary edition, and the others signed it. The desk was told that Friday's boards were gone, although the gateways had them.

**Cause.** Since [bug 870](bug-870-a-weekend-loses-tips.md) a draft keeps a week of earlier editions, but a signer demanded only a day's. Without the edition that named the old key, nobody can check those boards.

**Fix.** A signer demands all that its own draft would keep, by calling the same function.

**Test.** The case "keeps only a day" of `netconf.TestASignerKeepsWhatStillMatters` demanded that such a draft be signed, and now demands its refusal.

**Cost.** If an edition has ended within the week, an operator who has upgraded must draft the next.

**Checked.** An independent tester, a model, reran the script on real programs, and the old program's draft was refused with advice that can be followed. The changed case of the test demands behaviour that was changed on purpose.
