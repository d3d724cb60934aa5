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

Only the third is fixed. With 0.04 cores, the last outcome then came five periods after the crowd, where it took nine. With 0.025, the gateways were starved, the second reason decided, and the fix gained nothing that one run can show.

## Clients return slowly

With 0.04 cores the gateways took all 6,000 clients before the surge, and under a quarter of them twelve rounds after it. With 0.025, 8% got in after 28 rounds.
The likely cause is in `gateway/estimate.go`. While some clients are silent, it lets its count of the clients fall by only 3% a round, so a tenfold crowd takes 75 rounds to forget. A gateway's fixed costs, which are large at this size, then seem to be those of a crowd that is shed.
The model in that file's tests has smaller fixed costs, and recovered within eight rounds. We left this to the controller that is to replace the estimate.

## Wrong guesses

- We first took the long waits for lost replies to accepted onions. Without loss on the links, they were all denials. The test bed's line of progress gives the time of a round's last outcome of any kind.
- We expected the claims' phase to explain the whole tail.
