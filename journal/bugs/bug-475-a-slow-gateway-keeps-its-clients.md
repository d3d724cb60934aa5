# Bug 475: A slow machine of position 1 keeps its gateway's clients

**Open in part:** the first round is [still slow](../late-roster.md#what-is-left), and without a spare the later ones [miss their target](../slow-gateways.md#what-is-left).

**Found by** the runs of the scale model that followed the fix of [bug 414](bug-414-one-slow-link-aborts-rounds.md).

**How it showed.** With 10,000,000 clients and one machine of position 1 at half of its cores, the worker was left out, but the last replies still took over 20 s. With a quarter of its link, the round in which the machine turned slow aborted.

**Cause.** Clients choose a gateway without knowing its speed, so a slow one has as many uploads, claims and outcomes as any other. A round's workers are also chosen up to 35 s before its deadline, and a machine that turns slow after that is waited for.

**Fix.** [The gateway sends its clients away](../slow-gateways.md), and the probe that ends just before a round [takes its worker off that round's roster](../late-roster.md).

**Tests.** `sim.TestOneNarrowLinkHardlySlowsARound`, `replica.TestEnoughGatewaysKeepTheirClients` and `relay.TestShardsStayEvenWhileASlowGatewaysClientsAreAway`.

**Cost.** Each client of that gateway repeats one upload, or dials once.
