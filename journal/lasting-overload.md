# Gateways that stay short of CPU time

This page records the first attempts. Some of its conclusions were wrong, and [bug 33](bugs/bug-33-overload.md) has the design that was built.

## The problem

A run with [too few machines](version-5-runs.md#fewer-machines) had reported 800 violations whose kind we failed to record. They might have been wrong answers, so we reproduced the overload on one machine.

The fault `slow` did not do that: at a factor of 30, every upload still got in. So we used `taskset` to put three gateways on one core, beside busy loops, from the first measured round to the end of the run.
A tenth of the clients used TLS, their round trip was 40 ms, and each run had ten rounds. Every run below **failed**, because the overload never ended and some outcomes were still outstanding.

## An outcome that the client could not open

There were 150,000 clients and a 10 s period, and the gateways got a third of the CPU time that they needed. No run lost, doubled or misrouted a message.

| commit | uploads that got in | no outcome | no board | undelivered | of those, with no refusal |
|---|---|---|---|---|---|
| 35f8fdf, as in the failed run | 2.1% | 1,464 | 9 | 9,332 | not counted |
| dd474d7 | 3.4% | 4,001 | 6 | 17,817 | 9,422 |
| d31185b | 3.5% | 2,185 | 5 | 3,164 | **0** |

So the 800 were probably *undelivered*: an outcome reached the client, and not its application. The records showed two causes.

- **A defect in the client.** A gateway sends the outcome under the key of the latest request that reached it. These gateways read an upload seconds late, and dropped the requests that followed it.
  The client kept only six keys for a round, so it had discarded that one. It now keeps 32, which also replaced two exceptions to the old rule (d31185b).
- **The load generator's own claims.** When an upload over TLS is finally refused, the client tells its application so, and ends the request. The generator then claims the onion anyway, to check the refusal.
  An outcome for the ended request counts as undelivered if that further claim is never answered. All of the last row's cases had a refusal, and those that we read were of this kind. The checker [no longer counts them](bugs/bug-35-the-checker.md).

## Getting more uploads in

Here there were 240,000 clients and a 7 s period, and the gateways got about two thirds of the time that they needed. The first round took 58 to 85% of the uploads, and later ones far fewer.

A profile showed that the goroutines that read datagrams had 18% of the gateways' time, and those of TLS connections 37%. Go's scheduler is fair to goroutines, and datagrams have only four.
We guessed that starving them made clients turn to TLS, and that this was the whole collapse. Each line below is one run.

| design | commit | uploads that got in, rounds 2 to 10 | no outcome | latency in the median round, s |
|---|---|---|---|---|
| **unchanged** | d31185b | 10 to 17% | 108 | 7.4 |
| again | | 11 to 15% | 151 | 9.0 |
| The poller wakes 32 connections, and then yields | 6fd3877 | 3 to 12% | 38 | 2.8 |
| again | | 2 to 12% | 42 | 2.7 |
| Each handshake's turn is followed by 50 ms of rest while datagrams wait | 6aab0cb | 12 to 18% | 24 | 6.2 |
| both | 1324da8 | 5 to 15% | 9 | 2.8 |

**The guess was wrong, and we kept neither change.** With shorter queues, the time went to handshakes, which then took 30% of it. With both changes, datagrams got 31%, and accepting connections and their handshakes still took 20%.
Those who got in had their replies sooner, but no more got in. In every run, a third or more of the onions were never sent, because their clients lacked the round's announcement or a connection.

The announcement comes with Accepted, so a client that misses one round needs two answered requests to get into the next. A gateway that drops requests at random wastes most of its work on clients that get only one.
**Next, we would shed whole clients, and not single requests:** answer only a share of the serials in each round, and ignore the others' requests before decrypting them. [Something like that](bugs/bug-33-overload.md) was built later.

## Recovery

We concluded that an overload which ends does not last. **That was wrong.** In these runs the gateways got far more time than they needed afterwards. With half as much again, one slow round left them at a tenth of the uploads for good.
Each of these is one run at dd474d7, with a 10 s period and no violation.

| overload | uploads that got in afterwards, by round |
|---|---|
| 220,000 clients, and all servers on one core for five rounds, which is half of their need. They then get eight cores. One round aborted. | 70.7%, 100%, 100% |
| 180,000 clients, and the gateways on one core, of which they need 60%. For three rounds they get a sixth of it. | 46.5%, 99.6%, 99.7%, 100% |
