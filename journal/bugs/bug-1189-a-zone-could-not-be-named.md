# Bug 1189: A position on two hosts could sign no edition after the upgrade

**Fixed.** No release had it.

**Found by** an independent tester, a model, who followed the changelog.

**How it showed.** With two of three workers or replicas on one host, the inventory was refused without a zone for that host, and also with one. That blocked every edition.

**Cause.** An edition may keep a weakness that the last one had. That check looked for the new zone's name in the last edition, which named none.

**Fix.** It also accepts a weakness that the last edition had in one of that zone's machines.

**Test.** `operator.TestAMachineThatIsAlreadyAWeaknessCanBeGivenItsZone`. The tester's script now passes for workers and for replicas.

**Cost.** None.

**Checked.** An independent tester, a model, read the change, and reran the script on real programs, which passed.
