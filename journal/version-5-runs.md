# Runs with version 5 of the client protocol

This was the manual's page on performance until [the runs on six machines](six-machines.md). Its goals are those of that time.

A round's **latency** is the time from its upload deadline until 99.9% of its clients have their reply. Unless a section says otherwise, there are 2,000,000 clients, 300,000 noise onions per position and a round every 30 s.
Nine tenths of the clients use datagrams, and the rest TLS. Traffic is uneven, with a few busy desks and one crowded mailbox, and every reply is checked. [bench.md](../docs/bench.md) explains the tools, and [earlier-runs](earlier-runs.md) has the figures of earlier versions.

| on 30 machines of 4 cores a position, 80 ms apart | measured | goal | |
|---|---|---|---|
| fault-free rounds, worst | 3.94 s, or 3.65 s with the final settings | 3 s | **missed** |
| the same, median | 3.46 s, or 3.15 s | 2.2 s | **missed** |
| from the commit until 99.9% have their reply | 0.86 s | 1.2 s | met |
| server CPU a round, median | 268 s | 250 s | **missed** |
| memory, with the faults' peaks | 46 GB | 40 GB | **missed** |
| 0.1% loss between positions | 3.84 s | 4 s | met |
| one machine of each position fails | 7.39 s | 7 s | **missed**, in four rounds of eight |
| the same, last reply | 10.09 s | 12 s | met |
| the same, on-time uploads that got in | 100% | 99.9% | met |
| a burst: uploads that got in, of those sent 0.5 s before the deadline | 99.995% | 99.9% | met |

## On separate machines

This is one run of 44 rounds at 094fd36, after two of warm-up, on 2027-01-05. All 44 committed. **87,891,600 replies were checked, with no violation** ([output](../docs/data/full-size.json)).
Each position had 30 virtual machines of 4 AMD cores with AVX-512 IFMA, 30 shards and five replicas. Each machine of position 1 also ran one gateway, and 32 more machines held the clients.
Such machines differ twofold in speed. Their network is a tunnel with packets of up to 60,000 bytes, which uses their own cores; that time is not counted. The build wrote a line at the end of each step.

```
# on each server: the settings of deploy/systemd/60-deaddrop.conf, but with buffer limits of 64 MiB
# hosts.toml has connect = "45s", pace_mbit = 900, pace_writes = 25000 and pace_datagrams = 170000
deaddrop-lab fleet plan hosts.toml workloads/full-size.toml plan --within 60s
deaddrop-lab fleet run plan/HOST --data DATA --out out       # on each host
deaddrop-lab fleet judge plan gathered --json
```

![Latency by round](plots/version-5.svg)

The workers were restarted twice with other settings, so **these are not 30 rounds of one configuration.**

| rounds | what happened | commit, s | latency, s | last reply, s |
|---|---|---|---|---|
| 1 to 7 | no fault | 2.70 to 3.18 | 3.44 to 3.93 | 7.54 |
| 8 to 15 | positions 2 and 3 now at `pace_mbit = 600` | 2.45 to 3.21 | 3.22 to 3.94 | 6.79 |
| 16 | all of position 1's workers had just restarted; no upload was left out | 4.90 | 5.80 | 6.78 |
| 17 to 30 | position 1 now at `pace_mbit = 700`, with 41f6e00 | 2.05 to 2.91 | 2.87 to 3.65 | 7.60 |
| 31 to 33 | 0.1% loss between positions | 2.38 to 3.10 | 3.13 to 3.84 | 6.70 |
| 34 | three quarters upload in the last two seconds; 21 were left out | 2.86 | 3.67 | 6.65 |
| 35 | the same again; 3,522 were left out. We do not know why it was slower | 5.68 | **8.55** | 9.26 |

In rounds 36 to 43 one machine of each position failed, with its replica, its worker and any gateway, and came back about 18 s after the deadline. Each machine failed as its own worker reached a step, so the three delays add up.

| latency and last reply, s | killed | paused | cannot send | power lost |
|---|---|---|---|---|
| with its shard decrypted, before any cell has left | **7.07**, 7.99 | **7.39**, 10.09 | 5.29, 7.90 | 6.41, 7.91 |
| with its replies received, before any has left | 4.60, 7.92 | **7.07**, 7.99 | **7.14**, 9.67 | not run |

