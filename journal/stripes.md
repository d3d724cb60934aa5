# Four connections for one piece

## The problem

[The first table of phases](where-the-time-goes.md) from six machines a position showed that the four transfers between positions took 4 s of the 6 until the commit, with 85% of the senders' cores idle.
We first blamed loss, since up to 7% of the segments were resent. But the samples of single machines showed something else. These are position 1's senders in one round, in Mbit/s for each 0.1 s:

| machine | 0.3 s | 0.4 | 0.5 | 0.6 | 0.7 | 0.8 | 0.9 | 1.0 | 1.1 | 1.2 | 1.3 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 626 | 515 | 527 | 549 | 550 | 549 | 550 | 615 | 512 | 604 | 80 |
| 3 | 1,622 | 1,651 | 1,604 | 530 | | | | | | | |

Half of the senders were like machine 0 in every round, whether or not they resent anything. They were as slow in copying a reply table inside their position, and yet sent 2,000 Mbit/s of cells to five peers at once.
So the limit was on one connection, and had nothing to do with the round trip. A round has five transfers in a row that use one connection.

**The likely cause, which we did not confirm,** is TCP's own pacing. That kernel has no fq queue, so each packet of 60,000 bytes waits for a timer, and a late timer is forgiven at most half a packet's time.
A timer that comes 0.7 ms late gives 550 Mbit/s at a pace of 1,700, and 495 at 1,000.

## Options

A bare TCP program sent 64 MB over 80 ms, between six pairs of those machines at once, six times each. The figures are seconds.

| | three slow senders | two fast ones | the sixth |
|---|---|---|---|
| one connection, paced at 1,700, with BBR | 1.0 to 1.2, and the same with CUBIC | 0.40 | 0.5 to 0.8 |
| paced at 1,000 | 1.0 to 2.2 | | |
| **four connections at 425** | **0.55 to 0.97** | 0.40 | 0.4 to 0.7 |
| eight | no better | | |

[Earlier](long-links.md), several connections had gained nothing over one paced one, on machines that did not have this limit. We had also feared that every tap would have to put a piece together again.

| question | choice | what was rejected, by reasoning |
|---|---|---|
| How is a piece divided? | Blocks of 64 KiB, dealt in turn | With four ranges, only a quarter could be peeled while it arrives |
| How is a stripe asked for? | By a prefix of the path | An earlier release ignores an unknown flag, and would send the whole piece four times. It refuses an unknown path, and is then asked in the old way. So is a tap |
| Who keeps the pace? | The server, between its blocks | A lower pace on each socket would slow the calls that use only one |
| Which calls? | Pieces between positions and the reply table, if they may have 8 MiB, on a worker that has `pace_mbit` | Cells already go to many peers at once |
| Why not several shards for each worker? | | Their pieces share a connection, and their cells need more padding |

A stripe's length follows from the piece's, which is public. The three further connections are opened only to the workers that a round uses.

## What it gains

These are two runs of 2,000,000 clients on the same six machines a position, eight minutes apart, each with three rounds. **The hosts withheld more time in the second,** 5 to 32% of a position's cores during the transfers against 6 to 14%, so they overstate the gain.

| | position 2 has its input, s | commit, s | 99.9% have their reply, s |
|---|---|---|---|
| with stripes | 1.0, 1.2, 1.2 | 6.9, 6.3, 6.1 | 9.49, 8.96, 8.28 |
| without | 2.3, 2.1, 3.0 | 7.6, 8.2, 11.2 | 10.25, 12.08, 15.06 |

In the round whose samples we read, five senders of six reached 1,700 Mbit/s. Peeling then took longer than the transfer.

**The cost is loss.** Senders resent 57 to 467 segments a second, where those without stripes resent 25 to 194. A sender that had half of its cores withheld resent most of what it sent, and ended 0.8 s after the median.
That form made up for any stall with a burst. A stripe now makes up for at most 10 ms, but that did not end the loss: in the two rounds that we read of a later run, senders resent up to 290 segments a second.
Four connections to four different peers never took over 0.41 s in the bare test, so we suspect a queue for each peer inside the tunnel. A lower `pace_mbit` with stripes was not tried.
