# The reference cluster

## The questions

These were written before any machine was borrowed. One machine cannot answer them, because its links cost almost nothing and its clients share the servers' cores.

On six machines a position:

1. [A lost zone cost a round 19 to 38 s](six-machines.md#why-failures-cost-so-much). How many of its handshakes are wasted or needless, and which timeouts and limits prevent that?
2. Do 16 cores a position carry 2,000,000 clients if they are eight machines, and so have twice the network of four?

On thirty machines a position, which no smaller cluster can stand in for, since each step waits for the slowest machine:

3. How long do rounds of 10,000,000 clients take, when calm and when one machine of each position fails?
4. What does a lost zone cost with 5,000,000, and how long do rounds of 2,000,000 take?

## The answers

**The reference cluster carried 7,000,000 clients, and did not carry 10,000,000.** With 7,000,000, five calm rounds took 6.6 to 8.4 s, and one with a failed machine in each position took 11.3 s.
All four runs with 10,000,000 collapsed, the best of them in its fifth round. So [six machines](six-machines.md) did not predict thirty.

With 5,000,000, a lost zone cost no round, and at least 99.6% of the uploads got in. But at position 1 it made a round take 34 to 37 s, against a target of 15.
Rounds of 2,000,000 took 3.1 to 3.7 s, against 2.5. Eight machines of 2 cores a position did not carry 2,000,000 from a cold start.

## The set-up

It was [that of the earlier runs](six-machines.md#the-set-up), with 3 or 4 cores for each 167,000 clients' generator. Thirty machines a position had the full noise and 15 table servers each.
There were four sets of machines, F to I, all with IFMA. F was Zen 4, and the others Zen 5. From run 16 on, we first wrote to half of each machine's memory, because first use cost 3.5 s for each GB.

**The hosts were busy.** At almost any time, one to four of set H's 90 servers had one or two of their four cores withheld, and which ones changed within minutes.
We replaced the slowest: two before run 26, and three before run 28. Others took their place.

Each configuration ran once. [The outputs](../docs/data/thirty-machines.jsonl) have the settings of each run that was judged. All these runs took 593 core-hours.

## A lost zone, on six machines

There were 1,000,000 clients, a fifth of them on TLS. A zone of position 1 was paused for 44 s, just after the second measured deadline. That needs 66,700 handshakes. Runs 17 to 22 also had a few unrelated fixes that followed ace36617.

| run | set | changes to ace36617 | a machine's pace | calm, s | with the failure, s | dials, and handshakes |
|---|---|---|--:|--:|--:|---|
| 14 | F | none | 168,000 | 27.98 | 50.65 | |
| 15 | F | D, W, T, E, P | 168,000 | 17.26 | 39.11 | |
| 16 | F | D, W, E, P | 168,000 | 20.72 | 45.74 | |
| 17 | G | K, D, W, E, P | 168,000 | 4.85 | 30.57 | 75,841 and 67,302 |
| 18 | G | K, D, P | 96,000 | 4.06 | 14.03 | 68,792 and 68,589 |
| 19 | G | K, D | 96,000 | 4.20 | **10.51** | 66,651 and 66,630 |
| 20 | G | K | 96,000 | 4.22 | 22.11 | 100,858 and 66,672 |

| | change | result |
|---|---|---|
| D | A dial's first timeout is at least 5 S (9949e277). | **Kept.** Runs 19 and 20 differ only in this. Without it, half of the displaced clients gave up in the queue and dialled again, and two machines dropped about 60,000 packets each. |
| W | Claims spread over 4 S − 3 s. | It probably caused run 17's tail, where dropped outcomes had to be claimed. A narrower form came back, below. |
| T, E | Longer timeouts for claims over TLS, and for the early claim. | Not kept. In run 19 no client of a healthy gateway dialled, so they had nothing to prevent. |
| P | Gateways get `GOMAXPROCS=2` and a lower priority. | Not kept. Run 19 was faster without it. |
| K | S counts requests for the next round's keys (17869fee). | Removed in 4d1b9c0f; see run 23. |

**Our wrong guesses** were P and E, which the earlier page had recommended. T, E and P were a line each in a scratch build.

Runs 14 to 16 show only a bad cold start. The first loaded round had S = 0, committed late, and spoilt the next two. Only 37% to 99.7% of the uploads got into their first measured rounds.
**Run 14 had 706 violations:** at its end, 673 clients had only one gateway's word that they were left out, and 33 had none. No accepted onion lacked its reply.

Runs 21 and 22 had 2,000,000 clients, and one machine of each position was killed for 44 s. With K and D, the rounds before, with and after the failure took 6.01, 17.26 and 14.17 s.
With W too, they committed at 4.2, 10.7 and 9.2 s, where run 21's had at 4.2, 10.4 and 7.2. Run 22 was not judged, because our script gathered it before two load hosts had ended.

## Thirty machines

| run | commit | clients | result |
|---|---|---|---|
| 23 | 9949e277 | 10,000,000 | **Collapsed.** Rounds 1 and 2 committed at 17.5 and 19.5 s, and rounds 3 and 4 aborted. We stopped it. |
| 25 | 4d1b9c0f | 10,000,000 | **Collapsed.** Round 1 committed at 19.8 s, and round 2 did not. We stopped it. |
| 26 | f7c3779d | 10,000,000 | **Collapsed.** Four rounds committed at 8.7, 8.2, 11.6 and 10.6 s. All their clients had replies, the last at 22 to 33 s. Round 5 committed at 24.8 s. Of the next ten, five aborted, and five had 59% to 94% of the uploads. |
| 28 | f7c3779d | 10,000,000 | **Collapsed,** with a lower pace. Round 1 committed at 14.2 s, four aborted, and the next three had 60% to 85% of the uploads. We stopped it. |
| 27 | f7c3779d | 5,000,000, a fifth on TLS | 8.90, **33.96**, 24.54 with 99.60% in, 8.60, **8.24**, 9.89, 8.71, **37.07** with 99.84% in |
| 30 | 73d936f1 | 7,000,000 | 8.40, 6.71, 6.64, 7.24, 7.04, and **11.28** with one machine of each position killed |
| 31 | 13d2d771 | 2,000,000 | 3.28, 3.70, 3.12, 3.43, 3.09 |

Runs 27, 30 and 31 had no violation. **No run of 10,000,000 was judged,** so their figures are from the servers' traces and the generators' own counts. We ended run 26's generators 40 s after its last round, while they still waited for outcomes.
Runs 24 and 29 are void, because we started their hosts too late.

In run 27, ten machines of position 1 were paused just after the second deadline, ten of position 3 were killed in the fifth round, and ten others of position 1 were paused 6 s before the last deadline. Each fault lasted 44 s.
The first needed 336,000 dials, which is one for each displaced client, and nearly all were done within 10 s. Half of the replies had come by 12 s. The tail was probably the clients of a slow machine that dropped 142,000 packets.
13d2d771 has since shortened the gaps between their claims, and was not run at this size.

## Why 10,000,000 collapse

A machine's tunnel passed about 140,000 packets a second when it had 150 peers, and 220,000 when it had 29. So position 1 had much less to spare than on six machines.

1. Every step waits for the slowest of thirty machines. In run 26's second round, the median machine of position 2 had its input at 0.87 s, and the last at 2.8 s. In the fifth, one machine of position 1 had half of its cores withheld, and took 10.7 s to decrypt.
2. The late round meets the clients' claims and, from 15 s on, the next round's uploads. Those fill position 1's tunnels.
3. Pings and pieces are then late, so workers ask backups, which fetch whole shards. Each machine carried 0.5 to 2 Gbit/s of that.
4. The next round starts late and aborts. The gateways shed clients, the network recovers within about five rounds, and it collapses again when most are back.

| change | what it did |
|---|---|
| Until its first round with clients, a paced gateway announces the S of its share of the capacity (4d1b9c0f). | The generator's lean clients never ask for keys, so K had counted a tenth of them. With this, the hedged claims' peak fell from 195,000 packets a second to under 70,000, and position 1's median machine had gathered at 0.67 s, not 2.9. The round was no faster. |
| Claims spread over 3 S − 2 s, and a full gateway's early claims over S − 2 s (f7c3779d). | From position 2's replies until the commit took 7.5 s in run 25. It took 1.1 to 1.7 s in run 26's first four rounds, and 3.8 s in run 28's first. We replaced two machines at the same time. |
| Later claims follow after 3 S − 2 s, and not twice that (13d2d771). | [An independent trial](longer-waits-tried.md) found the long gaps. The short ones of 73d936f1 made the model's slow round take 13.2 s, and these take 11.9. |

These waits have [costs](longer-waits-tried.md) wherever S is over a second. Clients that change their address get replies about 4 s later, and TLS clients that meet two silent gateways can miss a round. The latter is an open bug.
Its obvious fix is to keep the short timeout while an upload waits. That would bring back the wasted dials when a zone fails before the deadline, which we could not measure.

## 16 cores a position

Run 32 had set I, 13d2d771, the full noise, and 2,000,000 real handshakes within 60 s. **It failed.** Its three rounds committed, with 6%, 25% and 23% of the uploads, and took 11.8, 21.7 and 22.7 s.
The gateways fell behind during the handshakes, and each machine's sockets then dropped about a million datagrams a round.
**It had 1,053,170 violations:** 70 s after the last deadline, 694,179 uploads that were left out had no outcome, and 358,991 had only one gateway's word. That is [bug 33](bugs/bug-33-overload.md). Every accepted onion had its right reply.

So more and smaller machines were another wrong guess. They were worse than [four of 4 cores](six-machines.md#every-run).

## What would close the gaps

None of these was tried.

- **Do not hedge when everything is late.** Step 3 turns one slow round into several aborted ones. The hedges' budget should count bytes, or stop while a worker's own interface is full.
- **Leave a slow machine out of the roster,** and not only a dead one. Its speed must then be judged without the timing of any mixing step.
- **Send fewer packets.** Hedged claims and second copies are two of a client's five packets in a round.
- **Use machines with their own cores, and a network that costs none.** The tunnel took up to one core of four, and the host half of another. If no machine had been slower than the median one, we estimate that a round of 10,000,000 would have taken about 8 s.
