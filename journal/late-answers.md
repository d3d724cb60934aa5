# Late Answers as a sign of congestion

## The problem

The target's crowd collapsed on thirty machines. In its third round, a machine of position 1 received 385,000 KeyQuerys and 340,000 long requests, out of 1,680,000 packets. It had about 45,000 arrivals a round.
The clients' histories showed responses that came 10 to 40 s late, and six copies of each upload. So those clients had not been told of any congestion. A gateway cannot see a queue in front of its machine.

## The choice

1. **A Welcome by datagram that comes over 3 s and P/10 late counts as saying *congested*.** So does such an Answer to a request for keys, unless another has come since the last request.
   The client then skips every second repeat and the hedged claim, and is slow to dial. The next prompt Answer ends that state.
2. **After its first try, a client that has heard nothing sends one KeyQuery in each, and not two.** It asks for the other half once the first has come, which costs a round trip if its first gateway was silent.
3. **After the third try, the waits grow fourfold,** and not twofold, to the same limit of P/2.

These are from `session/core`'s model, in which the gateways read each datagram 12 s late.

| for each newcomer | before | after |
|---|--:|--:|
| KeyQuerys in its first period | 13.0 | 6.0 |
| copies of its first upload | 5.8 | 3.0 |

In the simulator's cold starts with too few cores, at loads of 1.25 and 3, the share that got in changed by at most two points in any round. That was one run of each.
**We have not reproduced the collapse itself in a model,** so we do not know whether this is enough to end it.

## What was not changed

That collapse began when 46,000 clients of a machine sent 232,000 claims in 9 s, in a round that was later than its E of 2.6 s. Those claims were at most P/15 apart.
By the timetable, plain doubling would save only one claim of the five, and none of the first three, which make the peak. A lossy path needs the later ones, so the rule stays.
The cause is that S comes from the last round, and was too short for a crowd that had grown.
