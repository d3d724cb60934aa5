# Bug 194: a restart skipped a scrub, and a worker was ready with damage that it had not looked for

**Found by** an independent test of the servers' core, and by a check of clients' records against the promises while machines were damaged in turn.

**How it showed.** One bit of a reply table was changed, and its worker was restarted in the round in which the table's age was 32. The worker became ready, the other holder then lost its disk, and 69 of 80 claims were told *expired*.

**Cause.** A file's turn was one single round, and nothing made up for a missed one. Turns were up to 1,024 rounds apart, where the first release had 120. A worker that started only opened its old tables.
It also stayed ready while it knew of a damaged file that it could not fetch.

**Fix.** Workers and gateways remember when they last read each round, so a missed turn stays due (`boardstore.ScrubDue`). Turns are at most 112 rounds apart, which leaves 8 for the reading.
A process that starts has read nothing, so it reads everything, and the schedule needs no stored state. A worker is not ready until it has, nor while a file has gone unread for 120 rounds or awaits repair.
A gateway scrubs for at most a sixth of each period, beginning with the files that have waited longest, so that new boards are not held up.

**Tests.** `sim.TestAWorkerReadsItsOldTablesBeforeItIsReady` and `TestAWorkerWithADamagedCopyIsNotReady` fail without the fix. `boardstore.TestAMissedScrubIsMadeUp` and `TestEveryFileIsScrubbedAfterAStart` check the schedule.

**Cost.** A day of 30 s rounds reads each file 31 times, in place of 11. A restarted worker takes rounds at once, but is ready only when it has read its whole disk: by arithmetic, 400 GB take about 13 minutes at 500 MB/s.
Its disk must then sustain about 120 MB/s for the scrubbing. Neither figure was measured. With two copies, damage to one and the loss of the other within 120 rounds still loses the file.
