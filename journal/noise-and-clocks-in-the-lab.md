# The test bed checks the noise, and measures clocks

## The noise

A plain `bench` run exited 0 with all noise removed. Only runs with taps between the positions counted it, and the result did not say that
the check was missing. The earlier tests of the checker fed it wrong records; none ran the default command on a broken server.

| option | why not |
|---|---|
| Taps in every run | They decrypt and copy every byte between positions, on the cores that are being measured. |
| The nodes' byte counters | Handshakes, heartbeats and hedged requests add bytes that could hide missing noise in a small run. |
| A new metric | It would be one more thing that the servers publish, and a server's own count of its noise proves little. |
| **The next position's input record** | Chosen, and the only one built (2875435). It has each shard's exact length, which is public, and needs no change to the servers. |

The bound does not trust the servers' arithmetic alone: it is never under nine tenths of the configured mean. Otherwise a mistake in
`noise.ForMean` would lower the noise and the bound together.

`TestAPlainRunFailsWithoutNoise` builds the program with a sampler that draws nothing. The old `bench` reported 0 violations and exited
0; the new one reports *short of noise*. Position 3's noise never leaves it, so no run can count it.

## The clocks

`fleet judge` compared load hosts' timestamps with position 1's deadlines as if the clocks agreed. The fleet's own tests run all hosts on
one machine, with one clock. In `TestJudgeUsesTheHostsClockOffsets` the old judge called a timely upload late when the host was 0.5 s
fast, missed a late one when it was 0.5 s slow, and was 0.5 s wrong in both latencies.

A fixed tolerance would hide real late uploads, and would not correct the latencies. So each load host asks position 1's three replicas
for the time once a period, keeps the quickest of five answers from each, and notes the median offset (47a736d). The judge converts the
host's record with it, and allows one round trip. The servers' other clocks are in no comparison, so they are not measured.

This was tested with scripted clocks, and with real processes on one machine. It has not been run on separate machines.
