# Bug 466: Under overload, a client's claims kept meeting the same busy moment

**Fixed.** Outcomes are still late in a deep overload, which is [bug 33](bug-33-overload.md).

**Found by** [the search for lost replies after a surge](../late-not-lost.md).

**How it showed.** One client sent 16 claims, each 0.45 to 0.47 periods after a deadline, before one was answered. The last seven came after the crowd had left, when other clients' claims were answered within a period.

**Cause.** An old round was claimed exactly twice a period, or exactly once if its onion was probably left out. An overloaded gateway has the same rhythm. Its short queue is fullest just before the uploads begin, and from then on it ignores claims that have waited. A client that was unlucky once stayed so.

**Fix.** While the share is under 255, each such gap is longer by a random time of up to a quarter of a period. No client claims more often than before.

**Tests.** `core.TestAnOverloadsRhythmKeepsNoClientFromItsOutcome` has gateways that hear claims in only 30% of each period. Without the fix, 92 of 200 accepted onions have no reply after eight periods. With it, the last outcome takes 5.1.

**Cost.** An accepted onion whose reply was lost is claimed 1.6 times a period, where it was twice.
