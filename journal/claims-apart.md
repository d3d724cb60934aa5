# In a surge, claims wait apart

## The problem

In a tenfold surge with 1% loss, a reply that had to be claimed took up to nine periods, and a denial ten. The goals are two and four.
The model has 9,000 clients that grow to 90,000 in one round, a period of 6 s, and three gateways of 0.06 cores each. All the clients have tickets.

## Where the claims waited

We counted what one gateway read, queued, looked up and sent in each half of a period.

1. **In the kernel, where most were dropped.** Claims shared their queue with 300,000 requests for keys a round, and the queue lost eight or nine datagrams in ten. In the upload time the gateway also discarded the few claims that it had read.
2. **Behind the crowd's claims.** An accepted newcomer's ticket shows no upload, so its claim was in the same class as those of 41,000 clients that were left out. That queue was full, and each lane waited for the denials' signatures.
3. **At the pace.** An overloaded gateway paused eight times as long between batches, and did not make them larger. It answered about 900 such claims a second. A starved one also paused for a quarter of a period after each pass, however many cores it had.
4. **In the client.** One that had heard nothing at all sent four claims in the first period, when none could be answered. It then sent none until some request for keys was answered, which took up to five periods.

The workers and the replicas were not the limit.

## The choice

- **A claim says whether it yields.** A client that never saw *accepted* sets the first byte of its claim's padding. The mark only gives a place away, so a liar gains nothing, and older clients and gateways work as before.
- **Claims have sockets of their own,** and those that yield have others, and a class of their own in the gateway.
- **Outside the upload time, an overloaded gateway reads claims first.** It drops long requests that have waited for a quarter of a period.
- **Longer pauses bring larger batches,** and a starved gateway's pause follows from its cores.
- **A client that hears nothing** sends two claims in its first period, one in its third, and three or four in its fourth. One that is shed repeats a lost request for the share in the next period.

Two remedies are gone: the socket filter of a starved gateway, and the rule that discarded claims in the upload time.

## Results

The first rows are one run each, and each adds to the one before. The times are the slowest of any round.

| code | reply, s | any outcome, s | in, in the surge's first six rounds, % |
|---|--:|--:|---|
| before; two runs | 55, 39 | 62, 61 | 3.5, 16, 4.7, 15, 17, 14; and 1.1, 4.2, 2.7, 1.4, 3.5, 5.4 |
| the mark, the sockets, the class and larger batches | 9.7 | 49 | 1.6, 3.0, 2.3, 5.8, 4.7, 6.2 |
| whole queues for claims, none discarded, and fewer early claims | 9.0 | 30 | 1.5, 0, 0.9, 10, 15, 12 |
| claims first, and more of them in the fourth period; four runs | 8.4 to 10.2 | 22.6 to 23.7 | 1.7, 0, 0.5, 6.0, 14, 20 in one |
| stale requests dropped; three runs | 8.5 to 9.8 | 23.2 to 23.8 | 0.8, 0.2, 3.2, 0.7, 6.7, 9.7 in the worst, and 1.4, 3.2, 6.9, 4.3, 13, 21 in the best |
| a starved gateway's pause by its cores; final | 8.7 | 22.7 | 1.4, 0, 0, 6.0, 5.9, 7.8 |

So both goals are met, the second with little to spare: its last claims leave just before the fourth period ends. **The cost is in the surge's second to fourth rounds,** which take hardly anybody while the gateways tell those whom the first left out.

In the simulator, `TestOutcomesComeInTimeInATenfoldSurge` has a period of 30 s. Its slowest outcome took 122 and 187 s before, and under 98 s in ten runs afterwards.
With a third of the need, the last outcome took 100 s before, and at most 69 s in 15 runs afterwards. That test now meets its target for the share in one run of five, so it can no longer mark that as an expected failure. It demands the limits on time instead.
With thirty machines and a few slow hosts, one run each side by side had a 99.9% latency of 25.5 and 22.0 s in its slow rounds before, and 19.3 and 14.7 s afterwards. An earlier form took 31.1 and 15.4 s on a busy host.

## What failed

| attempt | result |
|---|---|
| Whole queues for a starved gateway's claims too | It spent its time reading them. With a tenth of the need, 7,046 and 7,061 outcomes were missing after 36 periods, against 182 before. With short queues, 0 and 272 were. |
| A silent client claims in every period | On a narrow link, 84% of the clients were back in the first round after a squeeze, where the test demands 99%. |
| [Requests for keys yield too](trials/keys-that-yield.patch) | The surge's first round took 20% of the clients in place of 2%, and the last denial came after 15 s. But those clients' own claims then delayed eight replies to 13 s, and the next two rounds took nobody. One run. |

We considered sealing claims with the ticket that *accepted* brings. That would prove the priority, but it links a client's two rounds, and the kernel cannot read it.

## What still stands in the way

- **A sudden tenth of the need** leaves nine uploaders in ten out at once. In the simulator the replies then come within two periods, but the last denial takes 5.4, against 6.4 before. Reading one claim and answering it take 13 µs there, so the denials alone need over two periods of the whole gateway. Its clients claim in the first quarter of each period, so its queue also overflows.
- **With 27 ms in a period,** as in the test bed's deep overload, no board is read. In one run the last outcome took 28 periods and none was missing, where it had taken 45 with 182 missing. [Bug 33](bugs/bug-33-overload.md#what-is-still-open) has the arithmetic.
- **A client whose onion got in, but which never saw *accepted*,** acts as one that was left out, so its reply has only the limit of four periods. In one of about sixty simulated runs a reply took 63 s. We infer that it was such a client's, and the test now judges the two apart.
- **A jam in front of the machine** drops all kinds alike, so [bug 793](bugs/bug-793-replies-wait-for-a-jammed-tunnel.md) is as it was: 5.8 to 6.3 periods in 15 runs. Its packets are newcomers' handshakes.
- **A flood in the client's own prefix** sends claims that nothing tells from the client's, so no order of service helps.
- **Clients return in nine to twelve rounds** after the crowd has left. The share takes most of those to rise.

## An independent check

An independent tester, a model, ran the clients and servers of 358ee502 and of 05ae1f83 in all four pairs, once each. No run had a violation.

In the first workload, 10,000 clients lost 5% of their datagrams, and 25% in two rounds, and one gateway was killed and another paused. Every pair took at least 99.5% of the clients in each round.
In the second, `overload-gateways` had a third of its need for three rounds, and 2% loss.

| clients | servers | 99.9% of the replies in the worst round, s | in, in the three rounds, % |
|---|---|--:|---|
| old | old | 86 | 26, 4.9, 3.4 |
| new | old | 85 | 29, 6.2, 4.7 |
| old | new | 74 | 21, 1.1, 1.0 |
| new | new | 23 | 20, 1.3, 0.9 |

So the cost in goodput comes with the new servers, and most of the gain only with the new clients too. The slowest reply of the last row took 74 s, which is over two periods.

At a load of 3, `TestBugGatewaysCarryWhatFitsInAnOverload` passed with a controller that let in only 7% of the clients. It now demands 11% from the fourth round on, and 27 runs had at least 19%.
