# A fifth of the reference cluster

## The questions

These were written before any machine was borrowed. One machine cannot answer them, because its links cost almost nothing and its clients share the servers' cores.

1. Six machines of 4 cores in each position, with 2,000,000 clients, have the load on each machine that 30 have with 10,000,000. How long does a round take there, and which steps take the time? [The calculation](bytes-after-the-deadline.md) expects 8.0 to 9.3 s, against a target of 8.
2. Which paces are best at that load?
3. What does each change gain there, and what does a failed machine or zone cost?
4. Does a network work with packets of 1,500 bytes?

## The answers

**Calm rounds meet the 8 s: ten in a row took 6.85 to 7.64 s. Rounds with failures miss their targets, and so does a cold start on 16 cores a position.** Packets of 1,500 bytes work.
No run that was judged had a violation. Thirty machines will be slower than six, because every step waits for the slowest. [They turned out much slower](thirty-machines.md).

## The set-up

Each position had six virtual machines of 4 AMD EPYC cores with IFMA, in three zones, with five replicas, and 80 ms from the other positions. The noise was 60,000, so that each machine had its full-size share.
Position 1's machines ran three gateways each, so that none would have over 18,000 connections after a failure. Twelve more machines held the clients, with 2 cores each until run 9, and 4 afterwards.
A tenth of the clients used TLS, and 10.5% made real handshakes, unless a row says otherwise. Each build also wrote a line at the end of each step. [The outputs](../docs/data/six-machines.jsonl) have each run's settings.

The machines' network is a tunnel that one thread serves, on their own cores. It passes about 220,000 small packets a second, in and out together, and about 1 Gbit/s between two machines.
Their hosts withheld 0.1 to 0.3 of a core from most of them, and up to 0.9 from some. There were five sets of machines, A to E. **Compare runs only within a set.** A and C were Zen 4, and the others Zen 5.

## Every run

Times are each round's latency in seconds. Every on-time upload got in, unless a row says otherwise.

| run | set | commit | what | result |
|---|---|---|---|---|
| 1 | A | 89cad5b1 | 2,000,000 clients, `pace_mbit = 1500` | 13.00, 9.59, 13.88 |
| 2 | A | the same | 2500 | 10.77, 9.07, 9.90, 8.78 |
| 8 | B | the same | 1700. From run 3 on, the interface's queue held 30,000 packets in place of 2,000 | 9.23, 8.04, 7.55 |
| 3 | B | 29952594 | with the early scatter and the shorter steps; 2500 | 6.06, 8.77, 7.15, 6.19 |
| 4 | B | the same | 1700, with the table's reads. One machine of each position is killed in round 3, and paused in round 5 | 6.48, 5.73, **16.96**, 15.42, **14.75**, 9.21 |
| 10 | D | 1228a234 | the same, after ten calm rounds | 6.85, 7.64, 7.20, 7.30, 7.14, 7.14, 7.10, 7.01, 7.05, 7.23; then **14.46**, 13.37, **13.33**, 9.59 |
| 5 | B | cf3a6457 | 1,000,000 clients, a fifth on TLS, and three lost zones | 4.28, **15.58**, 6.82, 4.29, **6.17**, **13.66** with 99.08% in |
| 11 | D | 1228a234 | the same | 4.49, **31.09**, 20.23, 5.15, **5.66**, **29.26** |
| 13 | E | 1836a5fa | the same | 3.87, **38.31**, 11.13 with 99.985% in, 4.51, **5.43**, **19.43** |
| 7 | B | cf3a6457 | 400,000 clients, and one gateway a machine | 2.15, 2.66, 2.40, 2.31 |
| 6 | B | cf3a6457 | 2,000,000 real handshakes within 60 s, on four machines a position, with all 300,000 of the noise | **Failed, and was not judged,** because we gathered it before a load host had ended. Commits came at 17, 22, 16 and 7.6 s. One load host had 46% to 96% of its uploads in |
| 12 | D | 1228a234 | the same | **Failed.** The warm-up and two rounds aborted. Then 10.51 and 8.97, with 62% and 60% in |
| 9 | C | cf3a6457 | packets of 1,500 bytes; 200,000 clients on three machines a position | 3.77, 3.27, 2.85, 2.83 |

A machine failed when its worker had decrypted its shard, so the three delays add up, and it came back 14 s later. The lost zones were paused: one of position 1 at that step in round 2, for 44 s; one of position 3 in round 5; and another of position 1, 6 s before the deadline of round 6.

## Where a calm round's time goes

