# One machine at full size, with the table

**With 2,000,000 clients and no IFMA, the servers use 0.76 to 0.86 of cadb7796's CPU time and 0.6 of its memory, and no gain in latency is shown. The targets were 0.7, 0.5 and 0.7, so all three are still missed.**
The table of waiting answers costs a further 13% of CPU time, and may add 0.3 s to a round. 5,000,000 clients still do not fit.

[The last runs at this size](version-6-at-full-size.md) had no table, and came before [the earlier hedged claims](packets.md). These fourteen runs had two virtual machines of 32 AMD EPYC cores (family 25, model 1, no IFMA), which also ran the clients. We wrote to 72 GB of each one's memory first.
**No run had a violation.** A latency is a round's 99.9th percentile, and CPU time is for one round. **Withheld** is the CPU time that the host kept from the machine in the whole run. Unless we say otherwise, the command was:

```
deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 2 --tls-share 0.1 --json
```

## The comparison

The baseline is cadb7796 with [the lighter generator](lighter-generator.md), and the new version is 1228a234. They ran on the first machine, in the order of the rows. The servers' figures leave out the table's.

| version | withheld, s | latency, s | last reply, s | commit, s | servers' CPU, s (gateways) | GB (gateways) | table: CPU, s, and GB | bytes by datagram, and over TLS | on-time uploads in | generator: CPU, s, GB and lag, s |
|---|--:|---|--:|---|---|---|---|---|--:|---|
| baseline, void | 601 | 10.91, 13.84 | 13.98 | 9.94, 11.40 | 417 (185) | 22.5 (10.1) | | 2,783, 2,586 | 99.8% | 321, 15.7, 14.8 |
| new, void | 636 | 13.35, 9.39 | 13.98 | 11.39, 8.02 | 397 (160) | 15.0 (6.4) | 42, 2.4 | 1,708, 2,573 | 98.6% | 381, 14.0, 5.7 |
| baseline, disturbed | 144 | 10.02, 9.11 | 10.18 | 9.07, 8.25 | 405 (160) | 20.2 (8.9) | | 2,593, 2,593 | 100% | 285, 12.4, 1.8 |
| new | 98 | 5.44, 5.37 | 5.57 | 4.53, 4.54 | 229 (69) | 12.2 (5.0) | 31, 2.3 | 1,470, 1,697 | 100% | 196, 11.4, 0.04 |
| baseline | 1 | 6.11, 5.85 | 6.19 | 5.28, 5.04 | 299 (104) | 20.4 (9.2) | | 2,191, 2,189 | 100% | 206, 11.5, 0.10 |
| new | 4 | 6.20, 6.32 | 6.38 | 5.26, 5.37 | 259 (75) | 12.0 (4.9) | 34, 2.3 | 1,470, 1,697 | 100% | 209, 11.7, 0.04 |

In the first run the generator sent only 70% of its uploads on time, and in the second it dropped 126,400 datagrams.

The ratios of the medians are 0.64 for CPU time and 0.63 for the worst round. **They would meet the targets, but they measure the host,** which slowed two runs of the baseline and one of the new version.
Against the one calm baseline, the two good runs have 0.76 and 0.86 of the CPU time, and 0.89 and 1.03 of the worst round. [What would close each gap](version-6-at-full-size.md#what-would-close-each-gap) was not profiled again.

**Wrong guess.** We expected that hedging before the deadline would save 0.5 to 1.5 s here. These runs show no such gain, though they did not time that change by itself.

## What the table costs

These ran at 58fa7655, in this order, as the second machine's last runs. The host withheld at most 2 s from each. All uploads got in, and every read was checked.

| | latency, s | commit, s | servers' CPU, s (gateways) | GB (gateways) | table: CPU, s, and GB | reads, and the slowest, s | 2,000 reads at a cold start: CPU, s, and the slowest, s | generator's CPU, s |
|---|---|---|---|---|---|---|---|--:|
| `--tables 0` | 5.98, 6.73 | 5.11, 5.69 | 262 (76) | 12.2 (5.1) | | | | 207 |
| with the table | 6.10, 6.83 | 5.16, 5.88 | 260 (76) | 12.4 (5.1) | 34, 2.3 | 8,311, 1.7 | 15, 3.9 | 210 |
| `--tables 0` | 5.67, 6.18 | 4.82, 5.25 | 259 (74) | 12.1 (5.0) | | | | 206 |
| with the table | 6.29, 6.64 | 5.34, 5.76 | 260 (74) | 12.0 (4.9) | 32, 2.3 | 8,142, 1.8 | 16, 3.4 | 208 |

The table adds 13% to the CPU time, where the aim was at most 25%. It should also add nothing measurable to the latency, and **these runs do not show that.**
The mean rose from 6.14 to 6.46 s. The ranges overlap, and the two runs without the table differ by more, but each round with it was 0.1 to 0.6 s slower than the same round of the run before.
Two pairs cannot settle this. Here the table's servers share their cores with the mixing.

## Other workloads

Each ran once at 58fa7655, in this order, as the second machine's first runs.

| workload | withheld, s | result |
|---|--:|---|
| `zones.toml` | 1,385 | All eleven rounds committed within 15 s, **each with all its uploads.** One limit was missed: see below. |
| 5,000,000 clients, a tenth on TLS | 134 | **Failed.** Both rounds committed, but with 324,946 uploads and with none. The generator lagged by 61 s, and the replies took 51 s. Servers used 358 CPU-seconds and 26.4 GB, the table 87 and 2.4, and the generator 407 and 31.9. A period has 960 CPU-seconds. |
| `moving.toml` with `--clients 1000000 --noise 150000` | 164 | **6.69**, 6.00 and 5.77 s, with commits at 3.33, 2.91 and 3.39 s and the last reply at 8.68 s. Servers used 149 CPU-seconds and 7.2 GB. All uploads got in. |
| the same without its churn | 338 | **4.32**, 4.18 and 3.76 s, with commits at 3.42, 3.33 and 2.95 s and the last reply at 5.82 s. Servers used 151 CPU-seconds and 6.9 GB. All uploads got in. |

**Moves added 2.4 s to the worst round, against a target of 0.7.** Every round now misses it, where [only the first did](version-6-at-full-size.md#other-workloads). The commits are no later, so the time goes into fetching replies.
A client that moves after its hedged claim loses both copies, and hedging before the deadline makes that likelier. This code also had [the wider window for claims](slow-rounds.md), which was removed afterwards. We traced neither, and did not run this again.

These are the rounds of `zones.toml`. Zones fail in rounds 2, 5 and 8.

| round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| latency, s | 0.79 | 2.45 | 0.87 | **1.71** | 4.46 | 0.83 | 0.72 | 8.57 | 1.76 | 0.99 | 0.82 |
| commit, s | 0.72 | 0.76 | 0.80 | 1.53 | 4.21 | 0.75 | 0.65 | 1.55 | 1.61 | 0.88 | 0.73 |

**Round 4 took 2.2 times as long as round 1, where the file allows 1.6.** Rounds 7, 10 and 11 meet that limit. The host withheld nearly as much CPU time as the run used, which may be the cause, but we did not trace it.
On one machine a power loss drops no unsynced writes, so that part was not tested.
