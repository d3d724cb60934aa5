# Bug 843: A gateway with a fast clock told its clients no crowd

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** One machine's clock was ten minutes fast. Its gateway's clients got no size of the crowd, and so no warning that it was small.

**Cause.** The gateway judged the age of the replicas' counts by the machine's clock, and not by the position's.

**Fix.** It uses the position's clock. No other code of a gateway takes a round from the machine's.

**Test.** `gateway.TestAGatewayWithAFastClockTellsTheCrowd` fails without the fix.

**Cost.** None.