These are the best rounds of runs 8 and 4, on the same machines with the same paces. Each figure is when the slowest machine ended the step. The versions ran once each, and not alternately.

| s after the deadline | 89cad5b1 | 29952594 | what limits it now |
|---|--:|--:|---|
| position 1 has gathered | 0.7 | 0.20 | the freeze, at 0.1 |
| position 2 has logged its input | 2.30 | 0.93 | 71 MB at 1 Gbit/s: 0.6 |
| position 2 has gathered | 2.66 | 1.23 | X25519 on four cores, mostly during the transfer |
| position 3 has logged its input | 3.38 | 1.91 | 57 MB: 0.5 |
| position 3 has sealed its replies | 3.92 | 2.58 | one core, and three jitters |
| position 1 has sealed its replies | 5.09 | 3.61 | four transfers of about 40 MB |
| the commit | 5.87 | 4.04 | the table's copy, of 48 MB |
| 99.9% have their reply | 7.55 | 5.73 | 333,000 packets and their acknowledgements: 1.7 |

The old round's first long transfer had a straggler, which accounts for about 0.8 s of the difference.

## What was tried

**Long links.** A bare TCP program sent 64 MB over six pairs of set A's machines at once, six times for each setting, on connections that had been used before. These are the least and greatest times, in ms.

| | 1,000 Mbit/s | 1,500 | 2,500 | 6,000 |
|---|---|---|---|---|
| BBR, one connection | 604 to 917 | 435 to 886 | 306 to 1,154 | |
| BBR, four | | 420 to 1,049 | 289 to 851 | 273 to 1,241 |
| CUBIC, one | | 435 to 1,085 | 398 to 1,091 | 369 to 1,451 |
| CUBIC, four | | | 295 to 1,105 | |

Four connections gain about 0.05 s and remove no stragglers, so we kept one, with BBR. Above 1,700 the paths set the speed.

**The interface's queue.** In runs 1 and 2 a machine dropped up to 80,000 of its first copies, so 99.9% came only with the second ones, 2.8 to 4.8 s after the commit. An outcome over TLS costs the tunnel about three datagrams.
With `pace_writes` at a ninth of `pace_datagrams`, both transports end together. That and the longer queue gave 1.7 to 1.9 s. We changed both at once, and on other machines.

**A pause after drops** (cf3a6457). In run 3, one slow machine still dropped 16,000 packets in all, and one round took 1.5 s longer after its commit. A gateway now pauses for 20 ms when its machine's count of drops rises.
With an interface at three quarters of the pace, a test loses about 80 of 6,000 outcomes, where arithmetic gives 900 without the pause. All ten calm rounds of run 10 ended within 1.8 s of their commits. It does not prevent drops when the cores are full.
We rejected `IP_RECVERR`, which reports each drop. It would also let anyone's ICMP messages fill the socket's buffer.

## Why failures cost so much

**Position 1's machines have no processor time or packets to spare, and a failure adds work in three ways.**

1. **Handshakes.** A third of the TLS clients must reconnect, which should cost each surviving machine about 10 CPU-seconds. In run 13 its gateways took two of its four cores for 15 s, and it had no idle time.
   The worker and the tunnel slowed down, the machines dropped 30,000 to 430,000 packets over the run, and clients that lost both copies had to claim.
   A TLS client's bytes rose from 2,695 a round in run 5 to 2,968 and 3,289. So clients of healthy gateways probably timed out and dialled too.
2. **Claims.** Once a round is later than expected, each machine receives over 100,000 claims a second, which is half of what it can pass.
3. **Shards that moved.** In the round after a failure, uploads go to second logs. Those are fetched and decrypted after the deadline, which costs 2 to 3 s.

Run 5 did best of the three, and two things changed after it. [TLS clients leave a silent gateway sooner](silent-gateways.md), which brought every upload in. And the load hosts got twice the cores, having been so slow that they spread the handshakes out. We have not separated the two.

**Our wrong guess** was that [the wider window for claims](slow-rounds.md) caused run 11's 31 s. We removed it in 1836a5fa, and run 13 was no better. It stays removed, because it showed no gain, and let datagrams without a ticket use the outcomes' pace.

What to try next, none of which needs a new mechanism:

- Three gateways on four cores may make six handshakes at once. Give each `GOMAXPROCS=2` or less, and a lower priority than the worker.
- Give the early claim over TLS its full timeout again, and keep the shorter one for uploads.
- One machine of six is a larger loss than one of thirty, so runs 4 and 10 overstate the displaced clients that each survivor gets. They do not overstate the backup worker's work.
