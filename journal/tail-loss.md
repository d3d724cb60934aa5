# The slowest of thirty transfers

## The problem

Each step of a round waits for the slowest of its transfers over a long link. On separate machines about a tenth of them were [0.05 to 0.9 s late](critical-path.md#at-full-size), probably after a loss near the end.
TCP finds a loss when a later packet is acknowledged. The last packets of a piece have none, and nor has a retransmission of them, so only timers find those losses.

## Options

| option | how it works | kept? |
|---|---|---|
| A second connection (d4b179c, reverted in 0b4152f) | If a piece stops arriving for 100 ms, the caller asks the same worker for the rest on another warm connection. | no |
| **Loss probes** (f43fcf5) | The server follows the piece with 64 bytes, one every 10 ms. Their acknowledgements show the kernel what is missing. | yes |
| Send the end of each piece twice | Only reasoned about. It adds bytes to every transfer, just where a burst overflows a queue. | no |

We had expected the second connection to win. But the caller cannot tell a loss at the end from one in the middle, which TCP repairs in a round trip. So it must wait that long, ask, and wait another round trip.
It also asks again for everything behind the gap, most of which has already arrived. The sender's kernel knows exactly what is missing, and needs only to be told sooner.

## Measurements

**None of this ran on separate machines,** so we have not shown that these losses are the ones that made real rounds late.

A test program ran the real `rpc` client and server over TLS and Linux's TCP with BBR, in a network namespace. The kernel had no `netem`, so a small program behind a TUN device delayed and dropped the packets. Neither program is kept.
The round trip was 80 ms, and packets had up to 60,000 bytes. The machine's buffer limits allowed a pace of only 256 Mbit/s, so pieces had 5 MiB, which takes as long as a real one does.
Each run had 150 pairs and four transfers for each, 15 s apart, and compared every byte. The three designs ran side by side, on a busy machine.

The figures are the expected seconds for the slowest of 30, from each run's 600 transfers.

| link | before | second connection | loss probes |
|---|---|---|---|
| no loss | 0.215, 0.212 | 0.209, 0.216 | 0.212, 0.217 |
| 0.5% of packets lost at random | 0.296, 0.305 | 0.311, 0.317 | 0.289, 0.292 |
| outages of 20 ms on average, once a second | 0.449, 0.523, 0.451 | 0.401, 0.386, 0.363 | **0.356, 0.354, 0.383** |
| a bottleneck of 200 Mbit/s with a queue of 20 ms | 0.391, 0.379, 0.376 | 0.397, 0.405, 0.380 | **0.331, 0.332, 0.327** |

With outages, the 99th percentile fell from 0.58 to 0.65 s to 0.40 to 0.45. The median did not change on any link. Behind the bottleneck it was 0.31 s, and there the second connection sent 16 to 25% more bytes, not counting its warming.
A round has four such steps. Random loss gains almost nothing, because it seldom hits the last packet.

**A period of 12 s misleads.** Every transfer then took 0.3 s longer, with every design. That fits BBR's pause to measure the round trip, which comes 10 s after the last one, and so fell just after the heartbeat that should have prevented it.

## Privacy

The probes are zeros, and their number and interval are fixed. They start when the piece has been written, a moment that the link shows anyway.
Their exact times show how busy the worker is, as its answers to pings already do ([privacy.md](../docs/privacy.md#timing-at-the-servers)).

## A failed machine

A failed machine costs about 1.2 s at each position, and much of that is detection. **We did not make it faster.**

**More frequent pings** (b575ba2, reverted in 7a1f9d1). A worker has calls open to every other, so with 30 workers it pings each only every 450 ms. We gave the few peers that it monitors their own allowance, and so a ping every 200 ms.
We then paused one worker of position 2 at the deadline, in a network of 24 machines a position with 3,000 clients, `--direct` and no link delay. It ran on nine cores of a very busy machine.
The table gives the mean and the worst of five such commits, in seconds, for three alternate runs. A round with no fault took 0.6 to 0.8 s.

| before | more frequent pings |
|---|---|
| 1.61, 1.84 | 1.51, 1.71 |
| 1.27, 1.43 | 1.32, 1.55 |
| 1.39, 1.63 | 1.83, 2.04 |

The gain by calculation is about 0.1 s, which this scatter would hide. It may be worth trying on separate machines. The same network with the lab's proxies in its links committed no round on those cores, with old code or new.

**A defect that we found on the way** (03a75b8). The detector computed when a ping had been due from the present interval. When many calls ended, the interval shrank, and a healthy peer could be suspected before it had been pinged.
A backup worker takes over at any suspicion, and fetches a whole shard over the long link. `TestAShorterIntervalCausesNoSuspicion` reproduces it with 32 peers. It needs well over 13, so small networks never showed it. We do not know how often it struck in the full-size run.

**Lateness is blamed on one call at a time** (1dbcb02). A hedged request counted how often it was late, and needed an exception for a node that had already been replaced. Now each expiry of the timer makes the next call in the list overdue.
With one failure the same nodes are asked at first, at the same times. After two failures, a slow third node gets seven hedge delays, where it got four.
