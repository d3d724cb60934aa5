# Earlier runs

This was the page on performance until the second pass over the gateways. [performance.md](../docs/performance.md) has the current figures.

**With tickets and datagrams**, one machine of 32 cores serves 2,000,000 clients through real gateways in 4.0 to 4.3 s, with 207 to 226 CPU-seconds a round and at most 19.2 GB.
[journal/gateway-results.md](gateway-results.md) has those runs and the goals that they missed, and
[journal/gateways-on-real-machines.md](gateways-on-real-machines.md) has the runs on separate machines. The rest of this page was measured earlier, when every client held a TLS connection.

**On separate machines**, with 2,000,000 TLS connections and 80 ms between positions, 99.9% of clients have their reply about 4 s after the
deadline. The aim is 5 s in every round. All twenty fault-free rounds of [the last two runs](#again-with-boards-and-editions) met it, the worst in 4.8 s;
**one of thirty in the first run missed it**, at 5.5 s. When one machine of each position fails, every round commits, and takes at most 11.8 s
against an aim of 15. [Those runs](#on-separate-machines) come last.

**On one machine**, the aim is a round of 2,000,000 clients on 32 cores, every 30 s, in 0.27 yardsticks of latency, 0.45 of server CPU and 12 GB.
With AVX-512 IFMA a round takes 2.7 to 2.8 s, and all three are within the aim in every run.
Without AVX-512 a round takes 5.3 to 5.8 s and the period is kept, but latency misses the aim.

A **yardstick** is our unit for comparing different machines. It is the wall and CPU seconds that the machine needs for 6.94 million `crypto/ecdh` X25519 operations on all cores,
scaled from a 4 s sample just before each run. Samples taken before and after a run differed by up to 29%.

| 2,000,000 clients, worst of three runs | latency, yardsticks | server CPU, yardsticks | memory, GB |
|---|---|---|---|
| Vuvuzela (earlier measurements, one run beside a yardstick) | 2.7 | 2.7 | |
| the baseline, 90 s period | 1.14 | 1.60 | 18.9 |
| **now, without AVX-512, 30 s period** | **0.33** | **0.45** | **10.5** |
| the baseline on the machine with IFMA, 60 s period | 1.32 | 1.71 | 16.3 |
| **now, with IFMA, 30 s period** | **0.25** | **0.30** | **10.7** |
| the aim | 0.27 | 0.45 | 12 |

[journal/one-machine.md](one-machine.md) has what was tried, and what each step gained.
[journal/baseline.md](baseline.md) says how Vuvuzela's work differs from ours.

## Memory, failover and small networks

These compare a4e442c with later code on 32 AMD EPYC cores without IFMA. Every reply was checked, and no promise was broken.
[worker-heap](worker-heap.md), [failure-detector](failure-detector.md) and [small-networks](small-networks.md) in the journal have the details.

| | before | now |
|---|---|---|
| 2,000,000 clients with `--direct`, three alternate runs: peak memory, GB | 14.4, 14.6, 14.6 | **10.8, 10.5, 10.6** |
| the same: worst round of each run, s | **5.85, 5.01, 5.03** | 6.08, 6.58, 5.54 |
| the same: server CPU a round, s | **267, 238, 237** | 276, 269, 245 |
| one machine of each position paused 20 ms after the deadline, 10,000 clients, 80 ms links, s | 2.45 to 2.49 | **1.61 to 1.72** |
| 25,000 clients on 33 nodes, noise 3,000: server CPU a round, s | 30.3, 28.6 | **21.6, 20.3** |

**Memory is within its aim again, but rounds on one machine are slower, by 4 to 31%.** Workers now collect garbage at 30% growth, which costs page faults. Set `GOGC=100` for a worker that has memory to spare.
Position 3 also waits about 0.13 s longer, [for privacy](../docs/privacy.md#timing-at-the-servers).

**Give a worker with many cores several shards.** Sorting a shard and sending it are each one core's work. With 400,000 clients, three workers a position and 80 ms links, one run each:

| shards for each worker | worst of four rounds, s | server CPU a round, s |
|---|---|---|
| 1 | 2.18 | 42.6 |
| 2 | 1.86 | 42.8 |
| 4 | 1.74 | 48.1 |

Padding grows with the number of shards in the position, so we recommend two for each worker, and no more than about 30 in all. That has not been measured on separate machines.

## With IFMA

Taken on 2027-01-04 on a virtual machine with 32 Xeon cores (model 207), in the order B1, B2, A1, B3, A2, A3.

```
go build -o bin/deaddrop-lab ./cmd/deaddrop-lab
bin/deaddrop-lab bench --direct --clients 2000000 --noise 300000 --period 60s --rounds 1 --json   # A, the baseline, 7652412
bin/deaddrop-lab bench --direct --clients 2000000 --noise 300000 --period 30s --rounds 3 --json   # B, f1a48e3
```

Every round committed, no upload was refused, every reply was checked and no promise was broken. Latency is the 99.9th percentile of the
worst round; the worst of each three is bold. A run of the baseline at 45 s, after B1, refused 378,122 uploads and is not in the table.

| run | yardstick, wall s / CPU s | latency, s | in yardsticks | server CPU a round, s | in yardsticks | memory, GB |
|---|---|---|---|---|---|---|
| A1 | 12.41 / 397 | **15.54** | 1.252 | 598.5 | 1.508 | 15.39 |
| A2 | 10.67 / 342 | 14.05 | 1.317 | 551.0 | 1.611 | 15.40 |
| A3 | 11.42 / 366 | 15.09 | **1.321** | **625.8** | **1.710** | **16.33** |
| B1 | 12.96 / 415 | **2.83** | 0.218 | 100.3 | 0.242 | 10.66 |
| B2 | 14.13 / 452 | 2.71 | 0.192 | 101.1 | 0.224 | **10.71** |
| B3 | 10.68 / 342 | 2.67 | **0.250** | **101.4** | **0.296** | 10.55 |

The yardstick moves more than the round does: the slowest B against the fastest yardstick would be 0.265.
As B1 and D1 (below) began, other work held three or four cores; otherwise the machine was idle.

**With the board on** the figures hold. B again at 6b588c4, where 2,000 clients knock in each round and a desk reads every board: all 6,000
knocks of each run were found, and no promise was broken. A test ran on one core during the first two.

| yardstick, wall s / CPU s | latency, s | in yardsticks | server CPU a round, s | in yardsticks | memory, GB |
|---|---|---|---|---|---|
| 12.58 / 403 | 2.66 | 0.211 | **100.3** | 0.249 | 10.69 |
| 10.12 / 324 | **2.67** | **0.264** | 97.4 | **0.301** | **10.73** |
| 12.21 / 391 | 2.63 | 0.216 | 96.4 | 0.246 | 10.69 |

![Where a round's time goes](plots/timeline.svg)

The timeline is one of the faster rounds, from a build that logs its steps. **What limits it** is X25519 at positions 2 and 3, which must work one after the other: peeling is 1.5 s of this round's 2.5.
Next is the disk, which takes two copies of the replies, 640 MB, before any client is told.

## CPU as the load grows

On the same machine, with B above for 2,000,000. All rounds committed, with nothing refused and every reply checked.

```
bin/deaddrop-lab bench --direct --clients 500000   --noise 300000 --period 15s --rounds 3 --json  # C, f4b56a3
bin/deaddrop-lab bench --direct --clients 10000000 --noise 300000 --period 50s --rounds 1 --json  # D, f4b56a3
go run ./internal/lab/plot docs/data/cpu.csv > journal/plots/cpu.svg                                   # and likewise timeline.csv
```

| run | yardstick, wall s / CPU s | latency, s | in yardsticks | server CPU a round, s | in yardsticks | memory, GB |
|---|---|---|---|---|---|---|
| C1 | 10.99 / 352 | 1.23 | 0.112 | 36.5 | 0.104 | **4.80** |
| C2 | 10.68 / 342 | **1.34** | **0.126** | **39.1** | **0.114** | 4.55 |
| C3 | 13.41 / 429 | 1.28 | 0.096 | 36.9 | 0.086 | 4.61 |
| D1 | 13.15 / 421 | **10.64** | **0.809** | **421.0** | **1.000** | 40.10 |
| D2 | 13.24 / 424 | 10.52 | 0.795 | 419.2 | 0.989 | **40.35** |
| D3 | 13.85 / 443 | 10.22 | 0.738 | 410.0 | 0.926 | 39.48 |

Noise is a fixed cost. The three positions open 3 layers for each client and 900,000 for noise, so a position carries on average as many
onions as there are clients, plus 300,000.

| server CPU, µs, median run | 500,000 | 2,000,000 | 10,000,000 | most / least |
|---|---|---|---|---|
| for each onion carried | 46.1 | 43.9 | 40.7 | **1.13** |
| for each client | 73.7 | 50.5 | 41.9 | **1.76** |

The aim is 1.25. **It is met for each onion carried** (1.23 between the two most different runs), **and missed for each client**, because
500,000 clients share the same noise. Both fall as the load grows. An earlier try at 10,000,000 ran out of memory in the load generators.

![Server CPU for each client and for each onion](plots/cpu.svg)

## Without AVX-512

These processors use AVX2 and the SHA extensions. A and B ran alternately on 2027-01-04, on one virtual machine: AMD EPYC (family 25, model 1),
32 cores. It ran nothing else, but its host had other tenants. The baseline cannot keep a 30 s period there.

```
go build -o bin/deaddrop-lab ./cmd/deaddrop-lab
bin/deaddrop-lab bench --direct --clients 2000000 --noise 300000 --period 90s --rounds 1 --json   # A, the baseline, 7652412
bin/deaddrop-lab bench --direct --clients 2000000 --noise 300000 --period 30s --rounds 3 --json   # B, 6f812d2
```

Every round committed, no upload was refused, every reply was checked and no promise was broken. Latency is the 99.9th percentile of the
worst round; the worst of each three is bold. [bench.md](../docs/bench.md) explains the figures.

| run | yardstick, wall s / CPU s | latency, s | in yardsticks | server CPU a round, s | in yardsticks | memory, GB |
|---|---|---|---|---|---|---|
| A1 | 16.43 / 526 | 18.74 | **1.14** | 839 | **1.60** | **18.9** |
| A2 | 17.97 / 575 | **19.78** | 1.10 | 878 | 1.53 | 16.1 |
| A3 | 18.31 / 586 | 19.57 | 1.07 | **883** | 1.51 | 16.5 |
| B1 | 17.62 / 564 | **5.78** | 0.328 | **250** | 0.444 | 10.4 |
| B2 | 17.68 / 566 | 5.25 | 0.297 | 225 | 0.397 | 10.5 |
| B3 | 17.04 / 545 | 5.68 | **0.334** | 245 | **0.449** | **10.5** |

Memory is within the aim, and CPU only just. **Latency misses it in every run**: X25519 after the deadline takes 0.2 yardsticks by itself.
[journal/without-ifma.md](without-ifma.md) has the profile and the earlier runs. `GODEBUG=cpu.avx512f=off` selects this path on a processor with AVX-512.

Editions, configuration sync and metrics cost nothing that we can measure. B with two rounds, alternately at 61c0842 (before them) and d38d156, on an AMD
EPYC of 32 cores, gave 6.04, 5.91 and 6.02 s against 5.99, 5.99 and 5.81; CPU 267, 257 and 258 s against 262, 257 and 256; and at most 11.5 GB
against 11.2. No yardstick was taken, and nothing scraped the metrics.

## Memory and disk over many rounds

Over 200 rounds of 2 s, with 2,000 real connections and 3% of them dropped and made anew in each round, no role's memory rose by more than 3%.
Disks were level but for one step: the replicas of position 1 began a third 2 MiB log segment, which is the most that they keep.

![Memory, disk and open files by round, in four runs](plots/soak.svg)

```
bin/deaddrop-lab bench workloads/soak.toml --json                    # 8 minutes; docs/data/soak.csv is growth.by_round
go run ./internal/lab/plot docs/data/soak.csv > journal/plots/soak.svg
go test ./internal/server/ledger -run LongLife -v -timeout 0 -rounds 262980
```

Figures are MB for all processes of a role, as medians of the first and the last 40 rounds, after 30 of warm-up. The machine was shared.

| run | committed | violations | 9 replicas' memory | 9 workers' | 2 gateways' | replicas' disks | workers' |
|---|---|---|---|---|---|---|---|
| 1, at 3e63266 | 200 | 0 | 400, 408 | 281, 283 | 134, 135 | 189, 195 | 18.4, 18.4 |
| 2 | 197 | 0 | 399, 406 | 291, 286 | 139, 137 | 189, 195 | 10.5, 18.4 |
| 3 | **184** | **2,000** | 401, 407 | 281, 278 | 135, 135 | 189, 195 | 18.4, 18.4 |
| 4, at f1a48e3 | 200 | 0 | 402, 411 | **571, 588** | 134, 136 | 189, 195 | 18.4, 18.4 |

Run 2 was starved of processors at first, and so had fewer replies to keep. In run 3 other programs used up the machine's memory and
everything stood still for 44 rounds, so one round's outcomes had expired before their clients could claim them. By run 4 each worker
kept 32 MB spare on purpose; their memory was level from round 100.

**The ledger alone** logged 262,980 rounds (three months) of records sized for 60 shards, on a memory disk. Throughout, each replica held 203
records in a 16.8 MB database, and the three heaps came to between 26.8 and 28.1 MB. Each folder ended at 23.1 MB. Nothing in that depends on
the number of rounds, so our projection for years is the same. [journal/growth.md](growth.md) has the search, with faults too.

## On separate machines

One run of 40 rounds on 2027-01-04, after two of warm-up (the first of which took 5.6 s). Each position had 30 virtual machines of 4 AMD
cores with IFMA, and 30 shards; 40 more held the clients. Such machines differ twofold in speed, and their network is a tunnel that uses
their own cores. The code was f1a48e3 with 261818c, and a log line at the end of each step. It had no boards yet, and nothing watched the links between positions.

```
# on each server
sysctl net.core.rmem_max=16777216 net.core.wmem_max=16777216 net.ipv4.tcp_congestion_control=bbr net.ipv4.tcp_slow_start_after_idle=0
# hosts.toml (see bench.md) has connect = "35s", pace_mbit = 1000 and pace_writes = 14000
deaddrop-lab fleet plan hosts.toml workloads/full-size.toml plan --within 60s
deaddrop-lab fleet run plan/HOST --data DATA --out out       # on each host
deaddrop-lab fleet judge plan gathered --json
```

All 40 rounds committed with all 2,000,000 onions. **80,000,000 replies were checked, with no violation.** A round cost the servers 546
CPU-seconds, not counting the tunnels, and 1.6 GB between positions. Their peaks of memory add up to 105 GB.

![Latency by round](plots/full-size.svg)

| fault-free rounds, seconds | 99.9%, best | 99.9%, worst | last reply | aim: 5 s |
|---|---|---|---|---|
| 1 to 10 | 3.47 | **5.53** | 6.30 | **missed**, by round 5 |
| 11 to 20 | 3.46 | 4.33 | 5.16 | met |
| 21 to 30 | 3.19 | 4.38 | 5.06 | met |

The further goal of 2 s is far off: the commit alone takes that long.

In each of the next nine rounds one machine of each position failed, with its replica, its worker and any gateways, and came back 21 s after
the deadline. Each fault was injected as the machine's worker ended a step, so the three delays add up. A power cut cannot be timed that finely: the machine was
frozen at the step, and lost power up to 7 s later. In round 39 that was after the commit for two of the three.

| 99.9% and last reply, s (aims: 15 and 20) | killed | paused | power lost |
|---|---|---|---|
| with its shard peeled (rounds 31 to 33) | 9.33, 10.73 | **10.97, 13.35** | 10.58, 10.89 |
| with its bucket gathered (34 to 36) | 5.80, 6.63 | 9.95, 10.14 | 9.87, 10.55 |
| on the way back (37 to 39) | 6.42, 6.55 | 9.78, 12.53 | 9.92, 11.76 |

![Where a round's time goes on separate machines](plots/full-size-timeline.svg)

**What limits it** is sending the replies: each reply is a packet that costs about 70 µs, and each machine has 67,000 to send. Next come the
four crossings between positions. Cryptography is mostly hidden behind them. [journal/full-size.md](full-size.md) and
[long-links.md](long-links.md) have what was tried.

### Again, with boards and editions

One run at c539ed1, unchanged, on machines of the same kind and number (39 for the clients), with 2,000 knocks a round. After two rounds of
warm-up, whose last replies took about 6.1 and 4.2 s, all 14 rounds committed with all 2,000,000 onions. **28,000,000 replies and 28,000 knocks were
checked, with no violation.** A round cost 486 CPU-seconds and 1.5 GB between positions; the peaks of memory add up to 107 GB.
[The checker's output](../docs/data/full-size-again.json) has every round.

| round | one machine of each position, with its replica, worker and gateways | fault injected, s after the deadline | median | 99.9% | last |
|---|---|---|---|---|---|
| 1 to 10 | none | | 2.5 to 3.6 | 3.24 to **4.77** | 3.4 to 4.9 |
| 11 | paused until 21 s | 0.4, 2.7, 5.0 | 3.3 | 10.22 | 10.5 |
| 12 | killed, and started at 21 s | 0.4, 1.0, 1.6 | 3.5 | 4.37 | 4.8 |
| 13 | power lost, and started at 34 s | between 0.2 and 1.9 | 6.0 | **11.70** | 12.2 |
| 14 | those three, still without their processes | | 3.8 | 4.88 | 4.9 |

These faults were injected at fixed times, and so missed the worst moments more than those above did: in round 11 half the replies were out before the third
pause. The slowest board took 23.7 s, probably at the paused gateway; the record was not kept to tell.

**Once more at 15bebad**, the audited commit, with 40 machines for the clients: all 12 rounds committed, and **24,000,000 replies and 24,000 knocks were
checked, with no violation** ([output](../docs/data/full-size-last.json)). A round cost 547 CPU-seconds; these were other machines, so that and the 486 do not compare.

| round | one machine of each position | fault injected, s after the deadline | median | 99.9% | last |
|---|---|---|---|---|---|
| 1 to 10 | none | | 2.5 to 3.6 | 3.51 to **4.60** | 3.8 to 5.6 |
| 11 | killed, and started at 21 s | 0.4, 1.0, 1.6 | 5.2 | 6.36 | 6.5 |
| 12 | paused until 21 s | all at 0.4 | 4.8 | **11.81** | 15.5 |

### Fewer machines

The same clients and code, with one run at each size.

| machines per position | rounds | commit, s | median, s | 99.9%, s | server CPU a round, s |
|---|---|---|---|---|---|
| 30 | 30 fault-free | 1.7 to 3.7 | 2.4 to 4.4 | 3.2 to 5.5 | 546, fault rounds included |
| 15 | 3 | 2.6 to 2.9 | 4.0 to 4.3 | 6.3 to 7.1 | 432 |
| 10 and 8 | none: the clients never all got connected | | | | |

![Latency against machines](plots/machines.svg)

**The smallest cluster seen to keep up is 15 machines of 4 cores a position.** Position 1 sets that. At 10 and 8 its machines were overwhelmed by connection attempts and did not recover; at 10 our own slow start probably set it off. Those sizes have not been run since the change below.

### Everyone at once

A gateway now accepts connections no faster than it answers them, and leaves the rest to the kernel. At the ratio of those 8 machines
(62,000 clients for one core, on loopback), where the handshakes alone need about 40 s:

| seconds until all are connected, three runs | before | now |
|---|---|---|
| everyone arrives at once | 64 to over 69 | 40 to 45 |
| all gateways restart at once | 57 to 58 | 48 to 51 |

Many clients miss the round in which that happens; at least 98% were in the next. Allow 0.8 ms of one core for each client, and restart gateways
one at a time if you can. [journal/storms.md](storms.md) has the cause and every run.

### With datagrams

One run of [deadline.toml](../workloads/deadline.toml) at 429b984 had 2,000,000 clients, a tenth of them on TLS, and 15 machines a position (8 cores each at position 1, and 4 at the others).
All 14 rounds committed, and 27,941,203 replies were checked, with no violation ([output](../docs/data/deadline.json)). The peaks of memory add up to 23 GB.

| traffic | on-time uploads that got in | 99.9%, s | server CPU a round, s |
|---|---|---|---|
| ordinary (8 rounds) | all | 4.74 to 5.30 | 263 to 334 |
| three quarters upload in the last two seconds (3) | all | 4.99 to 5.35 | 286 to 291 |
| every client changes its address 10 s before the deadline (3) | all | 5.40 to 7.47 | 482 to 487 |

Three of the ordinary rounds missed the aim of 5 s. [journal/gateways-on-real-machines.md](gateways-on-real-machines.md) has the conditions, and the run before this one, which lost uploads.

## Not measured yet

- The IFMA path on AMD on one machine.
- Without AVX-512: other sizes since the AVX2 code, and processors older than that EPYC.
- On separate machines: 10,000,000 clients, other numbers of shards, ordinary 1,500-byte packets, and faults with datagram clients.
- Memory and disk over 200 rounds at full size, or a whole network for more than 280.

## Too few machines, before the retry budget

**With 24 cores a position the network did not keep up, and broke a promise.** The goal was every round within 10 s. Position 1 was overwhelmed by its clients' packets in all three runs.

| machines a position | commit | result |
|---|---|---|
| 12 of 2 cores; clients connect over 75 s | 87be758 | The clients never all got connected. All 11 rounds committed, with 39% of the uploads. **94,775 onions of TLS clients got no outcome** before the run ended. |
| 6 of 4 cores; over 195 s | 4c6816c | The first loaded round took 16.7 s, and the clients' retries then kept the network full. We stopped the run, and did not check it. |
| the same; over 165 s, with the [new backoff](congestion.md) | 7702c68 | Nine rounds committed, including one with a machine of each position killed, and two aborted. Between 3% and 87% of the uploads got in. **483 onions got no outcome, and 17 outcomes were received but not passed to the application** before the run ended. |

No checked run lost, duplicated or misdelivered a message in a reply.

## The second gateways, without IFMA

This is the benchmark of [performance.md](version-5-runs.md#on-one-machine), with 2,000,000 mixed clients.
The machine had 32 AMD EPYC cores **without IFMA**, which also ran the clients, and its host was busy. The two versions ran alternately. Every round committed, and no promise was broken.

| three runs of each | a4e442c | 09e2282 | goal, with IFMA |
|---|---|---|---|
| worst round, s | 13.7, 10.3, 8.6 | **45.5**, 10.8, 10.4 | |
| the same, in yardsticks | 0.65, 0.51, 0.43 | **2.23**, 0.51, 0.51 | 0.33 |
| server CPU a round, in yardsticks | 0.77, 0.72, 0.65 | 0.64, 0.60, 0.61 | 0.48 |
| the gateways' CPU a round, s | 269, 183, 145 | 146, 147, 141 | |
| memory, GB | 24.3, 19.2, 19.3 | **26.2**, 19.8, 19.8 | 24 |

**Here the new version uses less CPU time, and is no faster.** In the first run of each, the load generator fell 22 s and 10 s behind, and did not send its whole load. We have not profiled these runs, or repeated them with IFMA.
With IFMA, a4e442c took 4.0 to 4.3 s. The gateways' memory rose from 4.9 GB to 8.8.

Two more workloads ran on another such machine, with no violation:

- **Without gateways** (`--direct`, at 5c5af3b), three runs needed **13.0**, 10.9 and 10.8 GB, against a goal of 12, and took 8.8, 6.2 and 5.7 s. The host was busy during the first, in which one round took only 99.64% of its uploads.
- **[faults.toml](../workloads/faults.toml)** (at a88a2bf) ran twice. All 18 rounds committed, the slowest in 6.00 s against a limit of 7. The last reply came after 6.84 s, and the worst round took 99.946% of its uploads.

## What the fixes of the numbered bugs cost

```
deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 3 --json
```

The machine had 32 AMD EPYC cores, and the two versions ran alternately. Every upload got in, and no promise was broken. Other work on the host disturbed the first run of 4cd39cd.

| three runs of each | 4cd39cd, before the fixes | a1dcd87, with most of them |
|---|---|---|
| worst round, s | 7.75, 7.84, 6.98 | 7.05, 7.29, 6.98 |
| server CPU a round, s | 366, 334, 313 | 324, 321, 320 |
| memory, GB | 23.0, 21.1, 20.1 | 20.8, 20.7, 20.6 |

The difference is within the spread of the runs. The comparison was repeated later, in the same way, with the same result. Other work on the host again disturbed the first run of 4cd39cd.

| three runs of each | 4cd39cd | 5114f45, with the fixes up to bug 151 |
|---|---|---|
| worst round, s | 10.48, 7.62, 7.54 | 8.95, 6.98, 7.80 |
| server CPU a round, s | 411, 346, 343 | 375, 322, 331 |
| memory, GB | 22.6, 20.3, 20.3 | 21.0, 21.0, 21.0 |

Leaving out that run, the fixes may cost about 0.7 GB. A last comparison confirms that, at about 0.8 GB, and again shows no cost in time.

| three runs of each | 4cd39cd | 7cfe30b, with the fixes up to bug 170 |
|---|---|---|
| worst round, s | 8.35, 9.05, 9.05 | 8.71, 7.87, 7.25 |
| server CPU a round, s | 361, 361, 357 | 366, 340, 334 |
| memory, GB | 20.6, 20.3, 20.3 | 21.1, 21.0, 21.1 |

No promise was broken. Other work on the host disturbed the first run of each, and the second of 7cfe30b. That second run left out 7 of its 6,000,000 uploads, and we did not find out why.

## The third release

These figures are from before the third release. The first table had 30 machines a position, on quiet hosts.

| clients | conditions | latency, s | uploads in | goal, s | limit, s |
|---|---|---|---|---|---|
| 2,000,000 | five calm rounds | 3.09 to 3.70 | 100% | 2.5, **missed** | 1.8 |
| 5,000,000, a fifth on TLS | three calm rounds, at a low pace | 8.60 to 8.90 | 100% | | 3.3 |
| | position 3 loses a zone, and the round after | 8.24, 9.89 | 100% | 15 | |
| | position 1 loses one just after the deadline, and the round after | 33.96, 24.54 | 100%, 99.6% | 15, **missed** | |
| | position 1 loses one 6 s before the deadline | 37.07 | 99.8% | 15, **missed** | |
| 7,000,000 | five calm rounds | 6.64 to 8.40 | 100% | | 4.4 |
| | one machine of each position is killed | 11.28 | 100% | | |
| 10,000,000 | four runs | **the network failed in each** | | 8, **missed** | 5.9 |

The machines were virtual, with AMD EPYC cores that have AVX-512 IFMA. Their network is a tunnel that uses their own cores. At any time, a few had up to half of their processor time withheld, and we replaced five such machines between runs.
The limit is [calculated](bytes-after-the-deadline.md) from the most that such a machine carries: 1 Gbit/s, and 220,000 packets a second.

```
# on each server: deploy/systemd/60-deaddrop.conf with buffer limits of 64 MiB, and txqueuelen 30000
# hosts.toml, for 7,000,000 clients: pace_mbit = 1500, pace_writes = 6300, pace_datagrams = 60000
deaddrop-lab fleet plan hosts.toml workload.toml plan --within 60s
deaddrop-lab fleet run plan/HOST --data DATA --out out       # on each host
deaddrop-lab fleet judge plan gathered --json
```

The rows are runs 31, 27 and 30 of [the outputs](../docs/data/thirty-machines.jsonl), which name each commit and workload. [The journal](thirty-machines.md) has the other runs.

**A round is limited by the slowest machine's network, and with 10,000,000 clients position 1 has nothing to spare.** One slow machine then makes a round overlap the next one's uploads, and several rounds abort.
[The journal](where-the-time-goes.md) has each phase. [A smaller network](six-machines.md) also worked with packets of 1,500 bytes.

### Fewer machines

**With 16 cores a position, the network failed** to carry 2,000,000 clients that all made handshakes within a minute. Four machines of 4 cores aborted three rounds, and then took 60% of the uploads.
Eight of 2 cores took at most a quarter, and left 694,000 others without an outcome.

A datagram client sent and received 1,470 bytes a round in [earlier runs](closing-measurements.md).
X25519 is over half of the servers' CPU time, and is [near its limit](without-ifma.md). Most of the gateways' part is [the kernel's work on packets](packets.md).
Reading waiting answers [added about 0.3 s](one-machine-with-the-table.md) to a round. With 1,000,000 clients, changing addresses added 0.84 s, against a goal of 0.7.
With 5,000,000 clients and IFMA, every round committed, but the load generator fell behind in two of three.

With 100 machines in each position (`workloads/wide.toml`), [three runs](wide-networks.md) made 191,000 to 194,000 calls a round, against a goal of 200,000. [known-issues.md](../docs/known-issues.md) has the figures for overload.

### Machines and bandwidth

| clients | machines a position | CPU-seconds a round | memory in all, GB | between positions, MB a round | to and from clients, MB a round | evidence |
|---|---|---|---|---|---|---|
| 10,000 | 5 of 2 cores | 29 | | 270 | 15 | A projection from one run on one machine. |
| 100,000 | 5 of 2 cores | | | 325 | 150 | A projection. |
| 2,000,000 | 30 of 4 cores | 218 | 20 | 1,500 | 3,000 | Measured. |
| 7,000,000 | 30 of 4 cores; more at position 1 to lose a zone | 531 | 45 | 4,490 | 10,500 | Measured. |

The two links between positions carry 608 bytes for each client, and 264 MB for the noise. They carry it in bursts, so a round's latency needs far more bandwidth than these averages suggest. [operating.md](../docs/operating.md#sizing) has the disks.

Reading waiting answers added 18% to the CPU time of both runs. Each table server held 250 MB, with a full table. A read takes 62.5 KB, which is 11 MB a month for each client.
