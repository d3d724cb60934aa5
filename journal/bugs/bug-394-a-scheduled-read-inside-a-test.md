# Bug 394: A scheduled read could fall between two steps of a test

**Found by** Repeated runs of `messenger.TestAParkedSourceReadsAndPostsAndVisitsNoMailbox`, which failed in 2 of 325.

**How it showed.** The source's second post did not renew the keys.

**Cause.** The test was wrong. A messenger reads the table every 32 rounds there, from a random phase. If that read came in the few seconds between the desk's first block and the first post, that post was no addition, and rightly renewed the keys itself. With the phase forced to 40 values, the test failed at 28/128 of the interval and at no other.

**Fix.** Every messenger of the package's fixture reads on one fixed schedule. Before, only one that had come back did, so the other tests with a table were exposed too. Package `lookup` tests the random schedule.

**Tests.** The same test, which now also checks that the first post is an addition.

**Cost.** None.
