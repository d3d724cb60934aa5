# The extra time since 6c501405, traced

**The problem.** With 500,000 clients on one machine, the worst round took [1.29 times as long](closing-measurements.md#500000-clients-against-6c501405) as at 6c501405, and the servers used 1.11 times the processor time.
With 2,000,000 they used 1.05 to 1.08 times as much. Neither loss had been traced.

**The latency was a lock convoy in the gateway's pace. Of the extra processor time, the largest known parts are the workers' probe, and then the gateways' pace and their order of outcomes.** No run has yet shown 2,000,000 clients at the old processor time.

Each comparison had a fresh virtual machine with 32 AMD EPYC hyperthreads and no IFMA. The versions took turns in the order of the rows, and every run is listed. No run had a violation or an abort.
*Withheld* is how long the machine's cores waited for the host's. Processor time is in CPU-seconds a round.

## The convoy

A gateway sends its parcels of outcomes from many goroutines. Before each batch of 64, each took a turn at the pace, through a channel with one place.
Go gives such a place straight to the next waiter, and queues that goroutine behind the one that freed it. That one then sends its batch, and the other senders wait for a turn whose holder is not running.
So 100,000 outcomes left at the speed of one core. We found this by reading the code, and took no trace of the scheduler. The nodes' timer slack of 1 ms probably keeps idle threads from taking the holder sooner.

[The change](trials/pace-without-turns.patch) lets a sender that finds room go without a turn. It has three lines of code, and is merged for all but [slow links](slow-hosts.md).

```
deaddrop-lab bench --clients 500000 --noise 300000 --period 20s --rounds 2 --json
```

| version | withheld, s | latency, s | of which after the commit | servers (gateways) | a TLS client's bytes |
|---|--:|---|---|---|--:|
| 9dc7ef3f | 5 | 2.85, **3.17** | 0.73, 0.79 | 109 (19.7) | 1,693 |
| with the change | 4 | **2.50**, 2.44 | 0.27, 0.26 | 110 (18.8) | 1,230 |
| 9dc7ef3f | 7 | **3.32**, 3.17 | 0.79, 0.76 | 114 (20.7) | 1,696 |
| with the change | 10 | **2.54**, 2.44 | 0.25, 0.26 | 110 (18.4) | 1,230 |
| 9dc7ef3f | 1 | 2.88, **3.08** | 0.71, 0.75 | 105 (19.2) | 1,698 |
| with the change | 4 | **2.58**, 2.55 | 0.29, 0.27 | 112 (19.2) | 1,230 |
| ratio of the medians | | **0.80** | | 1.01 (0.96) | 0.73 |

On an earlier machine, 6c501405 had taken 2.33 to 2.44 s, with 0.22 to 0.24 after the commit.
TLS clients also save bytes, because first copies that take over 0.5 s make the spread long, and those clients then check their links. **The servers' processor time did not change.**

Under back pressure, a sender may now send several batches before the next has its turn. The gateway's tests pass with that. The scale model was not run.

## Where the processor time goes

```
perf record -F 29 -g deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 2 --tls-share 0.1 --json
```

| version | withheld, s | latency, s | servers (gateways) |
|---|--:|---|---|
| 6c501405; void, since the generator lagged by 7 s | 68 | 6.81, 7.01 | 326 (105) |
| 9dc7ef3f with the change above | 13 | 6.12, 6.62 | 285 (86) |
| 6c501405 | 2 | 6.07, 6.47 | 250 (73) |
| 9dc7ef3f with the change | 1 | 6.54, 6.11 | 281 (85) |
| 6c501405 | 3 | 6.17, 6.55 | 255 (74) |
| 9dc7ef3f with the change | 4 | 6.27, 6.89 | 289 (86) |

That is 1.12 times the old processor time. These are a third of each function's time in the whole run, which has three rounds, as the means of the last two pairs.

| | 6c501405 | now | more |
|---|--:|--:|--:|
| workers: the probe's X25519 | 0 | 7.0 | 7.0 |
| workers: peeling, whose code for this processor is the same | 116.1 | 123.1 | 7.0 |
| gateways: sending datagrams, in the kernel | 21.7 | 25.5 | 3.8 |
| gateways: the pace, of which reading the count of drops is 1.4 | 0 | 1.8 | 1.8 |
| gateways: packing parcels, of which sorting is 0.8 | 1.4 | 2.3 | 0.9 |
| gateways: reading each reply from a random place, after that sort | 0.1 | 0.7 | 0.6 |
| gateways: writing to TLS clients | 7.3 | 8.3 | 1.0 |
| servers: serving calls, and reading their answers | 6.6 | 7.8 | 1.2 |

These rows explain 23 of the 32. The same peeling took between 116 and 132 in undisturbed runs of 6c501405, on two machines. So its row may be chance, and three runs cannot settle a difference of 3%.
**The limit is still the ladders' 158 CPU-seconds,** which no change here touches.

## Without the probe and the order

[A throwaway patch](trials/no-probe-and-no-order.patch) removed both, on top of the change above. The host was busy, so **only the last pair counts, and one pair establishes nothing.**

| version | withheld, s | the generator's lag, s | servers (gateways) | calls a round |
|---|--:|--:|---|--:|
| 6c501405; void, 99.5% in | 1,460 | 55 | 320 (118) | 39,774 |
| the patch; void, 94.6% in | 1,655 | 51 | 293 (143) | 46,109 |
| 6c501405; disturbed | 217 | 0.8 | 332 (94) | 21,153 |
| the patch; disturbed | 266 | 1.0 | 304 (92) | 17,678 |
| 6c501405 | 2 | 0.04 | 282 (78) | 17,412 |
| the patch | 1 | 0.05 | 274 (84) | 17,508 |

The probe accounts for all the extra calls, which had been about 8,000 a round. In the last pair, packing and reading the replies cost what they used to. The gateways still took 5.3 more, of which the pace was 1.9 and the kernel's sending 1.6.
In that pair the old version's peeling was the slower by 14, which is more than the patch's lead.

## What failed

- **A profile on four cores could not show the convoy.** With 200,000 clients, the replies took 0.65 s after the commit at 6c501405 and 0.68 s now, since the generator needs those cores too.
- **We looked for waste in the workers,** with AVX-512 turned off. The ladder was 65% of their time, and the noise's tables and HMAC 5% each. Nothing in plain Go was worth changing.
- **Reading the count of drops by time** would save up to 1.4. We did not try it, since a gateway would notice a full tunnel later; see [the pace](one-pace.md#on-a-real-tunnel).
