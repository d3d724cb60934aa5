# What the new gateways cost

These are the goals for [tickets and datagrams](tickets-and-datagrams.md), and what we measured. "Mixed" means that a tenth of the clients use TLS. Every run checked every reply.
The bursts and changes of address are in [gateways-on-real-machines](gateways-on-real-machines.md).

## The whole job on one machine

The goal is 0.33 [yardsticks](../docs/performance.md) of latency, 0.48 of server CPU, and 20 GB. **Memory met it. Latency and CPU missed it in the worst run.**

```
deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 3 --tls-share 0.1 --json
```

The runs are of 7bf361c, on 32 Xeon cores with IFMA ([output](../docs/data/one-machine-mixed.jsonl)). All 6,000,000 uploads of each run got in, with no violation.

| yardstick, wall s / CPU s | 99.9% of replies, s | in yardsticks | server CPU a round, s | in yardsticks | of that the gateways, s | memory, GB |
|---|---|---|---|---|---|---|
| 14.77 / 473 | 4.03 | 0.27 | 207 | 0.44 | 91 | 18.4 |
| 11.40 / 365 | **4.31** | **0.38** | **226** | **0.62** | 99 | 18.4 |
| 12.96 / 415 | 4.10 | 0.32 | 215 | 0.52 | 94 | **19.2** |

The first yardstick was taken just after its run, perhaps while another test was ending, so it may flatter that run. The others were taken just before theirs. Tests took a few cores during parts of the
first two runs. A rehearsal at the lowest priority on a busy machine is not in the table: its load generator fell 16 s behind, and sent half of the first round late.

Without IFMA, 4789930 ran on 32 EPYC cores, and missed the goals for latency and CPU in every run. There was no violation.

| yardstick, wall s / CPU s | 99.9% of replies, s | in yardsticks | server CPU a round, s | in yardsticks | of that the gateways, s | memory, GB |
|---|---|---|---|---|---|---|
| 17.92 / 574 | **8.69** | **0.48** | **436** | **0.76** | 189 | **21.4** |
| 17.80 / 570 | 7.60 | 0.43 | 374 | 0.66 | 131 | 19.1 |
| 16.64 / 533 | 6.95 | 0.42 | 338 | 0.63 | 120 | 19.2 |

In the first of those runs the load generator fell 9 s behind, and 429,032 uploads of the first round were refused. We suspect that handshakes were still in progress, but did not check.

## For each client

The goal for datagrams is 30 µs a round and 1 KB, and for TLS half of the old CPU time and memory. **Only TLS's memory met it.** These are the gateways' totals for 200,000 clients, divided by that number,
on 32 EPYC cores without IFMA. The two versions ran alternately, three times each.

| | CPU time a round, µs | peak memory, KB |
|---|---|---|
| before (e67a973) | 220, 211, 215 | 33.9, 33.9, 34.4 |
| TLS (d3173e8) | 154, 167, 160 | 14.3, 14.4, 14.3 |
| datagrams (d3173e8) | 64, 64, 62 | 1.3, 1.4, 1.4 |

The totals include each process's fixed costs: there were 18 gateways for TLS and 3 for datagrams. At full size a mixed client cost 46 to 50 µs. We had expected far less, because
the parts had measured 3 µs for cryptography and 5 to 8 µs for a request and one answer. A profile of one full-size round shows where the gateways' 86 CPU-seconds went:

| work | CPU-seconds |
|---|---|
| garbage collection and allocation | 24 |
| sending three datagrams to each client, which on loopback includes delivering them | 17 |
| reading, authenticating and recording uploads by datagram | 12 |
| reading and writing TLS connections | 11 |
| Go's scheduler | 7 |
| the rest, such as sealing answers and calling the workers | 15 |

The collector is the first thing to attack. `GOGC=25` buys TLS its memory, but makes the garbage of every datagram pay for scanning the connections. We have not yet tried to remove that garbage.

## Loss

The goal is that with 1% loss, duplicates and reordering, 99.9% of uploads get in, and 99.9% of replies come at most 1.5 s later than without loss. **It was met.** [lossy.toml](../workloads/lossy.toml)
has 500,000 mixed clients and 100 ms round trips. It ran at 16d2a13 on three separate machines of 8 cores, with four rounds of warm-up. Every upload got in. Only datagrams are lost in this test; TLS is only delayed.

| 99.9% of replies without loss, s | with loss, s | worst with loss minus best without, s | last reply, s |
|---|---|---|---|
| 2.83, 2.76, 3.20 | 3.41, 3.49, 3.03 | 0.73 | 5.67 |
| 3.11, 3.69, 3.40 | 3.77, 3.99, 3.67 | **0.88** | 6.22 |
| 3.45, 3.52, 3.51 | 3.24, 3.47, 3.28 | 0.02 | 6.30 |

In six earlier runs, a fifth to a quarter of the uploads were never sent, with or without loss. The load generator had not finished its handshakes, because `bench` made no allowance for the delay. It now does.

## A flood

The goal is that with five times the capacity in newcomers and a gateway killed, no round exceeds the capacity, and 99.9% of established clients are in every round. No run exceeded the capacity.
These are all the runs of [flood.toml](../workloads/flood.toml), whose newcomers all run in one process.

| commit | established clients | cores | result |
|---|---|---|---|
| 370d1eb | 100,000 | 7 | **Failed.** 96.9% were in the worst round, since TLS clients stayed at their backup. Three lottery winners got no outcome. Both are fixed ([datagram-load](datagram-load.md), [admission](admission.md#claims-during-a-flood)) |
| 4789930, three runs | 100,000 | 8 | **Failed.** The load generator fell 48 s behind, and from the fourth or fifth round on, about nine tenths of the honest clients missed their rounds. One run lost a whole round. We did not find out why it fell behind |
| b6a5a66, three runs | 30,000 | 8 | **Met.** Every established client was in every round, with no violation. We made the workload smaller so that the generator could keep up |

## Traffic

A client uses 145 MB a month by datagram, and 122 MB over TLS, where it used 108 MB before. That is from one run of four rounds. We calculate 60 to 100 MB more behind a NAT that [forgets quickly](lost-replies.md).

## Known costs that are left

- One change of address makes a client send an extra claim in each of the next 32 rounds.
- A round that is suddenly slow makes every client claim at about the same time.
- While a stolen replica hands out a key that names a future revocation, gateways seal no tickets. Revoking the replica ends that. Until then it can also make the other replicas store many salts.
- A stolen issuer can date a revocation in the future. Later revocations then replace no ticket key before its normal rotation.

## Simulated floods that still fail

At 1400eb9, 2 of 800 schedules of `sim.TestFloodSchedules` failed. Neither gave a wrong answer. CI runs about 100 new schedules, so it will sometimes fail on these until they are fixed.

- Seed 202246826784 fails in about half of its runs. After 30% loss and a restart of all of position 1, a final claim gets no answer within 5 s. We have not found the cause. Seed 819392393674, one of 150 later schedules, failed in the same way.
- Seed 202246826332 failed once, and not in 16 repeats. A client missed two rounds, won the lottery at its backup, and lost its place a round later. A backup now refuses such a client, which sends it home, but we could not confirm that this cures it.
