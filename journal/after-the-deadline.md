# What competes with a round on one machine

## The problem

With 2,000,000 mixed clients on one machine, the gateways with hedged Claims used less CPU time than their predecessors, and their rounds were no faster. Nobody had profiled the seconds after the deadline.

## The profile

We sampled every process with `perf`, the kernel included, at a quarter of the size: 500,000 clients, 75,000 noise onions, a 30 s period and nine cores with IFMA. The round committed at 2.5 s, and 99.9% had their reply at 3.7 s.

| what | CPU-seconds | when |
|---|---|---|
| The workers' X25519 | 5.2 | until 1.6 s |
| The rest of the mixing, its transfers, and storing the replies | 7 | until the commit |
| TLS clients' Claims that check their gateway, at both ends | about 4, or a quarter of the machine while they last | from 0.7 s until the commit |
| The workers' searches for replies | 1.2 | round the commit |
| Gateways' garbage collection | 0.4 | at the deadline, or as the replies arrive |
| Sending both copies of the outcomes, of which 4.3 is `sendmmsg` | 6 | after the commit |

We had also suspected duplicate work by backup workers, and the warming of the heap. Neither showed in this profile.

A trace of the gateways showed that some of the first copies began to leave only 0.9 s after the commit. Their prefetch had missed its grace of 0.3 s, and the lookup that replaced it read the file, with about five system calls for each ID.

## What changed

- **A reply table in memory has a directory, and rows are read from memory in batches** (a8ade0c). The interpolation search had missed the cache at every step.
- **Lookups use that table until the cutoff,** and not the file.
- **A gateway lets its heap grow further from Start until the outcomes are overdue** (f3dc36f). A collection scans every TLS connection, and the replies had set one off in most rounds.

## Measurements

The workload was the same, but with a 20 s period. Old and new ran alternately, three rounds each time, while other work kept the machine's other cores busy. The builds had tracing, and connected their clients faster.
The new one also had the [loss probes](tail-loss.md). Every reply was checked, every upload got in, and no promise was broken.

| three runs of each | old | new |
|---|---|---|
| latency of the worst round, s | 3.53, 3.92, 3.57 | **3.19, 3.23, 3.44** |
| from the commit until the last large batch of first copies began, worst, s | 0.89, 1.04, 0.91 | **0.15, 0.15, 0.18** |
| latest commit, s | 2.37, 2.59, 2.69 | 2.46, 2.46, 2.57 |
| server CPU-seconds a round | 42.7, 43.8, 43.9 | 40.7, 42.4, 43.9 |
| gateways' peak memory, MB | 2,084, 2,110, 2,170 | 2,240, 2,241, 2,193 |

The commit did not move, and the gateways need about 5% more memory. One earlier run of the new code is left out: we gave its clients too little time to connect, and it took only 83% of the uploads in its worst round.

## Left

- After the commit, the time is now that of sending: 4.7 µs for each datagram on loopback, which includes its delivery.
- Prefetching only the first copies could save at most the 0.15 s in the table, and was not tried.
- Most of a gateway's memory is probably its TLS connections, as [gateway-cpu](gateway-cpu.md) found. We did not reduce it.

## Two more attempts

A second profile, at dd474d7 on nine Intel cores with IFMA, had 500,000 clients. The commit came at 2.4 s, and 99.9% had their reply at 2.9 s. The cores were nearly always busy until then,
except for about 0.4 s of position 3's jitters and the transfers round them.

| what | CPU-seconds |
|---|---|
| Positions 2 and 3 decrypt; the X25519 ladder is 6.3 of this | 7.9 |
| The rest of the mixing, its transfers, and storing and finding the replies | 5.9 |
| Gateways and clients until the commit, mostly for the TLS clients' Claims | about 3 |
| Gateways and clients after the commit; `sendmmsg` is 2.1 of this | 5.9 |

**The order of the second copies does not matter.** We guessed that they delayed the TLS clients' only copies. One run of 1,000,000 clients on 18 cores used four orders in turn (9860d24).

| second copies | latency in three rounds, s |
|---|---|
| **begin after 0.1 s, and wait for first copies by datagram** | 3.22, 3.30, 3.20 |
| wait for those over TLS too | 3.39, 3.31, 3.27 |
| and begin after 0.4 s | 3.29, 3.09, 3.34 |
| and are not prefetched | 3.25, 3.32, 3.00 |

**The TLS clients' early Claims stay.** Without them, a round of 150,000 clients took 1.12 s in place of 1.22. But with a gateway paused, TLS clients needed 3.29 s in place of 2.88, and that cost grows with the length of a round.
On separate machines, those Claims do not compete with the mixing at positions 2 and 3. This trial was not committed.
