# The reference cluster with spares, a probe and one pace

## The questions

These were written before any machine was borrowed. [The scale model](scale-model.md) now carries 10,000,000 clients in about 8 s, and a lost zone in 13 s. But its machines are all alike,
its links cost no processor time, and it has nine machines a position. [The last real runs](thirty-machines.md) collapsed because none of that was true.

On six machines a position:

1. Does a gateway find its pace by itself where the network is a tunnel that uses its own cores? Does a lost zone at 1,000,000 clients then cost at most 15 s?
2. Does the probe call healthy machines slow when their hosts are merely busy?
3. The first run showed that it does not: outcomes took 4 s while the cores were idle. Which of six paces, one on each machine, is fastest there?

On thirty, which no smaller cluster can stand in for, since each step waits for the slowest machine:

4. How long do ten rounds of 10,000,000 clients take, with no machine replaced by hand? In each phase, what do the machines do, and why is the last one last?
5. What do a lost zone at 5,000,000 and the target's crowd cost?

## The answers

**Thirty machines on busy hosts did not carry 10,000,000 clients, nor 5,000,000 with 1% loss.** The third release did no better on the same machines, so the cause is not a regression, but no target was met there.
Without loss, 5,000,000 all got in, and took 8.5 to 18.0 s. [Where the time goes](where-the-time-goes.md) has the phases, the limit and the obstacles.

Six machines a position, with the same load on each, took 8.2 to 10.2 s when calm, 17.0 s through a lost zone, and at most 11.1 s with the crowd. **For the second time, six machines did not predict thirty.**
A gateway did not find its pace there until we [changed its cuts](one-pace.md#on-a-real-tunnel). The probe's times for position 1's cores were noise on thirty: 0.2 to 335 s for one shard.

## The set-up

It was [that of the earlier runs](six-machines.md#the-set-up), with `pace_mbit = 1700`, no other pace, the default spares, and 4 cores for each 167,000 clients' generator. No machine was replaced.
Each configuration ran once, and [the outputs](../docs/data/reference-cluster.jsonl) have every run that was judged. They took 405 core-hours.
**Compare runs only within a set of machines, and even then with care:** the share of their cores that the hosts withheld changed by the minute, from 0 to 68%.

## Six machines a position

Times are each round's latency in seconds. At least 99.999% of the due clients got into every round. A lost zone is two machines of position 1, paused for 44 s just after the deadline, with 1,000,000 clients, a fifth on TLS, and 1% loss.

| run | set | code | load | latency |
|---|---|---|---|---|
| 33 | J | d174cfe7 | a lost zone | 8.8, **21.2**, 13.5, 9.7 |
| 34 | J | the same | 2,000,000 | 11.1, 11.0, 10.2, 11.0 |
| 35 | K | six trial paces, one on each machine | 2,000,000 | 8.2, 9.5, 9.2, 8.4 |
| 36 | K | the same, with `pace_mbit = 1000` | 2,000,000 | 10.3, 8.6, 9.1, 8.7 |
| 37 | L | milder cuts, [handshakes last](handshakes-last.md), [stripes](stripes.md) | 2,000,000 | 9.5, 9.0, 8.3 |
| 38 | L | the same | a lost zone | 5.7, **17.0**, 13.9, 7.7 |
| 39 | L | the same without stripes, on busier hosts | 2,000,000 | 10.3, 12.1, 15.1 |
| 40 | L | the same | the crowd, to 1,000,000, with no table servers | 3.7, 6.1, 8.6, 7.9, 7.7, 11.1 |
| 41 | L | stripes, and [helpers](sharing-a-peel.md) in every second round | 2,000,000 | with: 10.2, 8.9, 8.8; without: 9.3, 8.3, 9.5 |

We made three mistakes. Runs 33 and 34 had the interface's default queue, because we lengthened the wrong one. In run 33, we stopped the servers 24 s after the last deadline, while two clients were still claiming, and the judge reported both as *no outcome*.
One start before run 35 is void, since it lacked its program.

## Thirty machines a position

These all had set M. In position 1, three machines lost 37 to 49% of their cores over a minute that we sampled, and the tunnel took 1.2 cores of one that we looked at.

| run | code | load | latency, and the due clients that got in | violations |
|---|---|---|---|--:|
| 42 | 36b0a333 | 10,000,000 | The warm-up and round 1 aborted. Then 33.5, 25.9, 27.9, 16.7, 9.1, 6.6, 12.6, 14.6 and 14.6, with 49, 43, 42, 45, 24, 26, 38, 55 and 71% | 0 |
| 43 | the same | 5,000,000, a fifth on TLS, 1% loss; a zone is lost in round 3 | 35.4 with 98%, an abort, **50.2** with 85%, 22.2 with 50%, 21.7 with 52% | **2** |
| 44 | 6c501405, with the paces of [run 27](thirty-machines.md#thirty-machines) | the same, with no fault | an abort, 31.9 with 80%, 30.9 with 75% | 1,375 |
| 45 | 36b0a333 | the same, with no fault and no loss | 14.4, 8.5, 18.0, with everybody | 0 |

Run 43 had collapsed before its fault, so it says nothing about a lost zone. **Two accepted onions of its last round had no outcome when the generators gave up.** We did not keep the records, so we cannot say whether those replies were late or lost.
Run 44's violations were clients that had not been told, or had only one gateway's word, that they were left out. We did not run the crowd on thirty machines.

The controller now ends a collapse: run 42 committed nine rounds in a row, and every uploader learnt its outcome. But it shed too many and let them back slowly. Rounds with a quarter of the clients took 6.6 and 9.1 s, while 7,100,000 took 14.6.

## Leads

- **Position 1's packets decide, and most of them are TCP.** In 18 s around a deadline of run 45, one machine counted 1,440,000 TCP segments and 376,000 datagrams, although four fifths of its clients used datagrams. We do not know how many were the clients' and how many the servers'.
- **The gateways cost 90 µs for each upload in run 45, and 49 in the first round of run 33,** with the same load on each. A profile of one machine had TLS handshakes at a ninth of its servers' time, in a round with no fault. So clients were dialling again.
- **Servers made 340 to 500 handshakes with each other in each round,** against 73 in run 44 and none on six calm machines. Something closes their connections, and a new one begins in slow start.
- **One percent of loss made the difference between runs 45 and 43,** unless the hosts did. The test bed gives every position 1 machine three gateways, because of its limit on open files, and each has its own connections and batches.
- The scale model has neither a tunnel whose cost grows with its peers, nor cores that come and go by the second. It must have both before it can predict these runs.
