# A client's five packets, and when they travel

The code was added in df91943e and 7d50990b.

## The problem

A datagram client exchanges five packets in a calm round: its upload, the Answer, a hedged claim, and two copies of the Outcome. A rented machine passes about 200,000 small packets a second, and is to serve 333,000 clients.

This is one round of 2,000,000 mixed clients at 89cad5b1, on 32 AMD EPYC cores with IFMA. `perf` sampled it 99 times a second.

| | CPU-seconds | µs each | limit |
|---|--:|--:|---|
| gateways: sending 5,400,000 datagrams; half is delivery on loopback | 24.9 | 4.6 | 2.55 µs in a skeleton on another machine, and 0.9 with AF_XDP |
| receiving 3,600,000 | 5.4 | 1.5 | 1.26 µs, likewise |
| opening and handling those | 6.6 | 1.8 | |
| 400,000 TLS writes, of which the kernel is 5.8 s | 8.0 | 20 | |
| reading and handling TLS uploads | 3.4 | 17 | |
| Go's scheduler and its monitor thread | 6.9 | | |
| the rest of the gateways | 9.8 | | |
| workers: the X25519 ladder | 29.6 | 4.3 | [near its limit](x25519.md) |
| workers: HMAC, 6.6; SHA-256, 2.2; Poly1305, 0.7; generic ChaCha20 for the noise, 0.5 | 10 | | |

The servers need 103 CPU-seconds to meet their target, and used 144. **Nothing on this page closes that gap.** The kernel is 42 of the gateways' 65 s.
During the mixing, the hedged claims took 7 cores in the generator and 2 in the gateways. On separate machines they took 30% of each machine's network thread while position 1 was sending.

## Which packets could go

These options were only reasoned about.

| option | saves | why not |
|---|---|---|
| No Answer | about 10 s | It brings the next keys, and shows that an upload was lost. |
| No hedged claim, and so no second copy | about 15 s | A failed gateway would cost its clients a timeout, against P36. |
| A second copy only if the first gateway has failed | about 9 s | No gateway knows which first copies were lost. With over 0.1% of loss, every round's latency would be that of the timeout. |
| The client acknowledges the first copy to the second gateway | under 4 s | It is as many packets, and they would arrive while first copies are being sent. |
| No check of a TLS link after the deadline | three packets for each such client, where E is over 4.5 s | Nothing else finds a paused gateway in time. On separate machines the checks came while position 1's links were idle. |

So all five stay, and only their times changed.

## What each change gains

| change | gain | cost |
|---|---|---|
| If the spread S is over an eighth of the expected time E, clients hedge in the 2 S before the deadline. | By the profile, 9 of 32 cores during the mixing. **Seven of those nine were only the generator's.** | In the crowd model, with E = 3.5 s and S = 0.8 s, changing addresses adds 0.46 s to the worst round, of the 0.7 s allowed. With E = 1.5 s and the later claim it adds 0.02 s, so lightly loaded networks keep that. |
| Second copies wait for first copies on both transports. They used to wait only for datagrams. | Not timed by itself. With both changes, 99.9% of 333,000 clients a machine had their reply 1.7 s after the commit, where the packet rate allows 1.7. Earlier runs took 2.8 s or more, but other code and settings changed too. | |
| Hedged claims do not wait if the round committed without their shard's own worker. | Not timed. Before it, the loss of one machine in six made that 1.7 s into 3.9 to 4.4. | Invented claims for that shard do not wait either. A gateway that fails without its worker is not noticed. |
| A batch's onions are erased once it is submitted. The hedged request now waits for its cancelled calls. | They were 30 of a gateway's 155 MB of live heap, with 111,000 clients. | |
| The generator's datagram calls bypass Go's scheduler, and its packets have no IP identifier. | Not timed. The identifiers were 1.3 of its 140 s, and the monitor thread 4.4. | |

We did not time these changes at 2,000,000 clients on one machine. These runs alternated on six cores of a busy one, with 333,000 mixed clients, noise of 45,000 and a period of 15 s. All uploads got in, with no violation.

| | worst round, s | gateways' CPU, s | their memory, MB | generator's CPU, s |
|---|---|---|---|---|
| without the changes | 2.33, 2.75 | 9.3, 10.3 | 874, 829 | 22.9, 24.1 |
| with them | 2.35, 2.33 | 9.1, 10.0 | 783, 745 | 21.5, 24.2 |

**Only the gain in memory, a tenth, is larger than the runs differ.** Six cores that also run the clients may not send all the hedged claims before the deadline.

## What is left

- The rest of that heap is 61 MB in `crypto/tls` for 11,000 connections, 33 MB of rows and 12 MB of rate limits. A round adds 28 MB of replies, and about as much in maps and lists. The program's own pages are 33 MB.
  A record layer of our own would save about 1.2 GB in all, but we prefer the library's.
- Each of 18 gateways has 32 processors to schedule. On six cores an upload cost 23 µs, and on 32 it cost 34. We did not try a limit on `GOMAXPROCS`.
- In the rounds after a machine has failed, replies take 2.9 to 3.7 s after the commit. We did not trace that.

**Wrong guess.** Generic ChaCha20 looked like a lead in the workers. It is under 1% of their time, and comes before the deadline.
