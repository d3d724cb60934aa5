# Long links: from 0.7 s a transfer to 0.2

**The problem.** A round crosses an 80 ms link four times, and each stage waits for its slowest stream. In the first run on separate
machines those four took 2.4 to 3.2 s of 5 (full-size.md). A piece is 5 to 17 MB, sent once every 30 s on an otherwise idle connection,
which is the worst case for TCP.

All figures are from small virtual machines whose network is a tunnel with 60,000-byte packets. The causes are general; the best values
may not be. A *probe* is a bare TCP program, not kept.

**What we tried, in order.** The last column is the whole round at 120,000 clients on 3 machines of 4 cores a position, with 9 MB pieces.

| option | probe, seconds a transfer | round, s |
|---|---|---|
| a cold connection, BBR or CUBIC, 1 to 16 streams | 0.5 to 1.3 | |
| CUBIC, large buffer limits, no slow start after idle | 0.14 to 0.18 at first; 0.5 to 0.8 in a second probe | 3.7 to 4.1 |
| the same, paced at 120 MB/s | 0.12, every time | |
| 4 or 8 streams a piece, paced to the same total | 0.12 | not built |
| a connection of its own for each piece (a *lane*), paced, BBR (eb1009c) | | 4.0, 3.2, 3.0 |
| and a 16 MB receive buffer from the start | cold: 0.4 | **2.0, 2.0** |

- **CUBIC alone was a wrong guess.** The first probe flattered it. In the real system its bursts overran a queue, up to a seventh of the bytes
  were sent twice, and the window stayed at 2 MB.
- **Several streams were the other wrong guess.** They only work round buffers and losses that pacing removes, and every checker and tap
  that watches a piece would have had to put it together again.
- **Our own pool made connections cold.** An echo (link/standing.go) opens a second connection, and the next round's piece could get that
  one. And a transfer that lost its race was hung up on, so it started cold and lost again.
- **Linux grows a receive buffer as it is needed.** BBR took those first round trips for the link's limit, and settled at 300 Mbit/s.

**At the full size** pieces are 17 MB, and the 30 senders of a position were split four ways in one run. Seconds from position 1's output
to its arrival, median and worst, in the third round:

| | 600 Mbit/s | 1,000 Mbit/s |
|---|---|---|
| CUBIC | 0.26, 0.27 | 0.19, **0.86** |
| BBR | 0.57, 0.58 | 0.50, 0.51 |

CUBIC is fast until one loss, and then slow for many rounds. BBR shrugs off losses, but lost 0.3 s on every long transfer. Its window stood
at 4 packets, as when it stops to measure the round trip, which it does if it has had no sample for 10 s. Our reading is that a lone beat gives
it none. In a probe over 14 pairs of machines, the fifth transfer took a median 0.56 s after single beats and 0.23 s after double ones.
So the first beat is now sent twice, and the real transfers take 0.18 to 0.24 s.

**Chosen:** lanes always; BBR; and `pace_mbit`, which sets the rate and both buffers of a worker's own sockets. It is a setting since the
right value is the link's, and on loopback any limit only costs time.

**Left.** A stand-in's lane is cold, and so is every lane in the first two rounds after a start. Now and then one transfer takes a second
(full-size.md). Asking the same worker again on a second connection might cut that short; it is untried.
