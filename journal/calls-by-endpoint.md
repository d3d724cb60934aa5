# The servers' calls, by endpoint

**The problem.** On [thirty machines a position](reference-cluster.md#leads), a round made 307,000 to 457,000 calls between servers, and 340 to 500 handshakes. Position 1 was short of packets, and its intake collapsed.
We suspected small batches to the intake logs, and something that closed connections. **Both guesses were mostly wrong.**

## The counts

Each server now counts its calls by endpoint, and `bench` and `fleet judge` print them. These are thousands of calls a round, with 30 workers in each position and 90 gateways, from one run each.
The first column is from one machine, with three replicas a position and a trace of the callers. The others are from real machines at d23f7a95, which had the change below. Both of those runs were overloaded.

| endpoint | 60,000 clients, calm | 10,000,000 | the crowd | what makes it grow |
|---|--:|--:|--:|---|
| `/echo` | 10.6 | 103 | 128 | By reading: a gateway pings each worker that it waits for, up to 67 times a second in all |
| `/linktest` | 10.4 | 95 | 90 | The probe fetches up to 8 MB from each of two peers, in calls of 10 KiB |
| `/lookup` | 1.5 | 51 | 79 | Claims that come after the commit name every shard |
| `/exclusions` | 0 | 27 | 81 | Each lookup that misses an onion asks a replica for proofs |
| `/append` | 2.6 | 32 | 26 | Clients of other gateways name every shard |
| `/check` and `/poll` | 15.7 | 63 | 55 | Five replicas in place of three, and all are polled while anything is wrong |
| all | 57 | 405 | 492 | |

So the batches to the logs are under a tenth of the calls. **All of the servers' packets were about 9% of a machine's** in the run with 10,000,000, and about 3% on six machines. The rest are the clients'.

**The least that an intake needs** is small beside either. A gateway with 111,000 clients sends about 110 full batches to the worker on its own machine, which costs no packet on the link.
That worker copies them to another zone at most ten times a second, so about 130 times. Its 85 MB are about 1,400 packets if the link takes 60 KB in each, and their acknowledgements.

## The options

| option | numbers | built? |
|---|---|---|
| **Space the batches of late claims** | below | **yes** |
| Let each gateway name only one absent gateway's shard | By calculation, a gateway's quota for a shard of another is 7% of its usual clients, and it already uses half of that. To concentrate more would send honest clients to the draw | no |
| Let a batch for another gateway's shard wait 1.5 s, and not 0.5 | By calculation, 15 batches in place of 25 while uploads arrive. That is at most 3% of the calls, and takes a second from the time before a client repeats its upload | no |
| Fewer pings | A quarter of the calls, so about 2% of the packets. A gateway would find a dead worker later | no |
| Longer calls in the probe | Another quarter, within 0.75 s, and 4 s before a deadline. It needs a new endpoint beside the old one, and new thresholds for a slow link | no; it is the next to try |

## The gap between batches of claims

A gateway looked up a batch of late claims every 25 ms, with one call for each shard that they named. With 28 shards that is up to 1,100 calls a second, while its outcomes are leaving.
The next batch of participants' claims now waits 5 ms for each call of the last, up to 0.2 s. So it makes about 200 a second, and with five shards or fewer nothing changes.

On a fake clock, 1,000 claims a second over 28 shards made 1,200 calls in 2 s. They now make at most 428, and each has its reply within 0.2 s (`TestClaimsForAllShardsMakeFewCallsAndWaitLittle`).

We also ran 200,000 clients with 1% loss on 15 machines a position and 45 gateways, of which four were paused in turn. All shared four cores. The versions differed only in this change, and ran alternately, with no violation.

| three runs each | lookups a round | all calls | the worst round, s |
|---|---|---|---|
| before | 3,800, 3,121, 7,476 | 37,802, 37,371, 42,409 | 5.57, 5.47, 6.04 |
| after | 3,049, 2,530, 4,484 | 37,577, 37,029, 38,643 | 5.34, 5.05, 5.47 |

**That is a fifth fewer lookups at the median, and the ranges overlap.** We claim no gain in latency. The real machines did not run without the change.

**The first form was wrong** (266d066f). It kept each shard's lane occupied for the gap, so that further claims were set aside. A new claim could then take the lane just before those came back, and they waited for a second gap.
The test found that in about one run of seven. Commit de260080 leaves the claims in their queue.

## The handshakes

**We found nothing that closes a working connection.** [Stripes](stripes.md) are opened when they are first needed, three for each pair of workers. Whenever the roster changes, new pairs form, within position 1 and across the long links.
On six calm machines the roster stayed the same, and the third release, with 73 handshakes, had no stripes.

To check that, we traced every dial on 15 machines a position, with stripes forced on. One worker of each position was paused in each of three rounds, and a round made 161 handshakes on average.
After the start, about 800 dials were for connections that had never been open, some of them the test bed's own. Another 158 were for silent connections, while workers were paused. **Only two followed a connection that had closed.**
The real machines' dials were not traced, so there this explanation is an inference.

We left it so. At 3 ms each, 500 handshakes are 1.5 CPU-seconds over 90 machines. To open every stripe in advance would take about 13,000 more connections.
