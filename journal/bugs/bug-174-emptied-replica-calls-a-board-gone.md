# Bug 174: after `ledger replace`, an emptied replica called a committed round gone

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** More than 24 commits after a ledger was replaced, a replica came back with an empty disk, and its first questions to the others were lost. It then said that a committed round of the old ledger was gone.
Gateways and workers take one such answer as final. A gateway that lacks that board would call it expired, and a worker would not repair its pages, although boards are kept for a day.

**Cause.** A replica waited for the others only while the old ledger's replies could still be claimed. After that it gave each 0.25 s, even if it had copied nobody's commits yet.

**Fix.** While the old ledger's commits count, a replica calls a round gone only once it has copied or heard a majority, itself included. Every replica has all the commits when a ledger begins, and only a minority may lose them.

**Test.** `ledger.TestAnEmptiedReplicaCallsNoEarlierRoundGoneBeforeItHasAsked`.

**Cost.** Such a replica holds the question until enough others answer. A dead minority delays nothing more than before.
