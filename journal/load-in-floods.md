# A load generator that keeps up with a flood

**The problem.** The generator was the bottleneck of flood tests. With 230,000 clients and 630,000 flooding, on 19 cores, it fell 4.8 s behind its
schedule. With 200 to 400 ms of delay each way, it gave 283,000 clients 20 minutes to connect. Version 3 of the protocol also makes it work harder:
each datagram client asks two gateways, uploads that wait for the draw are repeated, and who gets in depends on address prefixes.

## Why it fell behind

A profile of the old generator in a flood (a4e442c; 15,000 clients, 98,750 flooding, 10 s rounds, four cores shared with the servers) had no hot spot. Two thirds
was the handshakes before the first round. During the rounds, sending took 10.7 s of CPU time, receiving 9.8 s, building onions 8.4 s, and the state machines and their sealing about 12 s.
The first guess, that building the flood's onions was too slow, was therefore wrong. Reading the code showed serial steps instead:

- Flood clients did not count towards the number of processes. One process, with one heap and one lock on the record, played all 730,000 clients of `flood.toml`.
- One goroutine decrypted all of a round's replies before the next round could be planned, and a flood begins only a quarter of a period after the deadline.
- Every chunk of 64 onions waited for the lock of every event loop in turn, and a loop held its lock for a whole pass.

All three were changed at once (5bdb4cf), so their separate effects were not measured. A loop now owns its clients, takes work from an inbox,
and decrypts its own replies.

## TLS clients in the same loops

A TLS client was a whole `Session`, with a second copy of the logic for churn, retries and going offline. It is now the same state machine as a datagram client, with one
goroutine that only reads and stamps frames. Its outcomes are parked like a datagram's. The package stayed at about 3,600 lines: what this
saved went into addresses, and into sealing the requests of misbehaving connections. The cost is that `bench` no longer runs package `session`'s goroutines. Its own tests, the simulator and the messenger's do.

The load processes also collect no garbage from just before the deadline until the replies are in. That effect was not measured by itself.

## Starting handshakes

| rule | result |
|---|---|
| at most 256 in progress (a4e442c) | A slow link, or one paused gateway, blocks all the others. By its formula, 30,000 clients at 200 to 400 ms needed 374 s |
| 32 for each core, each counting for 25 ms at most (5bdb4cf) | On a busy machine, 2,000 reconnecting clients started faster than they finished. The event loop did not run for over a second, and was 1.07 s behind schedule |
| start them while the runtime reports few runnable goroutines (0b6cfe4) | Kept. The 30,000 clients were given 23 s on four cores, and all were in the first round. The same reconnections on the same cores left it 0.68 s behind |

What remains is the limit on open files, since each handshake holds one for three round trips. By calculation, the 283,000 clients now get 85 s.

## Addresses

A ticket carries the prefix of its TLS handshake, so the generator needs real source addresses. 127.0.0.0/8 has 65,536 prefixes, which is too few for a flood from 100,000, or for 2,000,000
clients at 16 each. A switch that makes gateways use longer prefixes would have tested another gateway than the real one. So `bench` uses 240.0.0.0/5 when a network namespace makes
that local, and otherwise lists the shortfall under `not_run`. A fleet's load host has one address, so a flood from it is sent only if the workload asks for one from the honest clients' own prefixes.

## Runs

These are single runs, with all servers and the generator on four cores, a tenth of the clients on TLS, and no violation. The full-size workloads were not run here.

| run | result |
|---|---|
| the profiled flood, in which the cores are saturated | 3.17 s behind schedule at a4e442c, and 1.42 s at 5bdb4cf, although the flooded rounds are two to three times as large |
| 25,000 clients, 161,250 flooding from 256 prefixes, 30 s rounds, a gateway killed, newcomers in the last round | At most 0.29 s behind. Every round committed, with all 148,500 honest uploads. The generator used about 28 CPU-seconds a flooded round, and the servers 37 |
| 4,000 clients, and 30,000 flooding from a prefix each | 17% of the honest uploads got in |
| 36,000 clients on four gateways, one killed 0.5 s after the deadline | 99.9% of replies by datagram in 1.21 s, and on TLS in 1.79 s. The round before had 0.85 and 0.80 s |
| the same, one paused | 0.85 and 2.72 s, after 0.99 and 1.00 s |

## What the runs found

**Gateways dropped a few first uploads in silence.** `TestChangeRestart` lost 3 of 28,000 on healthy connections, one in a round without any restart. The request budget kept
prefixes and senders in one hashed array. A prefix may spend far more than a sender, so a few honest clients emptied the bucket of any sender that collided with their prefix. They now have separate arrays (c4bae5e).

**`TestChangeRestart` over TLS needs more than two cores.** It restarts a gateway that holds up to 2,000 connections, and allows about 3 s for their handshakes. It passed alone on four cores. It
failed twice while it shared them with its datagram variant, with 1,318 and then 1,046 uploads never sent.

**Flood prefixes and first gateways were both dealt out in turn.** With four gateways, each of 256 prefixes would have reached only one of them, which is a quarter of the attack. Flood clients now draw their gateway (0e7100a).
