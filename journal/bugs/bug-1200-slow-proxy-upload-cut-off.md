# Bug 1200: behind a slow proxy a desk hung up on healthy uploads

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** At 35 KB/s a block of 2 MB needs 57 of the 200 seconds that the timetable gives it. The desk closed every attempt after 50, and `status` said that its answers were not published. A proxy that drops what it holds at a close would have lost the issue.

**Cause.** The timer for a stall counted writes as progress. The socket to a local proxy takes the whole block at once, and the server says nothing until it has all of it.

**Fix.** The desk cannot tell a slow upload from a dead one, so it no longer decides. After a stall it starts the next attempt and leaves the last one open, until enough servers have confirmed or the timetable ends. A longer timer was not built, because two dead streams would then use up the time. The other timers in `device` count reads, or cover messages of a few kilobytes.

**Test.** `TestAnUploadThroughAProxyIsConfirmedIfItArrivesInTime` in `lookup`, with a proxy that drops what it holds.

**Cost.** Up to four attempts can run at once. With a stream each, 11 KB/s is enough, where 40 KB/s was needed. If they share one slow line, the first needs about 20 KB/s by arithmetic. A desk that has an attempt open, and lacks a confirmation that it wants, reports its upload only when the timetable ends.

**Verdict.** An independent tester, a model, ran the real programs once behind a proxy of 35 KB/s. The desk reported its upload with no error, about 150 seconds after a desk with a fast proxy. A real Tor connection was not tried.
