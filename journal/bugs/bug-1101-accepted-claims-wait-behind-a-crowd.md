# Bug 1101: In a surge, accepted onions' claims waited behind the crowd's

**Fixed.** An independent tester, a model, found it on real processes. It was a part of [bug 33](bug-33-overload.md).

**How it showed.** When an audience grew tenfold and links lost 1% of the packets, replies took up to nine periods, and uploaders learnt after ten that they had been left out. A larger run took over sixteen.

**Cause.** Claims shared the kernel's queue with the crowd's requests for keys. Inside the gateway, an accepted newcomer's claim shared one slow queue with those of everybody who was left out. And a client that had heard nothing stopped claiming.

**Fix.** The claims of clients that saw no *accepted* carry a mark, and yield. Each kind has its own sockets and its own queue, and a silent client goes on claiming. [The journal](../claims-apart.md) has the measurements.

**Tests.** `sim.TestOutcomesComeInTimeInATenfoldSurge`, `udp.TestAStormOfOtherDatagramsDisplacesNoneOfAKind`, `gateway.TestAnAcceptedNewcomersClaimWaitsBehindNoneThatYields`, `gateway.TestAnOverloadedGatewaySoonTellsACrowdThatWasLeftOut` and `core.TestAClientThatHearsNothingInASurgeHasItsOutcomeWithinFourPeriods`.
Two tests in `gateway` demanded the rules that are gone. They now demand that those claims are answered.

**Cost.** A surge's second to fourth rounds take fewer clients. A gateway has up to eight more sockets, each with 8 MB of the kernel's memory in a storm, and only Linux has them.
An observer can read from a claim whether its upload was accepted, which the timing showed already. The crowd's claims do not yield until its programs are upgraded.

**Verdict.** An independent tester, a model, ran the clients and servers of 358ee502 and of this fix in all four pairs, under loss and in an overload, with no violation. [Only new clients with new gateways](../claims-apart.md#an-independent-check) had 99.9% of their replies within two periods. It did not repeat the tenfold surge. On links that stay jammed, the new clients [fare worse](bug-1270-new-clients-prolong-a-jam.md).
