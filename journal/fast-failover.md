# Where a failed machine's time goes

## The problem

With one machine of each position paused, a full-size round on separate machines took 10.2 s, and the limit is 7 s. We traced every step, suspicion and backup call of small rounds with the same faults.
The trace was a temporary patch, and is not kept.

## What the traces showed, and what changed

| wait | change |
|---|---|
| A backup began only when asked, and a caller in another position needs two more round trips to notice and to ask. | The backup monitors its worker, and takes over by itself (f97a54f). |
| Every transfer to or from a backup used a new connection. Up to six such transfers follow one another. | The connections are opened in advance, and each first carries up to 16 MiB of zeros (f97a54f). |
| All the pieces of one worker went to the same backup. | They have different backups (5ec9220). This helps only with several shards for each worker. |
| The ledger's election took 1 to 2 s. | Followers start a pre-vote when they suspect the leader, after about 0.5 s (ca87169). |
| The replacement for a reply replica fetched its page of the board only then, and met position 3's failed worker. That cost 1 s. | A third worker fetches each page in advance (294d4c5). |
| A backup's answer is always late, so callers asked a third and a fourth worker. | The first lateness after a failure adds no worker (80f2f65). |
| A ping that included a handshake, or the node's own pause, raised the timeout to as much as 1.3 s for minutes. | Neither counts (070aa75, af1f097). The shortest timeout is 300 ms, and was 400. |
| A call that lost to a backup ended before its node was suspected. So each batch of claims would wait 0.3 s for a dead worker. We found this by reading. | Such a call lingers for 2 s (0588866). |
| **A server closed a new connection if a long request arrived while its handshake waited for a turn.** Prefetches failed in this way even in rounds with no fault. | Fixed (c2b2e56). |
| A TLS client waited 3 s for a silent gateway to take its upload. | It waits 2.25 s near the deadline (e343a6f). |

The relay's rule for slow logs and the repair loop's list of unreachable workers are gone (0588866, a133218). A log whose disk is slow, on machines that answer pings, now delays each batch by the hedge delay of 0.5 s.

## Options not taken

- **Compute every shard twice, or make every backup's noise in advance.** These add about 100% and 20% to the cryptography of every round, by calculation.
- **A shorter Raft timeout.** It also bounds the time for syncing a vote, so slow disks could elect nobody.
- **Let a gateway stay with whichever log last accepted.** One hiccup would move a shard's uploads away from the worker that decrypts them as they arrive.
- **Let TLS clients claim more often in a slow round.** `TestASlowRoundMakesNobodyReconnect` allows five claims, and each claim from every TLS client costs as much as sending their replies.

## Measurements

All are from one machine with IFMA, on four cores unless stated, while other work ran on its other cores. No run broke a promise.

**Slow start.** The lab's proxies do not model it. So a bare TCP program sent 8 MiB through a user-space delay line, with a round trip of 80 ms, an MTU of 1,500, BBR and 16 MiB buffers.
A new connection took 0.86, 0.85 and 0.85 s, not counting its handshake. One that had carried 16 MiB, 24 s earlier, took 0.13, 0.11 and 0.11 s. We have not measured this gain in a real round.

**The ledger leader's machine of each position paused.** 30,000 clients with real gateways, five machines and ten shards in a position, and 80 ms each way. Old is c713962, and new is 294d4c5.
There was one run of each. The figures are seconds until the commit, and until 99.9% have their reply.

| each paused at | old | new |
|---|---|---|
| no fault | 1.22, 1.32 | 1.19, 1.31 |
| its first output | 4.84, 5.01 | 2.97, 3.14 |
| half of its returning replies | 5.27, 6.99 | 3.19, 5.33 |
| half of its own replies | 4.57, 4.66 | 2.36, 2.49 |

**`faults.toml` with a fifth of its clients and noise.** All 18 rounds committed in both runs. Neither had the last two changes in the table.

| | af1f097 | 04a16cb |
|---|---|---|
| worst commit, s | 4.84 | 4.88 |
| worst 99.9%, s (limit 7) | 6.36 | 6.48 |
| last reply, s (limit 12) | 6.44 | 7.24 |
| rounds within the goal of 4 s | 13 | 12 |
| uploads that got in, in the worst round (limit 99.9%) | 99.924% | 99.914% |

