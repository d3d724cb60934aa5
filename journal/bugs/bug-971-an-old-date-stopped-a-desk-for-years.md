# Bug 971: a desk that started with an old date never read a board again

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A desk started with the date 1 January 2000, and its clock was set right five seconds later. Its lines recovered, but it collected no tip until it was restarted.

**Cause.** The reader of the boards set one timer for the next round's deadline, which was 27 years away. Setting the clock does not shorten a timer. The loop that erases the sources' old keys did the same.

**Fix.** `sleep.Until` reads the wall clock every five seconds, and gives up after a limit. The desk's reader, its erasing, its builds and uploads, the line, the public reader of boards and the journalists' polling all use it.

**Tests.** `sleep.TestUntilFollowsAClockThatIsSet` and `messenger.TestADeskThatStartedWithAnOldDateReadsAndTends`. The old loops read the system's clock, which a test cannot set, so the second test passes on the old code. It fails if those loops read the desk's clock and keep their single timer.

**Cost.** A waiting desk wakes every five seconds.

An independent tester, a model, then tried killing and starting a real desk under a date eight years old, and setting its clock. Its answer came within two issues. No tip was sent in that run.
