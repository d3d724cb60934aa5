# Leaving a full gateway that is silent

The code was added in e1ba93b6 and 7889115b.

## The problem

On six machines of four cores a position, with 18 gateways and 1,000,000 clients, a fifth of them on TLS, we paused one zone's gateways.

| the pause | commit | 99.9% by datagram | 99.9% over TLS | uploads in |
|---|--:|--:|--:|--:|
| just after the deadline | 5.7 s | 11.4 s | 18.0 s | 100% |
| 6 s before it | 7.0 s | 10.2 s | 14.1 s | 99.08% |

## The causes

**Every timeout on a connection included S.** A gateway with 55,000 clients and a pace of 56,000 datagrams a second announces 2 s. So an upload's timeout was 3.6 s, and those of the last 3.8 s had no time for another gateway.
By calculation that is 0.9% of all uploads. The first claim waited up to S too, and then S more for its response. No model of a silent gateway's TLS clients had set S, and gateways on one machine are not paced.

**The load generators set the tail.** About 67,000 clients needed handshakes, and 24 cores made all their ends. Each of the twelve machines had on average under a tenth of its time idle, from 3.6 s until between 12.4 and 17.6 s.
The gateways' machine that we looked at had about one core idle from 8 s on, and two from 12 s. So the run does not show what the gateways can do. We believe that the same shortage delayed the last datagram clients, since every gateway had sent its outcomes by 8.4 s.

## The changes

The model is `failover_test.go` in package `core`, with S = 2 s, a commit at 3 s, and handshakes that cost no processor time.
The real runs had 6,000 clients, half of them on TLS, and paused two of six gateways. Those were built with a pace of 900 a second, for an S of about 2.2 s. Each ran once, on three shared cores, and committed within 0.7 s.

| change | the model | real processes |
|---|---|---|
| A late upload waits for a third of the time that is left, and at least a second. | 100% get in, and not 96% | 100%, and not 98.4% |
| The early claim allows S/4 for a queue, and not S. | With E = 5 s, the last reply comes at 3.05 s, and not 4.45 | |
| That claim is sent if E + S is over 4.5 s, and not only if E is. | With E = 4 s, at 3.05 s, and not 9.47, together with the row above | 6.87 s, and not 7.29 |
| It is also sent if S is over 1 s. | | 2.36 s, and not 6.87 |
| The first four dials avoid a silent connection's zone. | If two dials time out in queues, 16 s, and not 37 | |

The third row was a wrong guess: with E = 1.1 s no client sent the early claim, and S was still paid twice. Only the real run showed that.
The early claim has a cost. In those runs a TLS client used 3,305 bytes a round with it, and 2,668 without, including the faults' handshakes.

At first the upload's shorter timeout applied at any S. In the model of an overload's onset that raised the dials from 0.16 to 0.18 for each client. It now applies only if S is over 0.75 s.
So full gateways that suddenly fall behind will still get dials sooner than before. We have not measured that.

## What we did not change

- **The limit on connections** is 18,624 with 20,000 files, and the survivors needed 16,667 on average.
- **Hedged dials** need a third connection, since the silent one is kept. So half the gateways falling silent, with no zones, is still [a known issue](test-bed-6.md#silent-gateways).
- **Hedged outcomes** go first [only if their shard's worker has failed too](packets.md). If only gateways fail, their clients' outcomes are still among the second copies.

None of these changes had run on separate machines when this page was written.
