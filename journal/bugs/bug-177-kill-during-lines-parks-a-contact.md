# Bug 177: a kill during `deaddrop lines` left a contact parked

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** A store was copied at each sync while its number of lines was reduced. Two of the ten copies had a contact that was parked, so nothing would have come or gone until the user noticed.

**Cause.** The contact left its line in one write, and got another in a second. The fix in [bug 164](bug-164-failed-send-was-sent.md) covered a second write that fails, but not a crash between the two.

**Fix.** The old line stops serving the contact in memory only, and one write then names the new line. If that fails, the old line serves it again. The error about a conversation that was left parked is no longer needed.

**Tests.** `messenger.TestAKilledSetLinesParksNobody`. `messenger.TestAFailedSetLinesParksNobodySilently` now allows no parked contact at all.

**Cost.** None that we know of. As before, the contact may miss a round.
