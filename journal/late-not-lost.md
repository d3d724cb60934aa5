# After a surge, replies are late and not lost

## The problem

In two deep overloads, some accepted onions had no outcome when the run ended. In one, the audience grew tenfold for ten rounds: outcomes came up to 232 s late, and four never came. In the other, position 1's links had a third of the bandwidth that it needed.
A run ends about three periods after its last deadline, so neither showed whether those replies were lost.

## The verdict

**We found no loss.** We did not have those runs' records, so we staged both cases again at a smaller size, and ran on after the load had gone. In every run, every accepted onion had its outcome, and so had every other upload. The checker found no violation.

The code agrees. A reply is kept for a day, whatever the load, and every gateway can look it up. A gateway under load drops claims, but keeps no mark that would refuse the next one. A client never stops claiming.
A line gives a round up only after its replies have expired, or if its program sends the message again.

The surges had 6,000 clients, and 60,000 in ten rounds, with a period of 4 s and a tenth on TLS. Each of three gateways was paused whenever it had used its share of a core. Each row is one run, on four cores of a busy machine, and its times are in periods.

| cores | loss | with [the fix](bugs/bug-466-claims-keep-their-phase.md) | rounds after the crowd | accepted | slowest reply to an accepted onion | slowest outcome of any upload |
|---|---|---|--:|--:|--:|--:|
| 0.025 | none | no | 28 | 36,594 | 0.9 | 19.3 |
| 0.014 | none | no | 32 | 12,979 | 1.4 | 22.3 |
| 0.025 | 2% | no | 18 | 14,049 | 14.1 | 22.6 |
| 0.025 | 2% | yes | 18 | 15,308 | 18.2 | 20.4 |
| 0.04 | 2% | no | 12 | 31,645 | 15.2 | 18.7 |
| 0.04 | 2% | yes | 12 | 47,063 | 12.3 | 15.3 |

In the run on narrow links, 20,000 clients had 4 Mbit/s a machine, of the 16 that they need, for nine rounds. Seven rounds aborted, and all 128,035 accepted onions had their outcomes.

## Why they are late

An accepted onion's reply is sent once, unasked, and nearly always arrives within a period. Only a client that loses it has to claim, and it then waits for three reasons.

1. **It queues with everybody who was left out.** A surge's first rounds leave tens of thousands of uploads out, and each of those clients claims once a period until it has a signed denial. A gateway favours a claim whose ticket shows a recent accepted upload. But all of a round's requests use the ticket from before its upload, so a newcomer's accepted onion is not favoured.
2. **That backlog outlasts the crowd.** A starved gateway answers one round of each class of claim in a pass, and then pauses for a quarter of a period. Meanwhile the same claims come again, and some clients were sent one outcome six times. The last outcome came 5 to 15 periods after the crowd had left.
3. **Claims kept their phase,** so some clients met the gateway's busiest moment every time. That is [bug 466](bugs/bug-466-claims-keep-their-phase.md).

Only the third was fixed then, and [the others later](claims-apart.md). With 0.04 cores, the last outcome then came five periods after the crowd, where it took nine. With 0.025, the gateways were starved, the second reason decided, and the fix gained nothing that one run can show.

## Clients return slowly

With 0.04 cores the gateways took all 6,000 clients before the surge, and under a quarter of them twelve rounds after it. With 0.025, 8% got in after 28 rounds.
The likely cause is in `gateway/estimate.go`. While some clients are silent, it lets its count of the clients fall by only 3% a round, so a tenfold crowd takes 75 rounds to forget. A gateway's fixed costs, which are large at this size, then seem to be those of a crowd that is shed.
The model in that file's tests has smaller fixed costs, and recovered within eight rounds. We left this to the controller that is to replace the estimate.

## Wrong guesses

- We first took the long waits for lost replies to accepted onions. Without loss on the links, they were all denials. The test bed's line of progress gives the time of a round's last outcome of any kind.
- We expected the claims' phase to explain the whole tail.