**Five replicas in `fleet`.** Six loopback hosts in each position ran five rounds. One replica's host was killed, and a second was restarted while it was down. Every round committed within 0.7 s.

**Squeezed to one core for five rounds.** Five machines in a position, with real gateways and a tenth of the clients on TLS. The squeeze ends half a period before the first of the rounds below.
The figures are the share of on-time uploads that got in. The goal is to be fully back within two rounds.

| run | cores otherwise | share of the CPU needed | first | second | third | fourth |
|---|---|---|---|---|---|---|
| c713962, 100,000 clients, 10 s | 4 | 64% | 75% | 98.1% | 100% | 100% |
| af1f097, the same | 4 | 75% | 83% | 100% | 100% | 100% |
| a2823cb, 150,000 clients, 10 s | 4 | 55% | 24% | 95.6% | 97.7% | 99.0% |
| again | 4 | 59% | 65% | 91.6% | 95.8% | 97.1% |
| again | 4 | 51% | 74% | 94.7% | 95.1% | 96.5% |
| 100,000 clients, 7 s | 4 | 52% | 23% | 92.7% | 96.9% | 100% |
| e343a6f, 150,000 clients, 10 s | 8 | 57% | 90.71% | 100% | 100% | 100% |
| again | 8 | 55% | 93.90% | 100% | 100% | 100% |
| again | 8 | 56% | 91.55% | 100% | 100% | 100% |

**At about half the CPU, the goal was missed in every run on four cores.** There the load generator shares those cores and fell up to 7 s behind. It pays for each handshake as the gateways do, and that probably explains the difference from eight cores.
In all runs the commit is back within about 3 s from the first round. No period decrypted more than 96 shards, where a round has 30.
What collapses is the gateways: they answer too slowly, and the clients all start handshakes. Hardly any upload gets in during the squeeze, with the old code as well.
Afterwards the TLS clients need about 15 s to reconnect on eight cores, and 25 s or more on four. The missing uploads match the missing connections.

## Left

- **TLS clients of a gateway that fails late in a slow round set the 99.9th percentile.** They notice only at their next claim, up to 4.5 s later, and then need 1.2 s to move. Rounds 5 and 11 of `faults.toml`
  commit at about 3 s, and end at 6.5 s. At full size this will probably exceed 7 s.
- The datagram clients of a failed gateway get their replies after the other gateways' own clients. At full size that is up to 0.9 s later, by calculation. A gateway cannot tell whose clients they are.
- Failures that strike one after another still cost about 1 s each with these links, of which 0.5 to 0.8 s is detection.
- A TLS client that uploads to a silent gateway less than about 2.7 s before the deadline misses the round.

## An independent attack

A reviewer who wrote none of this read it for privacy leaks, broken invariants and cheap denial of service. It found one defect.

**A shard's intake logs could share workers.** The new backup's distance from its worker could equal the distance between two logs. With six workers, shard 6 had its logs on workers {0,2}, {2,4} and {4,0},
so two failures stopped all three, and left only the reserve log. Before 5ec9220 that took three failures. It needed more shards than workers. Fixed in fc40fe9, with a test of every backup for 3 to 12 workers.

These held, by reading:

- **Five timings of a piece at position 3.** Only the second of the five takes over unasked, and it runs the same step, once and with the same jitter. The third worker's fetch of a page passes through the same check as any other.
- **The ledger with an old or empty disk.** A replica can stand for election only once it has been allowed to run etcd. Neither Raft's safety nor those rules depend on when an election starts.

These remain, and were not measured:

- **`/filler` answers a short request with 16 MiB, at any time and without a limit on the rate.** Only a neighbouring position's workers may call it, and they could already fetch a piece again and again, or abort the round.
  A stream of filler also shows when a worker is busy, as a stream of pings does. [privacy.md](../docs/privacy.md#timing-at-the-servers) does not claim to hide that. *Later:* the rate is [limited](one-poll.md#two-limits).
- **A round that is still running after 0.4 periods holds its connections when the next one warms them.** New ones are then opened, and their filler competes with the late round.
- **Whoever can silence a worker for half a second makes its backup compute its pieces too.** That at most doubles the work. It is not counted against `maxLoad`, which limits only what callers ask for.
- **Whoever can silence the leader's RPC port moves the ledger's leadership,** even if Raft's own port works.
- **Programs from before and after 5ec9220 must not run together at position 3** if it has more shards than workers. They would allow different sets of five workers.
