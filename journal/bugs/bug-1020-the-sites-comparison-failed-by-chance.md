# Bug 1020: The site's comparison of a reader and a source failed by chance

**Fixed.** The test was wrong, and the read that it reported does not depend on being a source.

**Found by** the developers, in a run of `site.TestLongASourceLooksLikeAReader` at 9dc7ef3f, in Chromium on an idle machine.

**How it showed.** In the second visit the source read the table again after 92 s, and the reader did not. It had 235 packets against 179, twice as many of each length on the table's links, and a record `issue` that was 92.1 s newer.

**Cause.** Every client reads at its start, and then once in four issues, from a phase that it draws at random. The test kept each visit within one issue, because a reader used to leave out a second read of an issue.
[Bug 897](bug-897-a-watcher-tells-cover-from-a-messenger.md) removed that rule, since a messenger did not have it. A visit of 140 s then had a second read with a chance of 140 in 960. With two visitors and two visits, nearly half of all runs had to fail.

**How we checked.** The failed run's draw was not recorded, so we set the phase by hand. Three visitors made the test's two visits in Chromium, on two cores.

| visitor | its phase | reads in each visit | packets in the second visit |
|---|---|--:|--:|
| a reader | after the visit | 1 | 179 |
| a reader | 92 s | 2 | 233 |
| a source, with its vault open | 92 s | 2 | 235 |

The two readers, which had no vault, differed as in the failed run: by the same count of each length on the table's links, and by 92 s in the date of `issue`. The source and the reader with the same phase differed in neither.
In the code, a reader reads only through `lookup.Client.Run`, and no vault reaches that schedule. Nor was it a retry, since the first of those comes at once.

**Fix.** The test builds the site from a copy of the source in which one expression differs: the phase is the whole interval between reads, 960 s, for all three visitors. So each visit has exactly one read, as it had before bug 897.
The comparisons, limits, visits and planted leaks are unchanged, and a further read by a source still fails the test. The draw itself is left to `observer.TestASourceLooksLikeAReader`, which runs the real expression, and compares reads across issues.

We rejected allowing one more read, which would hide a source that reads when it unlocks. Repeating a visit that has a second read would be rerunning until it passes.

**Test.** The changed test ran once, in Chromium on two cores, and passed with every planted leak seen. It was not run in Firefox.

**What is left.** In the first visit of our experiment, the *reader* with the phase of 92 s sent one more record of 135 bytes than the source, and got one more of 180. We were compiling on those cores.
Those are the lengths of a claim and an Outcome, and each line draws the time at which it claims an outcome that is late. That would explain the [earlier failures on busy cores](../site.md#a-source-beside-a-reader), but we have not shown it. The test still needs idle cores.

`site.TestLongVisitsAtThirtySecondRounds` now has a second read in about one run of five. That should add about 35 KB to its 41, where its limit is 120. We did not run it again.
