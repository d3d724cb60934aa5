# The baseline

Later versions are measured against commit `7652412d177bb7879ba39b2f6034a231ea021354`, the first whole chain, with the standard
library's cryptography. **Four of these six runs were clean. One broke a promise, and one refused uploads.** None was repeated.

Taken on 2027-01-04 on a virtual machine: AMD EPYC, 32 cores, no AVX-512 IFMA, 126 GiB, Linux 6.18, Go 1.26.8, 20,000 open
files a process. The two forms ran alternately (A1, B1, A2, ...) and the machine ran nothing else, but its host had other tenants.

```
go build -o bin/deaddrop ./cmd/deaddrop
bin/deaddrop bench --clients 100000 --rounds 4 --period 30s --noise 15000 --json              # A
bin/deaddrop bench --direct --clients 2000000 --rounds 4 --period 90s --noise 300000 --json   # B
```

90 s is the period that we tried, not the least that works. The **yardstick** is the wall and CPU seconds for 6.94 million
`crypto/ecdh` X25519 operations on all cores, scaled from a 4 s sample just before each run. docs/bench.md explains the rest.

| | A1 | A2 | A3 | B1 | B2 | B3 |
|---|---|---|---|---|---|---|
| committed, of 4 (none aborted) | 4 | **3**, 1 stalled | 4 | 4 | 4 | 4 |
| violations | 0 | **124** | 0 | 0 | 0 | 0 |
| uploads refused | 0 | **24,106** | 0 | 0 | **41,456** | 0 |
| replies checked | 400,000 | 275,894 | 400,000 | 8,000,000 | 7,958,544 | 8,000,000 |
| messages delivered | 208,682 | 132,672 | 208,682 | 4,172,710 | 4,130,086 | 4,172,710 |
| latency, median, s | 1.66 | 38.44 | 1.65 | 19.46 | 21.86 | 19.37 |
| latency, 99.9%, s | 1.78 | 43.79 | 1.77 | 19.80 | 21.98 | 19.49 |
| latency, greatest, s | 1.79 | 45.13 | 1.77 | 19.81 | 21.98 | 19.49 |
| server CPU a round, s | 81.1 | 152.4 | 80.2 | 839.2 | 920.2 | 818.8 |
| server peak memory, GB | 5.03 | 5.08 | 5.13 | 18.24 | 19.87 | 16.96 |
| WAN a round, MB | 74.2 | 58.7 | 74.1 | 1,483.9 | 1,476.4 | 1,482.5 |
| generator lag, s | 0.01 | 4.74 | 0.01 | 0.02 | 10.64 | 0.02 |
| cores' wait for the host, whole run, s | 14 | 51 | 16 | 21 | 578 | 19 |
| yardstick, wall s | 17.08 | 15.82 | 16.52 | 18.94 | 16.80 | 17.71 |
| yardstick, CPU s | 547 | 506 | 529 | 606 | 538 | 567 |

| 2,000,000 onions, in yardsticks | B1 | B2 | B3 | median | Vuvuzela |
|---|---|---|---|---|---|
| greatest latency | 1.05 | 1.31 | 1.10 | **1.10** | 2.7 |
| server CPU a round | 1.38 | 1.71 | 1.44 | **1.44** | 2.7 |

Vuvuzela's figures are earlier measurements (its commit 55ba49f, a 32-core Xeon), and the work differs. Its latency includes the first
hop's peeling, which we do during intake; it has no disk and no noise at the last hop, and its onions are 416 bytes. Neither side
counts client connections.

## The two bad runs

**A2 failed.** All 124 violations were *late accepted*: onions taken although first sent after the deadline. The five that the
checker listed were in round 2, the first measured. The record and logs were lost with the machine, and we do not know the cause
of the violations or of the stall. One untested guess for the former: a gateway's time runs on the monotonic clock between polls of the
replicas, while the checker reads the wall clock, so a step of the wall clock would part them until the next poll.
*Later:* that guess was taken as the cause, and fixed (96e4f85, [clocks.md](clocks.md)). It remains an inference.

**B2** broke no promise, but its generator fell 10.6 s behind, and the last uploads are due 9 s before the deadline. That fits
the refusals, and the cores waited for the host nearly thirty times as long as in B1 and B3.
