# Bug 600: A connection with a call under way counted as silent

**Fixed.** `/readyz` could answer 200 while a link was cut. Rounds make no use of that verdict.

**Found by** a whole run of CI, in `monitoring.TestANodeIsNotReadyWhileALinkIsCut`. For two minutes a replica was ready, although it could not reach another's ledger port.

**Cause.** `rpc.Client.IsConnected` was false from the sending of any call until the next byte from that peer, which for a long poll is up to 1.5 s. A replica that is asked to probe a peer pings it only if it is connected. So it often reported a live peer as dead, and each such report restarted the 15 s after which a link counts as cut.
Two replicas that miss the same peer each call it once a second, so their calls can stay in step for minutes. The same mistake made nodes unready for a second as they started, and could list a peer as unreached after a failed dial.

**Fix.** A connection is silent only once it has delivered nothing for 2 s since a call.

**Tests.** `rpc.TestAPeerCountsAsConnectedUntilItsAnswersAreOverdue` fails without the fix. The test that found the bug is unchanged.
We ran it with and without the fix, 12 networks at a time on six cores. In the first 14 runs of each, none failed. It took 50 to 136 s without the fix and 51 to 63 s with it, and a trace showed the restarts. Ten more runs of each were void: compilers shared the cores, and seven of the 20 failed before their first commit.
