# What an arrival costs, and making it cheaper

**The problem.** A crowd of readers stays for minutes. The target's crowd of 5,000,000 brings 25,000 arrivals a second, and up to 70,000 while it grows. Each makes a handshake with a gateway, asks for the edition, and reads the table at three servers.
That cost the servers 6.6 to 7.0 ms, so the steady arrivals of one round took 5,000 CPU-seconds, many times the round itself. The goal was at most 3 ms, and half of what it was.

**The goal was missed.** An arrival now costs 4.2 ms in place of 8.2 [on 32 cores without AVX-512](#without-avx-512), which is 0.52 of what it did. On three cores with GFNI and few arrivals it costs 4.6 ms in place of 6.8.
By estimate, two thirds of what is left is handshakes and system calls, which needs another wire format.

**Method.** Unless a section says otherwise, three cores of a virtual machine with Zen 5 processors. Other work kept its other 29 cores busy, so the old scan ran at half of its [speed on a quieter machine](table-servers.md), and repeats differ by up to a third. Compare figures only within a table.

## Where the time went

This is a saturated table server with the full table, by `perf`, at 1.4 ms for its part of a read.

| | share | its limit |
|---|--:|---|
| the scan | 39% | Masked XORs need 2.1 million instructions for a share. GFNI needs 262,144, at two a cycle, which is about 0.04 ms. A batch also reads 128 MiB, which took 12 to 14 ms here |
| X25519, twice | 12% | `crypto/tls` does these itself, one at a time, |
| ML-KEM | 8% | and so for these |
| the signature | 3% | and this |
| the rest of TLS, with its allocations and stack growth | about 20% | |
| system calls | 11% | on loopback the sender also pays for delivery |

So with today's wire format, a server cannot go below its public-key operations, its system calls and the scan's arithmetic: about 0.55 ms under these conditions, or 1.65 ms for a read. It now takes 0.69 ms.

A gateway's profile was flat: the two kinds of handshake took 26%, the connection for the edition about 30%, and Go's scheduler 20%. We did not change the gateway.

## Each change by itself

One table server ran on one core, with the full table and 30 s rounds. A throwaway client made its part of each read, and asked for the heads in a third of them. All six versions ran in turn for 2.5 s, three times. The figures are the server's µs for a read, and each row includes those above it.

| | 300 reads a second | saturated | mean wait at 300 a second |
|---|---|---|--:|
| before | 1,557, 1,705, 1,664 | 1,595, 1,165, 1,365 | 0.21 s |
| scanning with GFNI | 1,262, 1,327, 1,276 | 985, 928, 945 | 0.18 s |
| batches of 256, in place of 64 | 1,221, 1,182, 1,124 | 901, 777, 894 | 0.55 s |
| one TLS record for an answer | 1,170, 1,144, 1,048 | 734, 820, 814 | 0.56 s |
| taking connections in groups, every 50 ms | 853, 853, 934 | 903, 689, 727 | 0.58 s |
| growing the stack in one step | 870, 755, 892 | 685, 807, 686 | 0.59 s |

- **GFNI** multiplies 64 bytes by a matrix of 8 × 8 bits, which here is eight shares' choices among eight rows. The first design rejected it, since the table would have to be stored transposed. Transposing each tile on the fly takes four instructions for 64 bytes, once for a whole batch. The scan alone went from 0.68 to 0.22 ms a share, and to 0.12 in batches of 256. No branch or address depends on a share, as before.
- **Larger batches** cost latency, within the old limit of a thirtieth of a period.
- **The single record and the stack** each gain about 5%, which is within the noise of this table. A second series gave 1,233 and 1,228 µs for the first, and 1,228 and 1,151 for the second. The profile had 3 to 5% in each. The record also saves 176 bytes.
- **Groups** are flattered by loopback, whose clients answer together. With round trips of 20 to 120 ms, the medians of five were 1,779 µs before all changes, 1,246 before this one, 1,064 with it, and 1,013 with the stack too. A second such series was too noisy to rank the steps: 1,716 before, and 1,002 after.
- **Without AVX-512,** a saturated server went only from 2,876, 2,911 and 2,573 µs to 2,387, 2,312 and 2,322.

None of the changes depends on what a share holds, and the client sends what it did before.

## On the test bed

`deaddrop-lab bench` with 6,750 clients, a fifth on TLS, `visits.rounds = 1.5`, one measured round of 30 s, and two table servers in each position with 16,384 rows. That is 150 arrivals a second, which is about what three cores carry, and only 75 reads a second for each server.
Old and new ran alternately. In each run all 4,503 reads were right, every due client got in, and there was no violation.

| | old | new |
|---|---|---|
| `visit_cpu_ms` | 6.99, 6.76, 6.61 | **4.53, 4.55, 4.66** |
| of that, the table | 5.96, 5.84, 5.74 | 3.55, 3.54, 3.66 |
| of that, the gateways | 1.04, 0.92, 0.87 | 0.98, 1.00, 1.00 |
| `visit_bytes` | 70,240 | 70,060 |
| the round's latency, s | 0.77, 0.71, 0.63 | 0.68, 0.79, 0.67 |

At such a low rate, batches and groups are small. With saturated table servers the sum would be 3 × 0.69 + 1.0 = 3.1 ms, against 5.1 before. That is computed, and was not run as a whole.

## Without AVX-512

The changes above were all measured with GFNI. On a machine with 32 Zen 3 hyperthreads they gained only 15%, because its scan still used masked XORs, and was about two thirds of a read.

The first design had rejected the method of the four Russians, whose addresses depend on the share. But a table of sixteen bytes fits in a register, and a byte shuffle looks it up in constant time.
So the AVX2 scan now transposes each tile, as GFNI's does, and one shuffle takes four rows for eight shares. A share needs 2.1 million instructions in place of 8.4 million.
On Zen 5 that is as fast as the masked XORs were with AVX-512, so we deleted those too. We have not timed it on a processor that has AVX-512 without GFNI.

| ms a share, on one Zen 3 core | alone | 64 at once | 256 at once | limit |
|---|--:|--:|--:|--:|
| masked XORs | 17.6 to 20.1 | 1.06 to 1.69 | | 0.68 |
| shuffles | 13.0 to 14.4 | 0.39 to 0.53 | 0.26 to 0.32 | 0.19, at two loads a cycle, and 0.05 for reading the table |

The whole test bed then ran on that machine with nothing else, with 1,333 arrivals a second, and so 444 reads a second for each of three servers a position:

```toml
clients = 60000
rounds = 1
period = "30s"
noise = 6000
tls_share = 0.2
visits.rounds = 1.5
table.rows = 16384
```

Each of the two comparisons alternated with b12c492d, three times. In each run all 40,058 reads were right, every due client got in, and there was no violation. The round took 0.62 to 0.80 s, and 1.22 s in the run that is marked.

| | `visit_cpu_ms` | of that, the table | b12c492d, in the same comparison |
|---|---|---|---|
| the changes above, and one wake-up for each request | 6.87, 6.90, 6.45 | 6.24, 6.22, 5.81 | 7.98, 8.06, 8.22 |
| and shuffles, at cd5d9847 | **4.22, 4.56\*, 4.02** | 3.53, 3.88\*, 3.37 | 8.19, 8.27, 7.70 |

\* The host withheld 338 CPU-seconds from this run, and up to 111 from the others.

**One wake-up for each request.** A client used to write the end of its handshake, its first request and the two records of its share one by one. It now holds its writes until it reads, and the server reads ahead.
In one pair of profiles on Zen 5, the server's scheduler and its reading took 0.6 s less, of 16. The totals of 16.0 and 16.3 s did not show that.

### What is left, and its limit

This is a server's part of a read on Zen 5, at 75 reads a second, by `perf`.

| | ms | with today's wire format |
|---|--:|---|
| the scan | 0.28 | 0.10 in full batches |
| X25519 twice, ML-KEM and the signature | 0.30 | It stays. `crypto/tls` has no way to batch or prepare them |
| the rest of TLS | 0.17 | It stays, unless we write our own |
| system calls and Go's scheduler | 0.35 | The calls are 0.2, for four exchanges, an accept and a close |
| all else | 0.08 | |

So the limit is about 0.77 ms a server with GFNI, and 3.0 ms an arrival with the gateway's 0.65. With AVX2 it is about 3.4 ms.

**The gateways' part is understated.** `visit_cpu_ms` takes it from the burst at the start of a run, where it was 0.23 to 0.69 ms. In the measured round the gateways used 0.9 ms for each arrival, with that round's uploads.
In a profile of the scale model's crowd, the connection for the edition took about 0.45 ms an arrival, and the handshake 0.4.

## How many table servers a crowd needs

Each position serves every read. With AVX2 a read took a server 1.12 to 1.29 ms, and we allow 1.2. A server of four cores then answers 3,300 reads a second, or 2,300 at 70% load. It needs `GOMAXPROCS=4`, and a machine of its own.
With GFNI a saturated core took 0.69 to 0.81 ms, and we allow 1.0, as with distant clients.

| arrivals a second | servers in each position, before (2.5 ms) | now | and with one zone of three lost | with GFNI | each position's traffic |
|--:|--:|--:|--:|--:|--:|
| 25,000 | 23 | **11** | 17 | 9 | 4.1 Gbit/s |
| 70,000 | 63 | **30** | 45 | 25 | 11.6 Gbit/s |

These are computed. No server has been run at over 450 reads a second on several cores, whose scans share the memory's bandwidth.
A server holds 4,096 connections, so at 2,300 reads a second it needs clients that finish within 1.8 s on average. Readers behind Tor may not.

Table servers ask the replicas for nothing because of a read. With machines and links of their own, reads therefore take nothing that a round needs. We did not run that. [One run](visits.md#the-first-runs) in which everything shared saturated cores lost every round.

## What failed

- Huge pages for the table, and scanning 4 or 32 tiles' width at once, gained nothing.
- Without prefetching, a batch of 64 took 27 ms in place of 14. With all prefetches in the multiplication, a batch of 8 was slower than the old kernel, 20 ms against 14. They are now spread over the transposition too.
- Holding each handshake until a common tick, after accepting at once, gained half as much as pausing the listener. Beside the pause, holding every later message for a tick gained nothing.
- The pause was first inside `Accept`. Three tests failed, whose listener has no queue and whose times are exact. It now wraps only the real listener, and has a test of its own. It ends before any byte is read.
- The pause first followed any `Accept` that had taken over 0.2 ms. A review found that a listener for two address families could take that long for a queued connection, and so be held to some 40 reads a second. The server now asks the kernel whether its queue is empty.
- P-256 in place of X25519, in the hybrid key exchange, took 67 to 77 µs against 84 to 108. That would save 3% of an arrival, which is too little for a change of the wire.

## Proposals that need a new wire format

None of these was built. The gains are estimates from the profile above.

| change | gain | cost |
|---|---|---|
| One request and one answer, sealed by HPKE to a hybrid key that the server's permit names, in place of TLS | No signature, no key generation, and a third of the messages. X25519 could be batched, as for onions. About 0.25 ms a server, so 1.7 ms an arrival | A key that is stolen during its issue opens that issue's recorded shares |
| Manifests and heads as signed public files, which any cache may serve | A server round trip fewer, and 11 KB from the servers | Every visitor must fetch them, whatever it has stored |
| Two of the three shares as seeds of 32 bytes | 4 KB | The shares are then hidden by a cipher, and no longer perfectly |
| Rows of 2 KiB for readers, whose answers are short | A quarter of the scan, and 18 KB | A second table, and shorter answers |
| The edition's hash in the Welcome, with the file from the site that served the program | About 0.3 ms at the gateways, and a TCP connection | It must not show which edition a client had |
