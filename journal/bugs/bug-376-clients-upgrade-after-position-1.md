# Bug 376: the changelog let clients upgrade before the gateways

**Found by** an independent test of the operators' tools, on real processes, at commit 5bb048d4.

**How it showed.** The servers were of 0695a79b, and one of two gateways was down. After one missed upload, upgraded lines reported nothing until the second gateway was back. Released clients were not affected, nor were upgraded ones at upgraded gateways.

**Cause.** [Bug 315](bug-315-what-clients-still-believe.md) removed the rule that believed one gateway of two. Upgraded gateways prove their denials instead, and released ones do not do so by datagram. The changelog still allowed any order of upgrades.

**Fix.** The upgrade step now says that clients follow position 1. The programs have not changed, so a client that upgrades sooner still waits in that case.

**What was rejected.** A client could keep the old rule for gateways of the old release, but a stolen gateway would then claim to be one.

**Tests.** None is new. `session.TestDenialsInANetworkOfTwoGateways` demands that wait, and `session.TestTheOnlyGatewayIsAskedAgainForItsProof` shows that an upgraded gateway ends it.

**Cost.** Users must wait for position 1's upgrade.