A power cut cannot be timed so finely, so those machines were frozen at the step, and lost power 2 to 5 s after the deadline. In round 43 three machines could not hear from about the deadline on, and the latency was 4.23 s.

### What limits it

![Where a round's time goes](plots/version-5-timeline.svg)

**Transfers, and above all the slowest of each 30.** The median transfer over a long link takes 0.17 to 0.23 s, which is its size at the pace, and the link's delay. In most rounds one of the 120 takes 0.1 to 0.8 s longer, probably after a loss, and every later step waits for it.
Pieces have since been followed by [loss probes](tail-loss.md), which shortened such delays on an emulated link. They have run on separate machines only in the short repeat below.
No step of the mixing takes more than 60 ms. Position 3's [jitters](../docs/privacy.md#timing-at-the-servers) take about 0.2 s.

**Packets, after the commit.** Each machine sends 67,000 replies, and then the second copies. The last reply comes at about 6.5 s, probably to the few clients that lose both copies and must ask.

Both follow the load on each machine's network, so **for the same number of cores, more and smaller machines are faster.** [critical-path](critical-path.md) has what was tried.

### A short repeat

The run was repeated at 735bc08, with the [retry budget](retry-budget.md) and the loss probes, on other machines of the same kind. It had one round of warm-up, `pace_mbit = 650`,
and 28 machines for the clients, of which one had unreliable links. 3,926,942 replies were checked, with no violation. Memory was 29 GB. The output was not kept.

| round | commit, s | latency, s | |
|---|---|---|---|
| no fault | 2.33 | **6.28** | Half had their reply at 2.63 s, and 99.9% of the TLS clients at 3.34 s. The servers used 302 CPU-seconds. |
| three quarters upload in the last two seconds | 3.65 | 4.57 | Every upload that was sent 0.5 s before the deadline got in. |
| all machines of positions 2 and 3 are switched off | | | The round aborted, and every client was told. |

**The first round missed the goal of 1.2 s after the commit, with 3.95 s.** That is when a datagram client asks for an outcome of which it has lost both copies, so more than 0.1% must have lost both.
The unreliable machine held 3.6% of the clients and may be the cause, but we did not establish that.

### Fewer machines

**The smallest cluster that we have seen keep up has 40 cores a position. The goal of 24 was missed.** Each row is one run.

| machines a position | commit | result |
|---|---|---|
| **20 of 2 cores** | 1abf06e | All five rounds committed with every upload, and 10,000,000 replies were checked with no violation. Three fault-free rounds took 8.07, 8.67 and 8.43 s. With a machine of each position killed, a round took 14.13 s, and the next 11.85 s. The last reply came after 19.6 s. The servers used 295 CPU-seconds a round, and 27.5 GB. |
| 12 of 2 cores | 35f8fdf | **Failed.** Eight rounds committed and three aborted. Between 13% and 29% of the uploads got in. The checker reported 1,396 violations. Of those, 596 were onions that had no outcome when the run ended. **We did not record the kind of the other 800.** [A repeat on one machine](lasting-overload.md) suggests that they were outcomes which clients received and did not pass on, and led to a fix. |
| the same | 5406695 | **Failed.** Position 1's machines spent their time receiving packets, and did not recover. We stopped the run, and did not check it. |
| 3 of 2 cores, with 500,000 clients | not recorded; it had the changes of 506206b | This is the same load for each machine. It recovered from a slow start in two rounds, and then took 9.6 to 14.4 s a round, with no violation in 4,600,000 replies. |
| the same, with all clients connecting within 40 s | not recorded; it had the changes of 506206b | **Failed.** Between 7% and 29% of the uploads got in. Every accepted onion got its outcome, but a reader did not get eight rounds' boards. |

The outputs of these runs were not kept. [The journal](retry-budget.md#on-real-machines) has what they taught us, and [three earlier failures](earlier-runs.md#too-few-machines-before-the-retry-budget).

## On one machine

A **yardstick** is our unit for comparing different machines. It is the wall and CPU seconds that the machine needs for 6.94 million `crypto/ecdh` X25519 operations on all cores, scaled from a 4 s sample just before each run.

```
deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 3 --tls-share 0.1 --json
```

The machine had 32 Intel Xeon cores with IFMA, which also ran the clients. The two versions ran alternately. Every round committed with every upload, and no promise was broken.

| three runs of each | a4e442c | c4f39c1 | goal |
|---|---|---|---|
| yardstick, wall seconds | 13.3, 15.5, 13.5 | 13.2, 14.3, 13.5 | |
| worst round, s | 4.88, 4.54, 4.65 | 4.86, 4.32, 4.83 | |
| the same, in yardsticks | 0.37, 0.29, 0.35 | **0.37**, 0.30, **0.36** | 0.33, **missed** |
| server CPU a round, s | 259, 241, 244 | 217, 206, 232 | |
| the same, in yardsticks | 0.61, 0.49, 0.57 | **0.51**, 0.45, **0.54** | 0.48, **missed** |
| the gateways' CPU a round, s | 121, 108, 109 | 92, 88, 99 | |
| memory, GB | 18.3, 18.2, 18.8 | 20.5, 20.5, 21.0 | 24 |

**The new version uses about 12% less CPU time, and is no faster.** Its first run shared the machine with a compiler, on two cores at idle priority. One earlier pair, on 32 AMD cores with IFMA, gave 3.65 s for a4e442c and 4.07 s for 735bc08.
The processors are busy for nearly the whole round, and [the profile](after-the-deadline.md#two-more-attempts) is led by X25519 and by the kernel's work on packets. [Earlier runs](earlier-runs.md#the-second-gateways-without-ifma) had no IFMA.

**Without gateways** (`--direct`), runs of c28ecb4 on 18 of those cores needed 10.5, 10.4, 10.5 GB, against a goal of 12. Their worst rounds took 5.4, 5.5, 5.4 s, with no violation.

**[faults.toml](../workloads/faults.toml)** ran once at dd474d7, on nine of those cores. All 18 rounds committed with no violation, the slowest in 6.65 s against a limit of 7. The last reply came after 7.50 s, and the worst round took 99.96% of its uploads.
At d249977, with most of the fixes below, it ran once on ten AMD EPYC cores. All 18 rounds committed with no violation, the last reply came after 6.89 s, and the worst round took 99.97%. `storm.toml` ran once there too, and took every upload with no violation.

### Compared with cadb7796

The same workload ran alternately on 32 AMD EPYC cores without IFMA, with the lighter generator on both sides. Every upload got in, and no promise was broken.

| three runs of each | cadb7796 | 2dfd8308 | ratio | goal |
|---|---|---|---|---|
| worst round, s | 8.86, 8.07, 7.48 | 8.01, 7.02, 7.09 | 0.88 | 0.7, **missed** |
| server CPU a round, s | 367, 352, 334 | 298, 280, 272 | 0.80 | 0.7, **missed** |
| of which gateways | 135, 128, 119 | 84, 80, 81 | 0.63 | |
| memory, GB | 20.9, 20.3, 20.3 | 12.7, 12.6, 12.6 | 0.62 | 0.5, **missed** |
| a datagram client's bytes | 2,436, 2,321, 2,242 | 1,476, 1,470, 1,470 | 0.63 | 1,500 |

The latencies overlap. 5,000,000 clients overload that machine. [The journal](version-6-at-full-size.md) has the profile.

## Floods and failed gateways

A tenth of the clients used TLS. Every round committed, every reply was checked, and no promise was broken. [The journal](gateway-second-pass.md#floods) has earlier runs, and those on 8 cores, which missed the goals.

| 100,000 clients, a flood of five times the capacity, and a gateway killed | honest uploads that got in, in the worst round | runs |
|---|---|---|
| from 256 prefixes (`flood.toml`) | 100% | three at 6da5e89, on 18 Intel cores; the generator was at most 0.14 s late |
| from the honest clients' own prefixes (`flood-neighbours.toml`) | 28% | two on 32 AMD cores, before the retry budget |
| from 100,000 prefixes (`flood-wide.toml`) | 15% | the same |

In the last two, TLS clients that had to reconnect during the flood's handshakes waited up to 106 s for their replies.

Those two were run again to see what the fixes for overload cost, side by side on 16 AMD EPYC cores each, with the two versions in turn. All 96 rounds committed with no violation, every uploader had its outcome, and the generator was at most 0.96 s late.

| honest uploads that got in, in three runs of each | 4cd39cd, before the fixes | b9e7f76, with the fixes up to bug 152 |
|---|---|---|
| `flood-neighbours.toml`, whole run | 46.2%, 46.4%, 46.3% | 46.7%, 46.7%, 46.9% |
| `flood-neighbours.toml`, worst round | 28.3%, 28.4%, 28.4% | 28.3%, 28.2%, 28.4% |
| `flood-wide.toml`, whole run | 32.7%, 32.7%, 32.9% | 32.6%, 33.4%, 32.6% |
| `flood-wide.toml`, worst round | 16.3%, 16.4%, 16.4% | 16.3%, 16.4%, 16.3% |

The next table gives the rise in the 99.9th percentile of latency, for 300,000 clients on four gateways. The goal is at most 1 s by datagram, and 3 s over TLS.

| run | machine | by datagram, s | over TLS, s |
|---|---|---|---|
| a gateway is killed after the deadline (`failover.toml`) | 32 AMD cores, at 1abf06e | 0.29, 0.11 | 0.20, 0.26 |
| | 9 Intel cores, at f617779 | **1.10, 1.62**, 0.46 | 1.07, 1.47, 0.43 |
| a gateway is paused after the deadline | 32 AMD cores | 0.05, 0.07 | 1.70, 1.82 |
| | 9 Intel cores | 0.08, 0.77, 0.19 | 1.32, 1.80, 1.12 |
| 1% loss, with 100 ms round trips (`failover-loss.toml`); each run's worst pair of rounds | 9 Intel cores | 0.30, 0.12, 0.29 | 0.08, 0.03, 0.16 |

**On nine cores, a killed gateway missed the goal in two runs of three.** The commit itself came later, probably because 7,500 TLS clients made their handshakes on the cores that were mixing.

**One run of `deadline.toml` on a single machine of 32 cores failed,** at 9c31a127. That workload is meant for separate machines. Its first nine rounds committed, but in the three bursts only 71% to 76% of the 2,000,000 uploads got in.
From the tenth round, in which every client reconnects, other work shared the cores, the load average passed 100, and the generator fell up to 36 s behind. One round aborted, and as few as 173,468 uploads got into another.
When the run ended, 4 accepted onions and 16 other uploads had no outcome. That fits [bug 33](bugs/bug-33-overload.md), but we did not trace them.

## Machines and bandwidth

| clients | machines a position | between positions, MB a round | to and from clients, MB a round | evidence |
|---|---|---|---|---|
| 10,000 | 5 of 2 cores | 270 | 22 | A projection from [one run on one machine](../docs/operating.md#a-pilot-of-10000-clients), with 29 CPU-seconds a round. |
| 100,000 | 5 of 2 cores | 325 | 220 | A projection. |
| 2,000,000 | 30 of 4 cores; or 20 of 2, for rounds of 8 to 9 s | 1,480 | 4,400 | Measured, above; the bytes are calculated. |
| 10,000,000 | 150 of 4 cores at position 1, and 30 or more at the others | 6,300 | 22,000 | A projection, which keeps the load on each gateway's machine as it was measured. |

The two links between positions carry 608 bytes for each client, and 264 MB for the noise. They carry it in bursts of a fifth of a second, so a round's latency needs far more bandwidth than these averages suggest.

## Not measured

- On separate machines: 10,000,000 clients, every client on TLS, and ordinary 1,500-byte packets. One run with every client on TLS was void, because we started its hosts too late. The first version took 3.2 to 5.5 s with every client on TLS.
- Thirty rounds at full size, or a failed machine there, since the clients' [retry budget](retry-budget.md).
- Memory and disk over 200 rounds, since the first version.
