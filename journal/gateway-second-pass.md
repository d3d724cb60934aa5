# Outcomes from two gateways

## The problem

At a4e442c a third of an ordinary round came after the commit. A gateway fetched its replies only then, and a client whose outcome was lost, or whose gateway was dead, waited seconds before it asked elsewhere.
A dead gateway added 4.5 s.

## The design

A datagram client sends one hedged Claim to a gateway on another host in every round, padded to the size of an outcome, so that no address needs proof. Both gateways send the outcome, the second one last.
Gateways fetch their replies while the workers sync them, and send none before the commit is logged. A TLS client sends a Claim early, only to learn whether its gateway is alive.
The gateway is in bb48f28 and the client in fea7468. The design that lost is a4e442c. Admission has [its own page](fair-draw.md), and so do [CPU time](gateway-cpu.md) and [the attack](gateway-attack.md).

**It costs** one more datagram each way for each client, and so 193 MB a month in place of 145. Over TLS a client uses 178 MB in place of 122.

## Against the earlier design

2,000,000 mixed clients on one cluster, with 15 machines a position (8 cores each at position 1, and 4 at the others) and 80 ms links. One run of each, with every reply checked and no violation.

| | a4e442c | 73b1f86 |
|---|---|---|
| fault-free rounds, seconds until 99.9% | **4.85 to 5.71** | 6.5 to 7.3 |
| one machine of each position paused | 15.1 | **10.2** |
| uploads that a burst left out | **458** | 131,000 and 165,000 |
| server CPU-seconds a round; GB | 325; 25.5 | 345; 23.2 |

**So the first version of the new design was slower in every ordinary round.** We had expected the prefetch to gain most of a second. One more run switched its parts on and off from round to round,
with the pace lowered to 110,000 datagrams a second, workers at `GOGC=100`, and the last change in the list below:

| | commit, s | 99.9%, s |
|---|---|---|
| neither | 3.60 | 5.82 |
| the prefetch | 3.75 | 5.35 |
| the TLS clients' early Claim | 4.51 | 6.88 |
| **both** | 3.76 | **4.87** |

Each row is one or two rounds, so the third is probably chance. In that run the bursts left out 297 and 4,343 uploads, none of them sent 0.5 s or more before the deadline.
These machines drop 5 to 10% of their packets at that load, with either design, so the slowest 0.1% are clients who needed the second copy. We kept the new design for what it does under faults.
[performance.md](../docs/performance.md) has the final runs, on machines with half the load each.

## What we got wrong

- **Hedged Claims doubled a burst.** A client that uploaded in the last seconds also hedged in them. Such a client now hedges just after the deadline (c713962).
- **A stranded client's one copy came last.** With 533,000 clients and a paused machine, the tail was 14.9 s. A client that has claimed at its second gateway now gets an early copy too (91b55e3), and the tail became 9.4 s.
- **Faster claims in the client** would have cut that tail as well, but broke the limit on claims in a slow round. They were not kept.
- **A queue for dials** (0a7b776, removed in 703cd86) was meant to bound the handshakes while a machine is silent. With it, one of the audit's two seeds lost a round, and without it neither did.
- The "16.7" CPU-seconds in the message of ae737b1 was measured under a profiler, and does not compare with the other figures.
