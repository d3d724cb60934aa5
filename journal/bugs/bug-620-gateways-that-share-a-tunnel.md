# Bug 620: Gateways that shared a tunnel left it half idle

**Fixed.** A round's outcomes took up to twice as long as the machine's link needed. Nothing was lost.

**Found by** the first run without `pace_datagrams` on separate machines, which had three gateways each. It was never released.

**Cause.** A gateway cut its rate by the part of its responses that had been dropped. But the count is the machine's, so with three senders every cut was the deepest, and one burst caused two or three.

**Fix.** A cut is 15%, whatever the count, and the count is read four times as often. [The journal](../one-pace.md#on-a-real-tunnel) compares five rules.

**Tests.** `gateway.TestThreeGatewaysFillTheTunnelThatTheyShare` fails without the fix.
