# Version 6 at full size

**With 2,000,000 clients on one machine without IFMA, the servers use 0.80 of cadb7796's CPU time and 0.62 of its memory, and the worst round takes 0.88 as long. The targets were 0.7, 0.5 and 0.7, so all three are missed.**
A datagram client's 1,470 bytes meet their target. 5,000,000 clients do not fit on such a machine.

Every run here had a virtual machine of 32 AMD EPYC cores, which also ran the clients. Those that we checked were of family 25, without AVX-512. **Withheld** is the CPU time that the host kept from the machine.
Unless a row says otherwise, the command was `deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 2 --json`, which makes 18 gateways.

## The problem

[Version 6](protocol-6.md), [its gateway](batched-gateway.md), [the frames](framed-calls.md) and [the workers' pool](round-memory.md) had been measured only at small sizes. These were the first large runs, at 3f336039. cadb7796 had taken 326 CPU-seconds, 20.9 GB and 6.8 s on [another such machine](calm-round.md).

| run | result |
|---|---|
| 2,000,000 clients, as the machine's first run; 24 s withheld | 338 CPU-seconds (gateways 104), 16.7 GB (gateways 6.3), 7.2 s, and 1,681 bytes for a datagram client. The generator used 294 CPU-seconds and 18.7 GB, and lagged by 4.5 s. |
| 5,000,000, with `--tls-share 0.05` | **Failed.** The generator lagged by 38 s, most uploads were left out, and the checker found 11 *never told*. We did not trace those. |
| `launch.toml` | 27.5 µs for an upload at the gateways, 227 µs for a first ticket, 1,470 bytes, and no violation. |

## The cause was the warm-up round

The accounts of single rounds showed that the last one cost 255 CPU-seconds. But the warm-up round had taken 15 s, and had spilt into the first measured one. This is how:

1. Each simulated client called `BackupGateway` for its first hedged claim, which built a ring of all gateways from maps and strings. That took 64 CPU-seconds, and made about 8 GB of garbage while the generator's collector was off.
2. The generator predicted each client's shard by its number, but a gateway picks it by the ticket's serial. So many onions were built again, one at a time, for about 100 CPU-seconds during the first uploads.
3. In a fresh virtual machine, the first write to a page is slow. Clearing pages took 55 CPU-seconds in the 9 s after the first deadline.
4. On the saturated cores, position 1 had to join its shards from several logs, and decrypt after the deadline. Backup workers probably decrypted shards again too: position 3 used over twice its usual time.
5. Once the round was 6 s old, every client claimed, again and again. That took half of the cores.

We had also suspected the gateways' probes, small batches and collection. None of them was large in the profile of a calm round.

## What each change gains

Each figure is from single runs on different machines, and not from alternating ones.

| change | before | after |
|---|---|---|
| The ring is kept (1507c989): the generator's memory | 21.2 GB | 13.3 GB; the warm-up still took 15.6 s |
| Issued serials give the predicted shard (3ccc753c): the generator's user time in the warm-up | 291 s | 227 s, on a machine that was short of processors |
| A gateway collects once a round (261dd3bf): the gateways' memory | 6.5 GB | 6.3 GB, which is within the scatter |
| and its parcels leave less garbage (2dfd8308) | 6.3 GB | 5.4 to 5.5 GB |

With all four, 5100cc2f, and memory that had been written to before, the warm-up takes 6.4 to 7.9 s and the generator is at most 0.05 s late. **We have no good run of that code as a machine's first.**

Our wrong guess was that the timing of the collections would save a quarter of the gateways' memory by itself. A heap profile then showed slices that grew by small steps, and tables that were made anew in each round.
A `sync.Pool` keeps one item for the processor that put it there, so on 32 cores the pool of tables seldom had one to give.

## The comparison

The baseline is cadb7796 with [the lighter generator](lighter-generator.md), and the new version is 2dfd8308. They ran alternately, in the order of the rows, with `--rounds 3`. We wrote to 75 GB of the machine's memory first.
In each run all 6,000,000 uploads got in, and every reply was checked, with no violation.

| version | latency of each round, s | servers' CPU, s | of which gateways | memory, GB | of which gateways | bytes by datagram, and over TLS | generator: CPU, s, and GB | withheld, s |
|---|---|---|---|---|---|---|---|---|
| baseline | **8.86**, 7.79, 8.24 | 367 | 135 | 20.9 | 9.0 | 2,436, 2,529 | 257, 12.5 | 40 |
| new | 6.55, **8.01**, 7.80 | 298 | 84 | 12.7 | 5.5 | 1,476, 1,715 | 245, 12.7 | 7 |
| baseline | 7.54, **8.07**, 7.17 | 352 | 128 | 20.3 | 9.1 | 2,321, 2,561 | 249, 12.5 | 4 |
| new | 6.39, **7.02**, 6.99 | 280 | 80 | 12.6 | 5.5 | 1,470, 1,697 | 219, 12.1 | 2 |
| baseline | **7.48**, 7.20, 6.75 | 334 | 119 | 20.3 | 9.0 | 2,242, 2,515 | 236, 12.4 | 2 |
| new | 6.16, **7.09**, 6.63 | 272 | 81 | 12.6 | 5.4 | 1,470, 1,697 | 212, 12.1 | 1 |
| ratio of the medians | 0.88 for the worst; 0.93 for all nine | 0.80 | 0.63 | 0.62 | 0.60 | 0.63, 0.67 | 0.88, 0.97 | |

The machine got faster throughout, which favours the new version. Against the baseline's *next* run, its CPU time is 0.85 and 0.84, and its worst round 0.99 and 0.94. **The ranges of the latencies overlap, so that gain is not established.**

## The profile

This is one calm round at b98d70ad, which took 6.0 s. `perf` sampled all cores 99 times a second.

| | CPU-seconds |
|---|--:|
| workers: X25519's ladder, and its tables for the noise | 121 + 8 |
| workers: everything else, of which no function has over 2 at any position | 46 |
| gateways: `sendmmsg` for 3,600,000 Outcomes and 1,800,000 Answers, of which 9 is delivery on loopback | 23 + 9 |
| gateways: `recvmmsg` | 7 |
| gateways: opening and handling datagrams | 7 |
| gateways: reading and writing 200,000 TLS connections | 12 |
| gateways: the scheduler, 5, and the rest | 13 |
| replicas, and everything else on the machine | 8 |
| the generator, of which 72 is building onions | 198 |

So a datagram client cost the gateways at most 33 µs, and a TLS client at least 58. A connection has 5.7 KB of live heap, against a target of 10. We did not divide the baseline's time by transport.

| s after the deadline | what the 32 cores do |
|---|---|
| 0 to 0.4 | The logs are frozen, and position 1 scatters. |
| 0.4 to 4.5 | Positions 2 and 3 decrypt. Until 3.3 s, hedged claims take 8 cores, three quarters of them in the generator. |
| 4.5 to 5.3 | Two thirds are idle, during position 3's jitters and the way back. |
| 5.3 to 6.0 | The gateways send, on 26 cores. |

## What would close each gap

| gap | what would close it |
|---|---|
| CPU time, by 34 s | X25519 is half of the new total, and [its AVX2 form is near its limit](without-ifma.md). The kernel's work on datagrams is 39 s, so it would take AF_XDP and also fewer second copies. Neither was built. |
| Memory, by 2.5 GB | A gateway holds 27 MB of onions and 27 MB of replies, and could use one buffer for both, which is 0.5 GB in all. Its collector's slack is about 1 GB. The rest is the [pieces that workers keep for backups](round-memory.md#only-reasoned-about). The program's own pages, counted once for each process, are 1.1 GB. |
| Latency, by 1.4 s | The ladders after the deadline alone need 2.7 s. [Hedged claims](timetable.md) and the TLS clients' checks of their links now come during the mixing, and on one machine they take its cores. |

The first round of each new run shows what that last point costs. Its gateways did not yet know the expected time, so clients hedged before the deadline and did not check their links. It was 0.5 to 1.5 s faster than the other two.
We left the timetable alone. On separate machines those requests take nothing from positions 2 and 3, and their timing is what helps clients that move.

## Other workloads

Each ran once, with the final changes of this page.

| workload | result |
|---|---|
| `launch.toml`: 250,000 real handshakes in one period, and two cores a position | **100% of the on-time uploads got into each of the three measured rounds,** which took 7.78, 7.07 and 6.53 s. An upload cost the gateways 32 µs, and a first ticket 234. No violation. |
| `moving.toml` with `--clients 1000000 --noise 150000`; 88 s withheld | **5.96**, 4.12 and 3.75 s, with every upload in and no violation. |
| the same without its churn; 3 s withheld | 3.74, 3.71 and **3.80** s. So moves added **2.2 s, against a target of 0.7.** The later rounds meet it. The first committed at 3.08 s, so its clients asked late, probably because the expected time rested on the warm-up alone. |
| 5,000,000 clients, with `--tls-share 0.05` | **Failed.** The warm-up aborted, the generator lagged by 42 s, and 389,169 of 10,000,000 uploads got in. The checker found no violation. By the profile, servers and generator would need over 1,000 CPU-seconds in a period that has 960. |

## The other runs

None had a violation. Each first run of a machine is marked *fresh*.

| code | withheld, s | warm-up, s | latency, s | CPU, s | GB | |
|---|--:|--:|---|--:|--:|---|
| b98d70ad, fresh | 9 | 15.6 | 6.58, 6.01 | 298 | 15.8 | The profile above. |
| a few commits later, after writing to 106 GB | 265 | 11.7 | 9.78, 5.59 | 293 | 13.7 | Void. Only 96.7% got into the last round. |
| the baseline, on that machine | 534 | 15.7 | 23.3, 7.65 | 479 | 27.8 | Void. 85% got into the last round. |
| 2aa29712 with the collector's change, fresh | 9 | 18.1 | 5.85, 6.44 | 318 | 17.1 | Its profile found the ring. |
| the same, as that machine's second run | 3 | 6.9 | 5.86, 6.55 | 272 | 13.4 | It was meant to hedge before the deadline, but its timeline shows that the patch had not applied. |
| and the ring, fresh | 11 | 15.6 | 6.07, 6.71 | 320 | 18.3 | Its profile found the rebuilt onions. |
| all four changes, fresh | 467 | aborted | 8.25, 5.62 | 375 | 20.1 | Void. The generator lagged by 12 s, and 49% and 73% of the clients got in. |

**A passing shortage costs uploads in a later round.** In both void runs of version 6, the last round was quick and still left clients out, after most gateways had warned of a shortage. A run of 111,000 clients on two crowded cores did the same, with 58%.
That fits [the share](overload-share.md), which acts a round after it is measured. We saw no loss in a run whose host gave it its processors.
