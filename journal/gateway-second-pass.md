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

## Floods

**The goal.** 100,000 clients, a tenth of them on TLS, meet a flood of five times the capacity from 256 prefixes, and a gateway is killed meanwhile. Every round must commit,
99.9% of the honest on-time uploads must get in, newcomers included, and the load generator must stay within 1 s of its schedule. That is [flood.toml](../workloads/flood.toml):
630,000 flooding clients against a capacity of 126,000, on three gateways, for seven of eight rounds.

**On 8 cores it was missed.** The servers and the generator starved each other. The generator fell 1.7 to 4.8 s behind, and the worst round of a run took 94.8 to 98.7% of the honest uploads.
That was the round of the kill, or that of the newcomers.

**On 32 cores it was met in all three runs.** The machines were AMD EPYC without IFMA, and ran nothing else. The runs are of three successive commits, and they are all that were made there.
Every round committed, every reply was checked, and no promise was broken. Latency is the honest clients' 99.9th percentile in the worst round; the round without a flood had 1.0 s.

| commit | honest uploads that got in, of 792,000 | worst round | generator behind, s | fullest round | latency, s |
|---|---|---|---|---|---|
| c713962 | all | 100% | **0.48** | 387,315 | **3.61** |
| d0d5d70 | all | 100% | 0.09 | 387,383 | 3.21 |
| d0f2100 | 791,992 | **99.992%** | 0.12 | 387,280 | 3.01 |

The eight that were left out were all in round 6, the one after the gateway's restart. Four were refused, and four were not included. The logs were not kept, so the cause is not known.
In round 4, while the gateway was down, the slowest reply of each run took 11 to 19 s. The results do not say whether that client was honest.

**Floods that the draw does not withstand** were run twice each. Every round committed here too, no promise was broken, and the generator was at most 0.59 s behind.
The share for the whole run includes the one round without a flood.

| flood | commit | honest uploads that got in | worst round | last round | flood's uploads never sent | honest latency, s |
|---|---|---|---|---|---|---|
| [from 100,000 prefixes](../workloads/flood-wide.toml) | d0d5d70 | 33% | 15% | 21% | 8% | **82** |
| | d0f2100 | 37% | 15% | 22% | 20% | **74** |
| [from the honest clients' own prefixes](../workloads/flood-neighbours.toml) | d0d5d70 | 49% | 29% | 43% | 9% | **77** |
| | d0f2100 | 46% | 28% | 44% | 1% | 2.6 |

On 8 cores the whole runs had 33% and 45%. The worst round is always the one without the killed gateway.

**The flood's handshakes take longer than the test bed allows.** It allows 68 s for 730,000, but a gateway computes only four at a time. To judge by the gateways' CPU time, they lasted into round 2 in `flood.toml`,
and into rounds 3 to 6 in the other two. A flooding client without a ticket sends nothing, so the early rounds of those two understate the flood, and the last round is the better guide.
They also became a test of something else, which is a flood of handshakes.

**Open: a flood of handshakes from many prefixes keeps TLS clients from their replies for over a minute.** The long latencies above are those of TLS clients, mostly in the round of the kill, when a third of them must reconnect.
The slowest reply took 106 s. Datagram clients need no handshake, and had theirs within 11 s. Our first guess was the generator, which made honest handshakes wait in one queue behind the flood's. That was a defect, and d0f2100 gives the flood a queue of its own.
But it did not cure the flood from 100,000 prefixes. In the other flood the handshakes happened to end sooner, so its 2.6 s does not show a cure either. The likely cause is the gateway's queue, which is fair among prefixes:
when nearly every handshake has its own prefix, an honest one waits behind thousands, and times out. That was not confirmed. Scanning the full queue is not the main cost, at about 0.13 ms a handshake.

## A gateway fails

**The goal.** With 300,000 clients on four gateways, one is killed or paused after the deadline. Then 99.9% of datagram clients must have their reply at most 1 s later than without the fault, and 99.9% of TLS clients at most 3 s later.
With 1% loss, 100 ms round trips and no fault, replies must be at most 1 s later than without loss. The workloads are [failover.toml](../workloads/failover.toml) and [failover-loss.toml](../workloads/failover-loss.toml).

**It was met in all three runs on 32 cores,** on the same machines and commits as the floods. Every round committed with all 300,000 uploads, every reply was checked, and no promise was broken.
The table has the rise in the 99.9th percentile, in seconds. A fault, which comes 0.5 s after the deadline, is compared with the round before it, which took 1.5 to 1.7 s. For loss, a run's worst round with loss is compared with its best round without.

| | killed: datagram | killed: TLS | paused: datagram | paused: TLS | 1% loss: datagram |
|---|---|---|---|---|---|
| limit | 1 | 3 | 1 | 3 | 1 |
| c713962 | 0.39 | 0.30 | 0.03 | 1.90 | 0.08 |
| d0d5d70 | 0.40 | 0.30 | −0.01 | 1.95 | 0.20 |
| d0f2100 | **0.57** | **0.48** | **0.33** | **2.13** | **0.38** |
| earlier, on 8 cores | 1.3 to 1.7, missed | 2.0 to 2.5 | 0.8 to 1.4, missed | 2.8 to 3.4, missed | 0.3 to 0.6 |

After a kill, most of the rise is in the commit, which came 0.28 to 0.46 s later. The likely reason is that 7,500 TLS clients reconnect at once, on the cores that also run the round.
A pause costs datagram clients almost nothing, because the second gateway's copy is already on its way. A TLS client has to wait for its early Claim to time out.
With loss, the slowest reply of a round took 3.2 to 3.7 s, which fits a client that lost both copies and had to claim. The generator drops only datagrams, so these runs say nothing about TLS under loss.