## Two replies of run 43

In [run 43](reference-cluster.md#thirty-machines-a-position), two accepted onions of the last round had no outcome when the generators stopped, 72 s after its deadline. Both were honest datagram clients, out of about 2,060,000. The links lost 1% each way, and the gateways were shedding clients.

**We found no way to lose a reply, and one way to be that late. But that way explains those two poorly, and their record is gone.**

### The tail that the timetable gives

An overloaded client sends no hedged claim, so 1% get no copy unasked. Each claim then fails with a chance of 2%. E was at its limit of 15 s, so the claims came at 15 to 22.5 s, 22.5 to 37.5 s, 37.5 to 60 s, and then every 15 to 22.5 s.
That fits the run: its last two rounds had 99.9% of their replies by 22 s, and the slowest of round 4 took 53 s.

These are the expected numbers of clients without a reply, calculated from the claims of 20,000 real state machines.

| seconds after the deadline | 30 | 40 | 50 | 60 | 72 | 90 |
|---|--:|--:|--:|--:|--:|--:|
| before | 216 | 8.0 | 3.7 | 0.15 | 0.038 | 0.001 |
| with [the fix](bugs/bug-790-too-few-claims-in-two-periods.md) | 216 | 6.3 | 0.37 | 0.0006 | 0.00001 | 0.0000002 |

So one round in seven missed the goal of two periods. But two clients at 72 s have a chance of under one in a thousand. They would be likely if the servers had been stopped at about 50 s, which we believe was not so, or if the real network had lost another 3% of the claims or their responses. Round 4 speaks against that.

### The search for another cause

Only a run's last round has no later upload to wake a client, so we suspected a lost timer, in the library or in the generator. We also suspected a claim that a gateway drops for good.
Reading both found neither. We then raised the loss, so that a small run has many claims, and followed each claim that an accepted onion's client sent by datagram over a period after the deadline.

| run | accepted, honest | such claims | lost by the emulated link | answered | neither |
|---|--:|--:|--:|--:|--:|
| the scale model with 15% loss, in the last round after a collapse and a lost zone; without the fix | 3,682 | 83 | 28 | 55 | 0 |
| loopback with 30% loss, four rounds of 8 s; with the fix | 356,206 | 8,117 | 4,148 | 3,969 | 0 |

In the first, four clients had no reply at the end, and the calculation gives 3.3. No client there was silent for longer than the timetable's 22.5 s. In the second, two of 459,000 waits were over 0.8 periods. We looked at one, which lasted a period, as when two old rounds take turns.
The first run's warm-up round stalled the ledger, and most claims for it got no response meanwhile. Ten of its 59,286 accepted onions had no outcome 192 s after the deadline. The three that we looked at were still claiming, and had lost three or more messages since the stall.

`bench` and `fleet judge` now print the requests and responses of such a client, what the emulated link dropped, and when the generator stopped. So another case can be explained from the output alone.

### The options

| option | result |
|---|---|
| Keep the hedged claim under overload | Reasoned. It is the load that shedding must remove. |
| Shorter gaps from 3/4 of a period after the deadline | Reasoned. In a round as slow as run 43's first, a third of all clients would send one more claim, at the next deadline. |
| Shorter gaps for every onion in its second period | While no outcome comes at all, a client sends 4.7 claims a period, where it sent 3.8. |
| Gaps of exactly P/4 | A claim could fall on the very instant at which a hold begins, and `test/observer` then saw twins differ at random. |
| **Random gaps of at most P/4, only for the oldest accepted onion** | **Chosen.** Under 4 claims a period while no outcome comes, and none is added in the first 35 s. |

In one run of the simulator's overloads at ten times the load, with gaps of exactly P/4, the slowest reply to an accepted onion took 23.2 s on starved cores and 22.5 s on narrow links. Denials took up to 179 s, which is [bug 33](bugs/bug-33-overload.md).
