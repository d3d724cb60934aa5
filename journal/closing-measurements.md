# Closing measurements on one machine

**`zones`, `launch`, `flood`, `lossy`, `faults` and `read-flood` meet their limits.** With 2,000,000 clients and no IFMA, the servers use 0.77 of cadb7796's CPU time and 0.60 of its memory, and the worst round takes 0.93 as long.
**The targets were 0.7, 0.5 and 0.7, so all three are missed.** At 1,000,000 clients, changing addresses adds 0.84 s, against 0.7. **A paused gateway delays TLS clients by 3 s more than it did at cadb7796.**

[Later runs of the final programs](#the-final-programs-against-older-ones) are at the end. **With 500,000 clients, their worst round takes 1.29 times as long as 6c501405's.**

The runs had four virtual machines of 32 AMD EPYC cores (family 25, model 1, no IFMA), which also ran the clients. We wrote to 72 GB of each one's memory first.
Every run on them is listed. **In each that finished, every round committed and there was no violation.** All on-time uploads got in, unless a row says otherwise.

A latency is a round's 99.9th percentile. CPU time is for one round, and leaves out the table's servers, as memory does. **Withheld** is the CPU time that the host kept from the whole machine during the run.
The baseline is cadb7796 with [the lighter generator](lighter-generator.md).

## 2,000,000 clients

```
deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 2 --tls-share 0.1 --json
```

These ran on the fourth machine, in the order of the rows.

| version | withheld, s | latency, s | commit, s | servers' CPU, s (gateways) | GB (gateways) | table's CPU, s | bytes by datagram, and over TLS | generator's CPU, s |
|---|--:|---|---|---|---|--:|---|--:|
| baseline | 22 | **7.55**, 6.76 | 6.49, 5.84 | 335 (120) | 20.05 (8.67) | | 2,262, 2,547 | 237 |
| 56dbd806 | 18 | 6.34, **6.62** | 5.38, 5.69 | 253 (74) | 12.18 (5.03) | 33 | 1,470, 1,697 | 202 |
| baseline | 15 | **6.31**, 5.91 | 5.50, 5.16 | 307 (104) | 20.30 (9.05) | | 2,172, 2,134 | 215 |
| 56dbd806 | 21 | 6.28, **6.63** | 5.38, 5.75 | 256 (74) | 12.22 (5.13) | 34 | 1,470, 1,697 | 210 |
| baseline | 10 | **7.13**, 6.67 | 6.15, 5.72 | 328 (117) | 20.32 (8.99) | | 2,216, 2,493 | 226 |
| 56dbd806 | 49 | 6.25, **6.68** | 5.24, 5.72 | 251 (73) | 12.20 (5.07) | 33 | 1,470, 1,697 | 199 |
| ratio of the medians | | 0.93 | | 0.77 (0.63) | 0.60 (0.56) | | 0.66, 0.68 | 0.89 |

**The new latencies lie within the baseline's range, so no gain in latency is established.** The table adds 13% to the CPU time. [What would close each gap](version-6-at-full-size.md#what-would-close-each-gap) was not profiled again.

## Changing addresses

```
deaddrop-lab bench workloads/moving.toml --clients 1000000 --noise 150000 --json
```

A run without moves has the same file without its last line. Each machine's runs are in their order.

| machine | code | moves | withheld, s | latency, s | commit, s | most after the commit, s |
|--:|---|---|--:|---|---|--:|
| 1 | ace36617 | yes | 11 | **5.77**, 5.59, 5.31 | 2.75, 2.75, 3.19 | 3.02 |
| 1 | ace36617 | no | 42 | **4.08**, 4.00, 3.94 | 3.23, 3.20, 3.15 | 0.85 |
| 1 | the same, but clients hedge early only if S is over 1 s | yes | 12 | **6.51**, 6.21, 4.52 | 3.35, 3.18, 3.37 | 3.16 |
| 1 | the same, but E leaves out the second copies | yes | 4 | **5.79**, 5.50, 4.53 | 2.84, 2.70, 2.66 | 2.95 |
| 1 | ace36617 | yes | 1 | 5.12, **5.34**, 4.17 | 2.57, 2.58, 2.53 | 2.76 |
| 2 | b8649966, with a trace | yes | 5 | **6.05**, 5.75, 4.37 | 2.94, 2.79, 2.73 | 3.11 |
| 3 | 336da800, with the generator's fix; void | yes | 1,267 | **17.01**, 7.09, 5.43 | 8.77, 5.35, 3.76 | 8.24 |
| 3 | the same; disturbed | no | 371 | **5.95**, 4.73, 4.50 | 4.62, 3.48, 3.60 | 1.33 |
| 3 | the same | yes | 44 | **5.16**, 4.79, 4.67 | 3.52, 3.21, 3.20 | 1.64 |
| 4 | 56dbd806, which has that fix | yes | 13 | 3.86, **4.31**, 3.90 | 2.49, 2.94, 2.72 | 1.37 |
| 4 | 56dbd806 | no | 7 | **3.47**, 3.40, 3.45 | 2.68, 2.58, 2.60 | 0.85 |

In the void run the generator lagged by 6.3 s, and only 95.74% and 99.99% of the uploads got into the first two rounds.

**Wrong guesses.** [Earlier runs](one-machine-with-the-table.md#other-workloads) had put the cost of moves at 2.4 s. We blamed the early hedged claims, and an expected time E that was too long. Neither change helped, and we kept neither. Each was one line.

**About half of the delay was the load generator's.** We logged the requests of the datagram clients that moved. E was 3.5 to 3.75 s, and the spread S was 0.79 s. Between 1,044 and 1,172 clients a round lost both copies, which is just over the thousand that the percentile ignores.
They should have claimed between 3.5 and 4.7 s. In the first two rounds most of the claims that we looked at left after 5 s, and none of those clients had its reply before 5.5 s.

The generator parks outcomes unopened, so every client's timer for its first claim still fires, and the few real claims waited while a million outcomes were opened.
Commit 56dbd806 puts the timers of clients with a parked outcome last. We did not find out why the last round suffered less.

**Moves now add 0.84 s in one pair of runs, which still misses the target.** Of that, 0.26 s was a later commit. The rest is the wait for E and for the client's place in its window. A shorter wait would make more clients claim in every round that is a little slow.

## Other workloads

```
taskset -c CORES deaddrop-lab bench workloads/NAME.toml --json
```

Each ran once at its own size, on cores of its own, beside other runs. Where there is a baseline, it ran at about the same time, on as many cores. **One run each cannot establish a small difference.**

| workload | cores | code | withheld, s | result | baseline |
|---|--:|---|--:|---|---|
| `moving` | 10 | ace36617 | 1 | 1.15, 1.07 and 1.18 s. Without moves it took 1.06, 1.07 and 1.24 s. | |
| `launch` | 10 | ace36617 | 2 | 8.89, 6.84 and 7.03 s, with every upload in. | |
| `half-gateways-cut` | 10 | ace36617 | 1 | Nobody was refused. 99.00%, 99.75%, 99.97% and 100% got in. The first round took 28.65 s, and 66.8 s over TLS. The others took at most 0.61 s. | |
| `zones` | 12 | ace36617 | 3 | See below. | |
| `flood` | 10 | 336da800 | 35 | 1.18 s when calm, and 2.23 to 4.79 s in the flood. Every honest upload got in, and the generator lagged by 0.18 s. | **Unfinished:** its handshakes took so long that our limit of 430 s ended it. The last replies of its three flooded rounds, hostile ones included, came after 77, 56 and 31 s. The new code's came after 11 s. |
| `hostile` | 10 | 336da800 | 2 | The worst round took 3.27 s, and the least share in was 99.93%. No honest onion was stranded. It used 3.04 GB, and the generator lagged by 3.6 s. | 3.58 s, 99.80%, one stranded, 4.60 GB and 6.7 s. |
| `faults` | 6 | 336da800 | 38 | See below. Six of 3,694 reads of the table brought no cell. | See below. 99.97% got into round 15. |
| `lossy` | 8 | 56dbd806 | 98 | At most 6.84 s without loss, and 6.89 s with it. | 7.25 and 7.71 s. |
| `storm` | 8 | 56dbd806 | 19 | The storms' rounds took 1.53 and 1.88 s. 99.9% had reconnected after **1.81 s**. | 1.97 and 3.73 s, and 1.35 s. |
| `failover` | 8 | 56dbd806 | 92 | See below. | See below. |

| latency in round, s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `zones` | 1.08 | 2.68 | 1.18 | 1.09 | 2.92 | 1.35 | 1.14 | **3.63** | 1.39 | 1.09 | 1.18 | | | | | | | |
| `faults` | 3.27 | 5.17 | 3.88 | 5.70 | **6.44** | 3.03 | 2.79 | 2.70 | 3.86 | 3.74 | 6.03 | 3.67 | 2.35 | 3.10 | 2.98 | 5.13 | 3.23 | 5.64 |
| its baseline | 2.46 | 3.36 | 3.92 | 4.18 | **7.38** | 2.07 | 2.97 | 2.69 | 4.42 | 3.55 | 6.41 | 2.68 | 2.41 | 3.53 | 4.26 | 4.85 | 3.58 | 4.70 |

In `zones`, rounds 4, 7, 10 and 11 took at most 1.09 times as long as round 1, where 1.6 is allowed. The slowest read of the table took 41 s.
In `faults` the worst round is better than the baseline's, but nine rounds are slower, and the mean is 4.04 s against 3.86. On one machine a power loss drops no unsynced writes.

| `failover`: latency, s | calm | killed | calm | calm | paused |
|---|--:|--:|--:|--:|--:|
| by datagram | 3.77 | 5.07 | 4.16 | 4.10 | 4.65 |
| its baseline | 3.79 | 8.15 | 3.94 | 4.48 | 5.95 |
| over TLS | 3.75 | 6.81 | 4.28 | 4.12 | **9.65** |
| its baseline | 3.66 | 8.70 | 3.76 | 4.28 | 6.65 |

**`failover` misses its limits of 1 s by datagram and 3 s over TLS.** The kill added 1.30 and 3.06 s, and the pause 0.55 and 5.53 s. The baseline is worse in the first three, but its worst round took 8.56 s, against 9.39.
We did not trace the pause. [An earlier run](test-bed-6.md#silent-gateways) on three cores had the same 5.5 s, so it probably comes from the clients' timers.

## A flood of reads

`read-flood.toml` is meant for separate machines. So we started it on eight cores, and used `taskset -a -p` to move the table's servers to five others. The `bench` process, which plays the readers, went to three more.
A run with `flood = 0` had the machine's other half meanwhile. The code was 56dbd806, and 16 s were withheld.

| | latency, s | table's CPU, s, of 150 | honest reads checked | the slowest, s | the flood's reads |
|---|---|--:|---|--:|--:|
| flood | 1.18, 1.23, 1.16, 1.25 | 133 | 821 of 821 | 5.5 | 81,322 |
| none | 1.23, 1.24, 1.22, 1.27 | 5 | 903 of 903 | 1.1 | |

**The flood delayed no round.** This says nothing about table servers that share their cores, or a network link, with workers.

## What a client costs a gateway

The two versions ran side by side on eight cores each, once, for two rounds of 30 s. At most 18 s were withheld. One workload had 200,000 clients, a noise of 15,000, `tls_share = 0.0` and `real_handshakes = 1.0`. The other had 30,000, 4,500 and `tls_share = 1.0`.
Each figure is the gateways' total divided by the clients, so it includes their fixed costs. A first ticket's is their CPU time until the first upload.

| | baseline | 56dbd806 | ratio | target |
|---|--:|--:|--:|---|
| a datagram client's round, µs | 34.4 | 30.0 | 0.87 | 0.45, **missed** |
| its first ticket, µs | 766 | 243 | 0.32 | 0.25, **missed** |
| its bytes | 2,223 | 1,470 | 0.66 | 1,500 |
| a TLS client's round, µs | 146 | 76 | 0.52 | 0.55 |
| its first ticket, µs | 883 | 846 | 0.96 | |
| its peak resident memory, KB | 30.2 | 14.7 | 0.49 | 10, **not shown** by this method |

The target for a first ticket was set against 1,100 µs on another machine, of which 243 is 0.22. A connection's live heap [was 5.7 KB](version-6-at-full-size.md#the-profile).
[Three pairs with a period of 8 s](batched-gateway.md#measurements) gave 0.70 for a datagram client's round.

## 5,000,000 clients, with IFMA

One run of ace36617 had 32 Zen 5 cores, with the command above and `--clients 5000000 --rounds 3`. **Every round committed, with no violation, but only the last was whole.**
The warm-up's last reply came at 24 s, and the generator then fell 23 s behind, so its uploads were refused as late. The three rounds had 536,152, 3,626,435 and 5,000,000 onions. The last took 10.85 s.
The servers used 389 CPU-seconds a round and the generator 461, of the machine's 960. We had not written to the machine's memory first.

## The final programs against older ones

**With 500,000 clients, the final programs are slower than 6c501405.** Their worst round takes 1.29 times as long, and the servers use 1.11 times the CPU time.
With 2,000,000 clients the ratios are 0.94 and 1.05. **The target was 0.8 for both, so both are missed.** Against the first version, with 500,000 clients, they are 0.87 and 0.54.

These runs came after those above. Each comparison had a fresh virtual machine with 32 AMD EPYC cores (family 25, model 1, no IFMA), which also ran the clients. We did not write to its memory first, and made no warm-up run.
The two versions took turns, in the order of the rows, and every run is listed. **Every round committed, with no violation, and no run was void.** All on-time uploads got in, except that the first version does not report that share.

Each comparison took the newest commit at its start. The three commits differ in 19 lines of Go, apart from tests. A latency's ratio compares the worst rounds, and **withheld** is how long the machine's cores waited for the host's.

### 500,000 clients, against the first version

```
deaddrop-lab bench --clients 500000 --noise 300000 --period 20s --rounds 2 --json
```

In 6b1ba5f the command is `deaddrop bench`. **All of its clients use TLS, against a tenth in e71e5139,** so the ratios include the change of transport. We have no separate figures for its gateways or for a table.

| version | withheld, s | latency, s | servers' CPU, s (gateways) | GB (gateways) | table's CPU, s | table's GB |
|---|--:|---|---|---|--:|--:|
| 6b1ba5f | 61 | **3.40**, 3.15 | 191 | 22.72 | | |
| e71e5139 | 1 | 2.93, **3.05** | 106 (19) | 4.96 (1.41) | 8.2 | 2.32 |
| 6b1ba5f | 5 | 3.07, **3.17** | 185 | 23.25 | | |
| e71e5139 | 1 | 2.80, **2.97** | 100 (18) | 4.89 (1.36) | 7.9 | 2.32 |
| 6b1ba5f | 34 | **3.65**, 3.29 | 198 | 23.10 | | |
| e71e5139 | 1 | **2.89**, 2.82 | 103 (18) | 4.98 (1.44) | 7.9 | 2.34 |
| ratio of the medians | | 0.87 | 0.54 | 0.21 | | |

With the table included, the ratios are 0.58 for CPU time and 0.32 for memory. The host withheld more from the first version. Against its least disturbed run, the latency's ratio is 0.94.

### 2,000,000 clients, against 6c501405

```
deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 2 --tls-share 0.1 --json
```

| version | withheld, s | latency, s | commit, s | servers' CPU, s (gateways) | GB (gateways) | table's CPU, s |
|---|--:|---|---|---|---|--:|
| 6c501405; disturbed | 65 | 6.88, **7.51** | 5.90, 6.52 | 288 (82) | 13.59 (5.40) | 37.3 |
| c33e3201 | 13 | **6.62**, 6.46 | 5.53, 5.37 | 282 (85) | 12.38 (5.25) | 20.4 |
| 6c501405 | 3 | 6.10, **7.00** | 5.25, 6.04 | 257 (75) | 12.10 (5.01) | 33.2 |
| c33e3201 | 3 | **6.72**, 6.25 | 5.65, 5.17 | 277 (84) | 12.47 (5.27) | 19.5 |
| 6c501405 | 2 | 6.31, **7.06** | 5.34, 6.12 | 264 (76) | 11.95 (4.79) | 34.5 |
| c33e3201 | 1 | **6.16**, 6.09 | 5.15, 5.03 | 267 (82) | 12.37 (5.27) | 19.3 |
| ratio of the medians | | 0.94 | | 1.05 (1.10) | 1.02 (1.05) | 0.57 |

In the disturbed run the generator lagged by 2.3 s. In every other run of this section it lagged by less than 0.1 s.
The worst rounds' ranges do not overlap, but only the second round became faster. The CPU times' ranges overlap because of the disturbed run. With the table included, their ratio is 0.99.

### 500,000 clients, against 6c501405

The command is the first comparison's.

| version | withheld, s | latency, s | commit, s | most after the commit, s | servers' CPU, s (gateways) | GB (gateways) | table's CPU, s |
|---|--:|---|---|--:|---|---|--:|
| 6c501405 | 1 | **2.33**, 2.33 | 2.12, 2.11 | 0.22 | 98 (17) | 4.79 (1.28) | 11.2 |
| a3f9019a | 2 | 3.07, **3.08** | 2.31, 2.31 | 0.76 | 110 (19) | 5.00 (1.48) | 8.5 |
| 6c501405 | 3 | **2.44**, 2.40 | 2.21, 2.16 | 0.23 | 99 (17) | 4.89 (1.26) | 11.9 |
| a3f9019a | 2 | **3.26**, 3.15 | 2.48, 2.38 | 0.78 | 111 (19) | 4.92 (1.38) | 8.2 |
| 6c501405 | 2 | **2.42**, 2.39 | 2.18, 2.19 | 0.24 | 99 (17) | 4.76 (1.25) | 11.8 |
| a3f9019a | 2 | 3.06, **3.13** | 2.34, 2.38 | 0.75 | 110 (19) | 4.85 (1.33) | 8.3 |
| ratio of the medians | | **1.29** | | | **1.11** (1.15) | 1.03 (1.10) | 0.70 |

**This is a regression, and the ranges do not overlap.** The commit comes about 0.2 s later, and the replies need about 0.5 s more after it. Datagram clients now finish 0.5 s after TLS clients, where they used to finish together.
With the table included, the ratio of the CPU times is 1.06. Most of the added CPU time is outside the gateways.

We traced neither loss. [The gateways' pace](one-pace.md) is our guess for the time after the commit. Timing 82d20a6a against its parent would test that guess. Both were [traced later](extra-time-traced.md).

## The fault workloads on the final programs

Each ran once at 1f4718d5, on eight cores of its own. Every round committed, every due client got in, and there was no violation. One machine cannot drop unsynced writes, so those faults were only kills.

| workload | rounds | worst round, s |
|---|--:|--:|
| `calm` | 4 | 0.8 |
| `faults` | 18 | 8.6 |
| `zones` | 11 | 3.4 |
