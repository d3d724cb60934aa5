# Bug 74: a line whose Report was slow dropped messages

**Found by** the lead developer, who went through the limits that the documents admitted.

**How it showed.** A program that uses `client` directly was stuck in `Report` for 67 rounds. Its line went on talking, its partner met it in each round, and 35 of the partner's messages never reached the program.
A backlog that a stall had filled with aborted rounds could likewise push out a message that was waiting to be reported. The messenger repeats what is not acknowledged, so its users lost only time.

**Cause.** A line kept 32 results, and then dropped the oldest, whatever it held. The documents said so, but it breaks the promise that an accepted message reaches its partner.

**Fix.** A line drops only results of rounds that carried no message. Once 34 unreported rounds have carried one, it idles without asking `Compose`, so its partner is told that it is absent.
The backlog now has 64 places, because up to 27 rounds can wait behind a withheld outcome, and dropping one of those would change what the line sends.

**Tests.** `client.TestAStuckReportLosesNoMessage`, which also compares the line's traffic with an idle one's, and `client.TestAFullBacklogDropsAnEmptyResultFirst`. Both failed before the fix.

**A review found** that the messenger still set aside room for only 41 results. On a full disk, a longer outage stopped the line. The room now follows from `Backlog` (`messenger.TestAFullBacklogFitsOnAFullDisk`).

**Cost.** A line's stored state can be twice as large, after a long stall, and a messenger reserves three more pages for each line. Existing states are read as before. An earlier version of the program refuses a state with more than 32 results.

**Rejected.** Sending no onion while the backlog is full is simpler, but the wire would then show how fast the application is.
