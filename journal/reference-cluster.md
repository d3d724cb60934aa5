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

Run 43 had collapsed before its fault, so it says nothing about a lost zone. **Two accepted onions of its last round had no outcome when the generators gave up.** We did not keep the records, so we cannot say whether those replies were late or lost. [A later search](late-not-lost.md#two-replies-of-run-43) found only late ones.
Run 44's violations were clients that had not been told, or had only one gateway's word, that they were left out. We did not run the crowd on thirty machines.

The controller now ends a collapse: run 42 committed nine rounds in a row, and every uploader learnt its outcome. But it shed too many and let them back slowly. Rounds with a quarter of the clients took 6.6 and 9.1 s, while 7,100,000 took 14.6.

## Leads

- **Position 1's packets decide, and most of them are TCP.** In 18 s around a deadline of run 45, one machine counted 1,440,000 TCP segments and 376,000 datagrams, although four fifths of its clients used datagrams. We do not know how many were the clients' and how many the servers'.
- **The gateways cost 90 µs for each upload in run 45, and 49 in the first round of run 33,** with the same load on each. A profile of one machine had TLS handshakes at a ninth of its servers' time, in a round with no fault. So clients were dialling again.
- **Servers made 340 to 500 handshakes with each other in each round,** against 73 in run 44 and none on six calm machines. We thought that something closed their connections, but [they are first uses](calls-by-endpoint.md).
- **One percent of loss made the difference between runs 45 and 43,** unless the hosts did. The test bed gives every position 1 machine three gateways, because of its limit on open files, and each has its own connections and batches.
- The scale model has neither a tunnel whose cost grows with its peers, nor cores that come and go by the second. It must have both before it can predict these runs.

## The next questions

These too were written before any machine was borrowed.

6. On six machines a position, with 1% loss: which packets does a machine of position 1 handle in each second of a period, by peer and by kind? One machine cannot show the repeats that a full tunnel causes.
7. On thirty, with the changes that follow from that: does the intake of 10,000,000 clients hold, and what do a lost zone at 5,000,000 and the target's crowd cost?

## The next answers

**No row of the target was met.** These runs took 638 core-hours, and [the outputs](../docs/data/reference-cluster.jsonl) have each one. The set-up was as above, and no machine was replaced.

### The packets of position 1

We sampled one packet in 64 on each machine. These are thousands of packets in a round of run 46, with no fault, for 133,000 clients on datagrams and 33,000 on TLS.

| | uploads and Answers | claims | outcomes, and responses to claims | bare acknowledgements | all |
|---|--:|--:|--:|--:|--:|
| in | 146 by datagram, 37 by TLS | 134, 37 | | 130 | 519 |
| out | 146, 35 | | 267, 83 | 77 | 640 |

A TLS client cost about 12 packets, and a datagram client 5. The servers' own packets were 3% here, and 9% on thirty machines. That led to [fewer dials and acknowledgements](needless-dials.md).

### The runs

Six machines had 1,000,000 clients, and lost a zone in the third round. The thirty were set P, whose 90 servers had **no AVX-512 IFMA**, so they are slower than set M and than the sizing rule assumes. Their hosts withheld under 10% of most machines' cores, and 10 to 37% of a few.

| run | machines | code | load | latency, s, and the due clients that got in | violations |
|---|--:|---|---|---|--:|
| 46 | 6 | 358ee502 | a lost zone | 7.9, 8.0, **25.7** | 0 |
| 47 | 6 | 266d066f | the same; two machines had half of their cores withheld | 6.1, 12.1, **27.3**, 12.3 | 0 |
| 48 | 30 | d23f7a95 | 10,000,000 | An abort; then 19.9, 21.9, 14.6, 9.1, 10.9, 17.6 and 19.6, with 12, 46, 45, 46, 60, 81 and 93%; then two aborts | 9 |
| 49 | 30 | the same | the crowd, without table servers | 4.5, 29.1, 48.4, 67.3 and two rounds with no figure, with 100, 100, 38, 27, 21 and 17% | 3,511,539 |
| 50 | 30 | 1b58537c | 5,000,000, a fifth on TLS, 1% loss; a zone is lost in round 3 | 20.2, 21.5, two aborts, and 21.1 with 80% | 8 |
| 51 | 30 | the same | 5,000,000 | 11.6, 10.3, 11.7, 11.7 | 0 |
| 52 | 30 | 358ee502 | the same | 9.2, 8.2, 8.4, 8.3 | 0 |
| 53 | 30 | e71e5139 | the crowd | 7.4, 16.6, 43.8, an abort, 50.6 and no figure, with 100, 100, 98, 69, 26 and 23% | 1,527,092 |
| 55 | 30 | 32350964, with the earlier window of hedged claims | 5,000,000 | 7.3, 17.8, 17.5, 10.1 | 0 |

Run 54 was the same as 55, and is void: our script deleted its records. Rows without shares had at least 99.98% in.

- **Most violations are clients that were not told that they had been left out.** But in runs 49 and 53, **1,644 and 1,155 accepted onions had no outcome** when the generators stopped ([bug 793](bugs/bug-793-replies-wait-for-a-jammed-tunnel.md)).
- **Run 48 collapsed twice,** since the controller let clients back although rounds already took over 15 s. It now [stops short](after-a-jam.md#on-thirty-machines), which only a model has exercised.
- **Runs 51, 52 and 55 do not show whether the recent changes help or harm a calm round.** Run 55 had the quickest round of the three, and also the slowest, in which one machine of position 1 had 43 to 54% of its cores withheld. We [took one change back](hedges-after-the-uploads.md#why-we-took-it-back).

### Why the crowd collapses

1. While it grows, 1,500 visitors a second reach each machine, and fill 85% of its cores.
2. The round is then later than announced, so its clients claim. In run 49 that was 26,000 datagrams a second, and 11,000 requests over TLS.
3. The tunnel queues packets for 10 to 40 s, in front of the kernel, where no order of service helps. Clients that hear nothing ask again, and dial.
4. From then on, each machine receives its limit of about 50,000 packets a second. About half are dials that never finish.

Between runs 49 and 53, requests for keys fell from 280,000 to 119,000 for a machine and round, and the jam came one round later. The SYNs did not fall: 250,000, and then 289,000.

### What to try next

- **The kernel repeats each SYN while the queue holds it,** and every copy draws a response. We infer that from five SYNs for each connection that sent anything. A limit on those repeats is untried.
- **Every visitor fetches the edition over TCP,** even if it uses datagrams. A site could bring it along, and a machine without a gateway could serve it.
- **A late round makes every client claim.** A gateway could instead announce a new E, which needs a change of protocol.
- **One slow worker in a position costs 2 to 4 s,** and a host's load changes faster than the probe runs.
- **Uploads use 12 s of the period.** A wider window would lower their peak in proportion, but a reply then misses the next onion more often.

## The third set of questions

These were written before any machine was borrowed. [The model of slow hosts](slow-hosts.md) no longer collapses, but its pings weigh fifty times too much, and its shards are fifty times too small.

8. With no machine replaced by hand, do ten rounds of 10,000,000 clients now commit, with 99.9% in? How long do they take, and why is the last machine of each phase last?
9. What does a lost zone cost 5,000,000 clients with 1% loss, now that TLS clients no longer check their links on full gateways?

These were written once the first two runs had ended, while we still held their machines.

10. The hosts differ from one borrowing to the next. Does 358ee502 carry 10,000,000 clients on these machines too?
11. Five or six workers of positions 2 and 3 were slow in every probe, and each position has two spares. Are rounds quicker with six?
12. Does the target's crowd still collapse?

These were written once those had ended.

13. Run 57's TLS clients were late after the lost zone. Do checks that are spread over twice S cure that, and does the network still hold with them?
14. Every run of 10,000,000 clients since d2ca70bf has collapsed. Is that the hosts, or the pace's [senders that take no turn](extra-time-traced.md#the-convoy)?

## The third answers

**Thirty machines carried 10,000,000 clients for ten rounds, with nobody left out, where 358ee502 collapsed. No target for latency was met, and once the hosts got busier, five runs of six with that load collapsed.**

All runs had one set of machines, with AVX-512 IFMA and three gateways on each machine of position 1. No machine was replaced, and each configuration ran once. They took 685 core-hours, and [the outputs](../docs/data/reference-cluster.jsonl) have each run.
The rows are in the order of time. **The hosts got busier from run 61 on,** so runs 65 and 77 repeated run 56. A *lost zone* is ten machines of position 1, paused for 44 s just after the third deadline, with 5,000,000 clients, a fifth on TLS, and 1% loss.

| run | code | load | latency, s, and the due clients that got in | violations | calls a round |
|---|---|---|---|--:|--:|
| 56 | d2ca70bf | 10,000,000 | 12.4, 14.0, 12.5, 11.3, 10.4, 13.5, 12.0, 11.2, 11.5, 11.1 | 0 | 143,235 |
| 57 | the same | a lost zone | 7.9, 7.0, **26.6**, 13.1, 8.1 | 0 | 176,411 |
| 58 | 358ee502, with clients that claim for longer | 10,000,000 | Three aborts, then 20.3 with 68% | 0 | 404,965 |
| 59 | e7930d37 | the crowd, without table servers | 4.4, 10.9, 13.5, 17.5, 11.5, 9.3, with at least 99.83% | 0 | 215,478 |
| 61 | the same | 10,000,000, with six spares | 14.3, two aborts, 31.3 with 44%, 16.4 with 39% | 0 | 339,028 |
| 62 | with [spread checks](trials/spread-checks.patch) | 10,000,000 | The warm-up and round 1 aborted, and two rounds took 28 and 38%. We stopped it | not known | 455,111 |
| 65 | d2ca70bf | 10,000,000 | 14.2, 14.3, 20.6, and 22.3 with 84% | 0 | 239,982 |
| 67 | with spread checks | a lost zone | 8.3, 8.6, **35.6**, an abort, 22.7 with 81%. We stopped it | 1 | 266,414 |
| 70 | aea46516 | a lost zone | 10.7, 9.3, **33.9**, 20.4 with 99.4%, 19.0 with 99.8% | 0 | 276,358 |
| 71 | the same | 10,000,000 | An abort, then 33.4, 27.9 and 21.0, with 37, 33 and 41%. We stopped it | not known | 521,900 |
| 72 | the same, with a turn for every batch | 10,000,000 | The warm-up and round 1 aborted, and round 2 took 23%. We stopped it | not known | 339,287 |
| 77 | d2ca70bf | 10,000,000 | 44.3 with 52%, and 31.6 with 20%. We stopped it | not known | 389,485 |

Rounds without a share had everybody in. The other numbers were given to runs that never started.
In every run that we did not stop, each accepted onion had its outcome. Runs 62, 72 and 77 were stopped with a round in progress, so their millions of violations say nothing about losses. **Run 71 was stopped 102 s after its last deadline, and 161 accepted onions still had no outcome,** as in [bug 793](bugs/bug-793-replies-wait-for-a-jammed-tunnel.md). Run 67's violation was a client that had only one gateway's word.

- **Questions 8 and 10.** [Where the time goes](where-the-time-goes.md#thirty-machines-since-the-changes-for-slow-hosts) has run 56's phases. Its servers took 855 CPU-seconds a round, against run 58's 1,297. They still made 169 handshakes a round, all for a first use, since the rosters kept changing.
- **Question 9.** After the lost zone of run 57, 99.9% of the datagram clients had their replies in 13.8 s, and of the TLS clients in 29.1 s. Those noticed late, and their handshakes then [waited](handshakes-last.md) behind the outcomes and the next intake.
- **Question 11** has no answer. Fewer shards give each intake log more uploads, and machines of position 1 with 30 to 38% of their cores withheld jammed in the intake.
- **Question 12.** The crowd no longer collapses, and misses its 12 s in two rounds of six.
- **Question 13.** They did not cure it, and both runs with them had an abort. The hosts changed between runs, so that is weak evidence, but the simulator agrees. We left the checks out.
- **Question 14.** It is the hosts. The code collapsed with turns too, and so did the code of run 56.

### How a run collapses now

We saw two ways, and both are [bug 1070](bugs/bug-1070-briefly-slow-machines-collapse-a-wide-network.md).

1. **A machine of position 1 loses a third of its cores or more for a whole intake,** and jams. That began runs 61 and 62.
2. **A round commits after 12 s, and its outcomes run into the next intake,** which begins at 15 s. Run 71's first intake was calm on every machine. From the commit on, the two machines that we looked at sent 75,000 to 105,000 packets a second for nine seconds, where a calm intake needs 31,000.
   For the first three, 10,000 to 42,000 of them were TCP's repeats, and about 40,000 a second came in. Second copies are meant to be left out then, but that rule waits for a queue, and a gateway cannot see a tunnel's.

### What to try next

- **Leave the second copies of a late round out behind a tunnel too,** and pace the outcomes over TLS so that TCP does not repeat them.
- **Take less from a machine of position 1 that is short of cores during the intake.**
- **Let a TLS client's handshake through sooner after a lost zone,** if it is owed an outcome.
- **Give the slowest peel less to do.** It costs 1.3 s at each of two positions.

## The fourth question

This was written before any machine was borrowed. Six machines would not do, since their tunnels cost less, and they have twice failed to predict thirty.

15. With a slower `pace_mbit`, rounds of 10,000,000 clients commit after about 12 s. Does leaving out their second copies keep the next intake whole?

## The fourth answer

**The question has no answer, since we could not make rounds late by the right amount.** The hosts decided a round's time more than the pace did. So [the change](trials/no-late-second-copies.patch) is not merged.

These runs had a new set of machines with AVX-512 IFMA, and 10,000,000 clients. They took about 180 core-hours. Run 91 was to be ten rounds of the merged code.

| run | code | `pace_mbit` | commits, s, from the warm-up on | latency, s, and the due clients that got in | violations |
|---|---|--:|---|---|--:|
| 80 | with the change | 1,000 | 17.6, an abort, 9.9 | Round 2 took 25%. We stopped it | not known |
| 82 | the same | 1,700 | 8.0, 9.0, 8.8 | 13.4 and 14.3, with at least 99.99% | 0 |
| 85 | dbc2d124 | 1,150 | 10.0, 10.0, 6.9 | 13.5 and 11.0, with at least 99.98% | 0 |
| 91 | the same | 1,700 | Two aborts, 20.1, two aborts | 27.6 with 27%. We stopped it | not known |

**So the merged code has carried two rounds of this load, and not ten.** Run 56 had an earlier form of the same changes. Of all eleven runs with this load and any form of them, four had no abort and no round with under 80% in.
In run 91, two machines of position 1 had 33 and 46% of their cores withheld through the first intake. Thirty machines of four cores have no margin for 10,000,000 clients, when a tunnel takes their cores and the hosts withhold some.
