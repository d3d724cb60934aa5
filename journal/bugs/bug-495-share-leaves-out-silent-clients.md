# Bug 495: The test bed's share left out the clients that could not send

**Found by** a trial with many newcomers, at commit 6c501405.

**How it showed.** `on_time_share` was 99.83% in a round that had 94.7% of its clients. It was the only share that a run reported, so a round could look complete because people were missing from it.

**Cause.** The share counts the onions that were handed to their clients at least 0.1 s before the deadline. A load process builds none until it has the round's keys, and it can fall behind its schedule. Clients without an onion in time were in no denominator. We did not repeat that trial to see which of the two it was.

**Fix.** The generator records from the workload's plan which honest clients are there and mean to upload, before it knows any keys. `due` reports how many of those got in, for the run and for each round. `on_time` keeps its meaning.

**Tests.** `check.TestAClientThatCouldNotSendIsStillDue`, and `bench.TestACrowdOfVisitorsGrowsAndShrinks`, which compares each round's `due` with the plan.

**Cost.** About five bytes of the record for each client and round.
