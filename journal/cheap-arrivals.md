# What an arrival costs, and making it cheaper

**The problem.** A crowd of readers stays for minutes. The target's crowd of 5,000,000 brings 25,000 arrivals a second, and up to 70,000 while it grows. Each makes a handshake with a gateway, asks for the edition, and reads the table at three servers.
That cost the servers 6.6 to 7.0 ms, so the steady arrivals of one round took 5,000 CPU-seconds, many times the round itself. The goal was at most 3 ms, and half of what it was.

**The goal was missed.** On the test bed an arrival now costs 4.5 to 4.7 ms, a third less. A busy table server takes half of the time that it did. What is left is mostly TLS, and needs another wire format.

**Method.** Three cores of a virtual machine with Zen 5 processors. Other work kept its other 29 cores busy, so the old scan ran at half of its [speed on a quieter machine](table-servers.md), and repeats differ by up to a third. Compare figures only within a table.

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

## How many table servers a crowd needs

Each position serves every read. A saturated core took 0.69 to 0.81 ms, and we allow 1.0 ms, as with distant clients. A server of four cores then answers 4,000 reads a second, or 2,800 at 70% load. It needs `GOMAXPROCS=4`, and a machine of its own.

| arrivals a second | servers in each position, before (1.8 ms) | now | and with one zone of three lost | each position's traffic |
|--:|--:|--:|--:|--:|
| 25,000 | 17 | **9** | 14 | 4.1 Gbit/s |
| 70,000 | 45 | **25** | 38 | 11.6 Gbit/s |

These are computed from one core. We did not run a server on four, whose scans share the memory's bandwidth. Processors without AVX-512 need about three times as many.
A server holds 4,096 connections, so at 2,800 reads a second it needs clients that finish within 1.4 s on average. Readers behind Tor may not.

Table servers ask the replicas for nothing because of a read. With machines and links of their own, reads therefore take nothing that a round needs. We did not run that. [One run](visits.md#the-first-runs) in which everything shared saturated cores lost every round.

## What failed

- Huge pages for the table, and scanning 4 or 32 tiles' width at once, gained nothing.
- Without prefetching, a batch of 64 took 27 ms in place of 14. With all prefetches in the multiplication, a batch of 8 was slower than the old kernel, 20 ms against 14. They are now spread over the transposition too.
- Holding each handshake until a common tick, after accepting at once, gained half as much as pausing the listener. Beside the pause, holding every later message for a tick gained nothing.
- The pause was first inside `Accept`. Three tests failed, whose listener has no queue and whose times are exact. It now wraps only the real listener, and has a test of its own. It ends before any byte is read.

## Proposals that need a new wire format

None of these was built. The gains are estimates from the profile above.

| change | gain | cost |
|---|---|---|
| One request and one answer, sealed by HPKE to a hybrid key that the server's permit names, in place of TLS | No signature, no key generation, and a third of the messages. X25519 could be batched, as for onions. About 0.25 ms a server, so 1.7 ms an arrival | A key that is stolen during its issue opens that issue's recorded shares |
| Manifests and heads as signed public files, which any cache may serve | A server round trip fewer, and 11 KB from the servers | Every visitor must fetch them, whatever it has stored |
| Two of the three shares as seeds of 32 bytes | 4 KB | The shares are then hidden by a cipher, and no longer perfectly |
| Rows of 2 KiB for readers, whose answers are short | A quarter of the scan, and 18 KB | A second table, and shorter answers |
| The edition's hash in the Welcome, with the file from the site that served the program | About 0.3 ms at the gateways, and a TCP connection | It must not show which edition a client had |
