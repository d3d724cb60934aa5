# What retention, zones, the roster and HTTP/2 cost a calm round

## The question

[A day's retention](retention.md), [zones](zone-layouts.md), [the roster](roster.md) and [HTTP/2](multiplexed-connections.md) all help when something fails. We wanted their price when nothing does, at full size.
We also feared that 32 saturated cores would make the replicas eject healthy workers.

**The median round takes 0.8 s longer, or 12%. The servers use 2% more CPU time, and 4% less memory. Nobody was ejected. The delay is not fixed.**

## The runs

The baseline is cadb7796 with the generator's commits (9acb2966 to 103aafdd) applied, so both sides have [the same generator](lighter-generator.md). The new version is 5fc9e947.
They ran alternately, in the order of the rows, on 32 cores of an AMD EPYC without IFMA, which also ran the clients. A tenth of the clients use TLS, and the traffic is the test bed's uneven default.
Each position had three workers and 15 shards, and each machine was its own zone. We wrote to 48 GB of the virtual machine's memory first, in the hope of a steadier first run.

```
deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 3 --keep --json
```

In every run, all three rounds committed, every on-time upload got in, and 6,000,000 replies were checked with no violation. CPU time, calls and handshakes are for one round.

| version | latency of each round, s; the worst in bold | servers' CPU, s | of which gateways | peak memory, GB | calls | handshakes |
|---|---|---|---|---|---|---|
| baseline | 6.65, **7.19**, 6.78 | 326 | 115 | 20.3 | | |
| new | **7.85**, 7.69, 7.42 | 336 | 120 | 19.8 | 30,491 | 0 |
| baseline | 6.53, **7.90**, 6.44 | 328 | 117 | 20.9 | | |
| new | 7.47, **7.56**, 7.52 | 334 | 120 | 19.9 | 30,911 | 0 |
| baseline | 7.17, 6.51, **7.22** | 326 | 115 | 20.9 | | |
| new | 7.11, 7.62, **7.65** | 333 | 119 | 19.9 | 30,643 | 0 |

The worst rounds overlap, and would hide the cost. The median of the nine went from 6.78 s to 7.56, and the mean from 6.93 to 7.54.
These runs are too short to fill a day's retention, so they say nothing of what full disks cost.

## Healthy workers

The servers log neither suspicions nor rosters. So we added four print statements to the new version, for each new suspicion, each outlier, each piece of bad news in a bulletin, and each proposed roster.
**No node suspected another, and no worker was an outlier,** in the warm-up either.

Of 135 proposed rosters, 134 had all three workers. **One replica left out a healthy worker once,** in the warm-up round of the third run, while the clients were connecting.
There was no bad news of that worker, so its roll call must have failed, probably at the timeout of 2 s. The other two replicas proposed all three workers, and we did not record which proposal was logged.

In the three new runs, gateways warned 5, 1 and 3 times that they were short of processor time. We saw that warning once in the baseline's runs, but kept only part of its second run's warnings.

## Where the time goes

**Our guess was wrong.** The baseline's slow rounds used about 18 more CPU-seconds than its fast ones, so we suspected that needless hedges made backup workers decrypt shards again, and that the new version did so in every round.
We ran both versions again with `--rounds 2`, printed the end of each step, and raised the hedge delay to 20 s for the second round.
Every measured round decrypted exactly 15 shards at each position, and the longer delay did not close the gap. All rounds committed, with no violation.

| version | latency, s: as usual, and without hedges for lateness | servers' CPU, s | peak memory, GB | |
|---|---|---|---|---|
| baseline | 6.42, 7.74 | 568, 466 | 28.3 | Void: the host withheld 80 CPU-seconds. The warm-up took over 28 s, and 98.8% of the uploads got in. |
| new | 10.13, 9.78 | 415, 389 | 20.3 | Probably disturbed too: the host withheld 14 CPU-seconds. |
| baseline | 6.59, 8.00 | 315, 356 | 20.7 | |
| new | 7.12, 7.60 | 332, 332 | 19.9 | The host withheld 9 CPU-seconds. |
| baseline | 6.89, 6.79 | 336, 322 | 20.0 | |
| new | 8.24, 7.58 | 355, 335 | 20.1 | |

The last four runs give four rounds of each version. These are their means and ranges in seconds. A step counts as ended when each of its pieces has been made once.

| | baseline | new | change |
|---|---|---|---|
| from the deadline until position 1 has decrypted | 0.27 (0.27 to 0.28) | 0.25 (0.24 to 0.26) | -0.02 |
| gathering cells, at three positions | 0.27 (0.24 to 0.30) | 0.45 (0.40 to 0.50) | +0.18 |
| receiving and decrypting, at positions 2 and 3 | 4.38 (4.04 to 4.92) | 4.36 (4.19 to 4.69) | -0.02 |
| of which until the input has arrived | 0.97 (0.83 to 1.21) | 3.16 (2.99 to 3.31) | +2.19 |
| back cells, at three positions, with position 3's jitters | 0.54 (0.42 to 0.77) | 0.64 (0.56 to 0.82) | +0.10 |
| replies between positions, twice | 0.23 (0.18 to 0.30) | 0.46 (0.40 to 0.61) | +0.23 |
| storing the reply tables | 0.26 (0.19 to 0.37) | 0.23 (0.17 to 0.33) | -0.03 |
| from each table's first copy until the commit is seen | 0.12 (0.04 to 0.20) | 0.44 (0.34 to 0.61) | +0.32 |
| from then until 99.9% have their reply | 0.99 (0.96 to 1.04) | 0.80 (0.76 to 0.87) | -0.19 |
| latency | 7.07 (6.59 to 8.00) | 7.63 (7.12 to 8.24) | +0.57 |

Decryption is no slower. Gathering cells and returning replies, which mostly move bulk data, take nearly twice as long. An input takes three times as long to arrive, which is hidden here, because it is decrypted as it arrives.
**That points to HTTP/2,** whose frames pass through several goroutines, each of which must wait for a busy core. We did not run that change by itself, so this is an inference.
With IFMA, decryption would hide less of the slower input, so the cost may be greater there.

The commit is seen 0.3 s later still, but the replies follow it 0.2 s sooner. So part of that may only be a slower answer to the test bed, and the shorter time after the commit should not be counted as a gain.

## What to try next

The other design for bulk data, [wait, then fetch](multiplexed-connections.md#bulk-data), moves pieces over HTTP/1.1. It was compared only by the processor time of one call at a time, which would not show these waits.
To finish it would test the inference. That is no small change, and the cold starts and the lost zones would have to be run again.

*Later:* [frames of our own](framed-calls.md) replaced HTTP/2. They halve its processor time, but the waits on busy cores turned out to be Go's, and the same for both.
