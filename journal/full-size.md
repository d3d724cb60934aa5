# Two million connections on separate machines: not run; a tenth missed the targets

**There is no figure for the full size.** We asked twice for enough small virtual machines (249 with 636 cores, then 100 with 480), and
none could be started. Later 22 could, which left time for one short run at a tenth of the size. It broke no promise, but two of its three
calm rounds missed 5 s, and two of its three fault rounds missed 15 s.

## The run at a tenth

Six small virtual machines of 2 cores a position, all with IFMA, 80 ms between positions, and four of 4 cores for the load: 200,000 TLS
connections, noise 30,000, 30 s rounds, the default traffic, six shards, 18 gateways. So a machine had the clients and onions that it
would have among 60 at the full size. Such machines differ up to twofold in speed, and spend their own cores on the network. The servers had
`tcp_slow_start_after_idle = 0` and send buffers of up to 32 MiB. Nothing watched the links between positions.

The code was a4c8f53, and one log line at the end of each step in `once` (`worker/round.go`). That line is not in the tree: such times
would undo the last position's blur.

```
deaddrop fleet plan hosts.toml workloads/tenth-size.toml plan --within 25s   # hosts.toml has connect = "45s"
deaddrop fleet run plan/HOST --data DATA --out out                           # on each host
deaddrop fleet judge plan gathered --json                                    # on a load host
```

Every round committed with all 200,000 onions. 1,200,000 replies were checked, with **0 violations**. The servers used 55.5 CPU-seconds a
round, and 11.3 GB at their peaks. Seconds after the deadline:

| round | | committed | half | 99.9% | last | target |
|---|---|---|---|---|---|---|
| warm-up | | 9.45 | | | 11.35 | |
| 1 | calm | 3.50 | 4.05 | 4.94 | 4.95 | 5: met |
| 2 | calm | 3.69 | 4.26 | **5.08** | 5.09 | missed |
| 3 | calm, after the change to CUBIC below | 4.25 | 4.82 | **5.64** | 5.65 | missed |
| 4 | machine 0 of each position killed | 7.63 | 8.21 | 9.22 | 9.27 | 15 and 20: met |
| 5 | machine 2 frozen, then cut from power | 7.63 | 8.38 | **16.49** | 16.92 | 15 missed, 20 met |
| 6 | machine 1 paused | 7.42 | 8.25 | **16.98** | 19.40 | 15 missed, 20 met |

Each victim had a replica, was struck within 10 ms of its worker's first peel of the round, and came back 21 s after the deadline. A
power cut could not be timed that finely. So in round 5 the processes were stopped at that moment and the power went at about 10 s, after
the commit: for the mixing, that round is a second pause.

## Where the time goes

Seconds that each stage added, going by the last shard to end it.

| | round 1 | round 2 | round 3 | warm-up |
|---|---|---|---|---|
| four transfers between positions | 2.36 | 2.75 | 3.19 | 7.50 |
| all else up to the commit: seal, peel, shuffle, ledger, syncs | 1.14 | 0.94 | 1.06 | 1.95 |
| from the commit to the last client | 1.45 | 1.40 | 1.40 | 1.90 |

- **The long links are half of a round.** In round 1 the first shard of position 1's output, 7.6 MB, had arrived at 0.29 s and the last at
  0.99 s, though all were ready by 0.27 s. Every stage waits for its slowest stream. We suspect congestion control: the machines use BBR,
  a connection carries only beats for most of a round, and a piece may get a pooled connection that never carried one. That is a guess.
- **One try at it was no gain.** Before round 3 we made CUBIC the servers' default, for the rest of the run, and tried to reset the workers'
  connections between positions; the reset also printed errors. The transfers then took 0.6 to 1.1 s each, as from cold. No calm round
  followed, so warm CUBIC is unmeasured. Keeping one connection for bulk to each neighbour, or several streams a piece, is untried.
- **Handing out replies takes 1.4 s** for 33,000 clients a machine. The three machines that we looked at, two of position 1 and one of the
  load, were about 40 to 45% idle meanwhile. We did not find what limits it.
- **The two fault misses come after the commit**, which was at 7.5 s, as for the kill. A silent gateway's clients wait 9 s before they leave,
  and here a sixth of all clients then needed a handshake with five machines. Among 60 machines as many clients would spread over 59, so this
  may be milder at the full size. That is a projection.
- **Needless stand-ins.** Calm rounds peeled 19 shards for 18. In round 6, position 3 peeled 26 for its 6.

## Still owed

All of the full size: ten calm rounds in a row, three times, and the three faults. `workloads/full-size.toml` has one such stretch and five
rounds for the faults; only `fleet plan` has been run on it, with `connect = "75s"`. Nothing here shows what 60 shards cost in padding,
calls or stragglers. A load host held 50,000 connections in 3 GB with 16,384 outgoing ports, since each gateway is another destination.
