# Bug 1010: a power loss in a large scale model ran out of open files

**Fixed.** An independent tester, a model, found it.

**How it showed.** With thirty machines a position, a `[machine]` table and a `power_loss` fault, `deaddrop-lab bench` failed at its start with "too many open files", under a limit of 20,000.

**The cause.** A power loss is a kill that resets no connection, and the test bed made it by a cut in its proxies. So one such fault put a proxy on every connection between servers.
A proxy holds two files for each connection, and six between positions, all in the test bed's one process. It also hides a full link from the sender, which changed the model.

**The fix.** If the victims are whole machines, each machine's own kernel now drops all that it sends, by two blackhole routes. No proxy is installed.

**The tests.** `TestMachinesGetProxiesOnlyIfTheyNeedThem`, whose case for `power_loss` demanded the old behaviour, and `TestAMutedMachineResetsNothing`. The model that had failed now runs.

**The cost.** Such a run is no longer watched between positions, unless it sets `links.watch`. Cuts, `[links]`, skews and the power loss of a single node still need proxies, and so more files at that size.
