# Lost replies, and NATs

*Later:* [a second gateway](gateway-second-pass.md) now sends the second copy.

## The problem

A client does not know when its round commits, so it cannot tell a lost Outcome from a slow round. With 1% loss, the way in which a lost Outcome is recovered
sets the 99.9th percentile of latency. The goal was at most 1.5 s more than without loss. We built three designs:

- **Twice** (kept). The gateway repeats each Outcome after 0.2 to 0.6 s. As a backstop the client claims at the time that Accepted suggests: the slowest of the last four rounds, plus a quarter, plus 0.6 s.
- **Acknowledge** (6c26580, reverted). The client answers an Outcome with a new frame. The gateway sends the unacknowledged ones again after 0.3, 0.9 and 2.1 s. The backstop is the same.
- **Ask** (2a02298, reverted). One copy, and a tight hint: the second slowest of the last four rounds, plus an eighth, plus 0.1 s.

## Measurements

`deaddrop-lab bench` on four cores of a busy machine: 30,000 datagram clients, three gateways, a 10 s period, noise of 3,000, and 50 ms each way with 5 ms of jitter. Rounds 1 and 2 lose nothing.
Rounds 3 to 6 have 1% each of loss, duplicates and reordering. Position 3 is paused for 2.3 s in round 5, which makes that round 2.5 s slower. The designs ran alternately, twice each.
For all three, a temporary patch made the load generator count datagrams, and handle each outcome at once. In every run each on-time upload got in, and there were no violations.

| | twice | acknowledge | ask |
|---|---|---|---|
| 99.9% without loss (rounds 1, 2) | 0.59 to 0.68 s | 0.60 to 0.67 s | 0.59 to 0.66 s |
| 99.9% with loss (rounds 3, 4, 6) | 0.78 to 1.00 s | 0.89 to 0.99 s | 1.06 to 1.10 s |
| in those rounds, 99.9% minus the median | 0.25 to 0.26 s | 0.33 to 0.36 s | 0.45 to 0.55 s |
| in those rounds, the last reply | up to 2.57 s | up to 1.53 s | up to 1.56 s |
| in the slow round, 99.9% minus the median | 0.25 s | 0.33 to 0.34 s | 1.00 to 1.13 s |
| datagrams up and down, for a client's round with loss | 1.02, 3.01 | 2.02, 2.05 to 2.09 | 1.03, 2.02 |
| their bytes, without IP and UDP headers | 588, 974 | 1,165, 790 | 595, 780 |
| datagrams up and down in the slow round | 3.06, 5.10 | 4.05, 4.14 | 3.07, 4.10 |
| most requests in 0.1 s of the slow round, as a share of the clients | 30% | 52 to 79% | 45 to 47% |
| the same, in other rounds after the deadline | 0% | 51 to 94% | 0.5%; 13 and 52% in round 1 |
| the gateways' CPU for a round (mean of all six) | 2.64, 2.58 s | 2.76, 2.79 s | 2.58, 2.50 s |

All three meet the goal at this size. We did not compare them at a larger one. The CPU figures differ by less than we would trust on that machine.

## Why twice

It has the lowest 99.9th percentile, and that does not depend on predicting the round's length. It costs 196 bytes a round. Its weakness is the one client in 10,000 that loses both copies, and waits for the cautious backstop.

Asking is the cheapest, but its hint is either late or wrong. In round 1 the hint was too early, and 13% and 81% of the clients claimed for nothing. In a slow round a lost Outcome waits for the client's
backoff, which is a tenth to a fifth of a period. At 30 s that is 3 to 6 s, so this design would miss the goal there (reasoned, not run).

Acknowledging has the best worst case, but it doubles what a client sends, and every round ends in a burst of requests. An acknowledgement need not be padded to 576 bytes, as ours was, but the burst would remain. It is also bad for privacy.
A gateway would choose the moment at which a client sends, and the client would send just as it handles a reply, which is [what a line avoids](a-line-on-the-wire.md). The experiment therefore sends the acknowledgement before
the reply is opened, and sends none during other secret work. The other two designs need no such care.

**A slow round does make everyone ask,** in all three designs: twice each here. The first claims spread over only a quarter of the hint. The gateways answer from memory with Waiting, and the generator counted an answer for about every claim.
For 2,000,000 clients and a hint of 5 s, that would be 1,600,000 requests a second for 1.25 s. We have not run that. A claim that is dropped does not cost its client the Outcome, which still comes unasked.

## NATs

`gateway.TestANATDelaysNoOutcome` puts the real client state machine behind a NAT, in front of a real gateway, on a fake clock with a 30 s period. The NAT takes a new port when the client has sent nothing
for 30 or 20 s. The client uploads 15 or 4.5 s before the deadline, which are the ends of a line's range, and the round commits 2 or 5.5 s after it. The table gives the worst delay after the commit, over eight rounds.

| NAT | before: no loss | first copy lost | datagrams up, down without loss | after: no loss | first copy lost | datagrams up, down |
|---|---|---|---|---|---|---|
| none | 0.02 s | 0.22 s | 1, 3 | 0.02 s | 0.22 s | 1, 3 |
| 30 s | 0.02 s | **1.94 s** | 1.5, 3 | 0.02 s | 0.22 s | 2, 4 |
| 20 s | **1.42 s** | **1.96 s** | 1.5 to 2.5, 3 to 4 | 0.02 s | 0.22 s | 2 to 2.5, 4 to 4.5 |

The outcome always arrived, but there were two defects. With a 20 s timeout, an early upload's mapping expired before a slow round ended. And with either timeout, every other upload came from an unproved address,
which gets the Outcome only once. (In the rounds between, the poll for the missing announcement had proved the new port.) Earlier tests missed both, because the load generator's ports never expire.

The fix is in the client alone. An Accepted without an announcement shows that the address was unproved. For 32 rounds from then, the client sends a Claim at a random time in the last tenth of the period. That refreshes the mapping and proves the
address. Its time depends only on the clock and the network. Padding uploads further, or a keep-alive from every client, would have charged the clients that have no such NAT; we did not build those.

What remains:

- Such a client pays about 690 bytes a round with headers, or 60 MB a month, and up to 100 MB if it must poll as well.
- A working refresh hides the NAT, so the client goes without one in every 33rd round. Behind a 20 s NAT that round's outcome can be late as before, if it takes more than 5 s.
- Accepted also lacks the announcement when the gateway does not have it yet. After such a stall all of its clients send the extra claim for 32 rounds.
