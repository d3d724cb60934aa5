# Bug 873: a published answer was lost with the two servers that took it

**Fixed.** A desk that reaches only one server is still [bug 367](bug-367-a-block-confirmed-on-one-disk.md).

**Found by** an independent tester, a model, on real processes.

**How it showed.** Two positions each lost one table server and its disk, just after those two had confirmed a block. The desk said *published*, and sources read nothing until it uploaded again.

**Cause.** A desk stopped at two copies in two positions, and each position may lose a zone. The other servers copy a block only at their next step.

**Fix.** The desk then uploads to a second zone of one of those positions, if it can reach one in time. A copy in the third position would not do, since all three may lose a zone at once.

**Test.** `table.TestABlockOutlastsOneZoneOfEveryPosition`.

**Cost.** A listed desk uploads half as much again: 4.2 GB a month for 256 rows. Servers need no upgrade.

An independent tester, a model, then tried four uploads on real processes. Each block was on two servers of one position, and in a second position.
