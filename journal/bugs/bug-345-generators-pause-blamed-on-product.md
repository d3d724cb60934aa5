# Bug 345: a pause of the load generator failed the test of hostile clients

**Found by** [a search for chance failures](../hostile-clients-in-ci.md#what-can-still-fail).

**How it showed.** We paused the generator for 0.25 s over a deadline, and `bench.TestHostileClients` failed with 34 honest onions that were "sent late".

**Cause.** The test demanded every upload that was due 0.1 s before the deadline, even if the generator had not yet given it to its client.

**Fix.** It now demands every onion that its client had by then, as well as every one that was sent by then. So a client library that sends late still fails it. The generator may be late with at most a thirtieth of the onions, and only if a timer of its own was over 25 ms late in the last second before a deadline.

**What failed.** That alone still left four onions. The workload withholds some uploads on the generator's own timer, and the record dated them from before that wait. It now dates them from their release, unless a handshake outlasted the wait.

**Tests.** With the same pause, it passed once on each transport. We added the timer and the rule on handshakes later, and did not stage the pause again.
That version failed its first run, on a crowded machine, with one onion that was handed over in the last half second. It then passed once on each transport, on three shared cores.

**Cost.** One pause allows the thirtieth for the whole run. A pause that begins between an onion's hand-over and its write can still fail the test, because the clients run in the generator's process.
