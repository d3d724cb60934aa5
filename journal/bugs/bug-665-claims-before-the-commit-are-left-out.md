# Bug 665: A claim from just before the commit was left out as a second copy

**Found by** A count of each gateway's requests and responses in every second of `workloads/scale/storm.toml`.

**How it showed.** When all clients had lost their addresses, 94% had their replies by 15.1 s, and the rest from 17 to 18.6 s. The gateways' cores were idle by then.

**Cause.** Clients begin to claim when their outcomes are due, which was 1.5 s before that round's commit. A gateway took every claim that came before the commit for a hedged one. It sent those last, or not at all if its link was still full. Their clients claimed again eleven seconds later.

**Fix.** Hedged claims come before half of the expected time. Later ones now have the priority of claims that follow the commit, unless the gateway is overloaded or the commit is over a third of a period late. In those cases everybody claims, and nearly all still get a first copy.

**Test.** `gateway.TestAClaimJustBeforeTheCommitGoesBeforeTheSecondCopies`.
