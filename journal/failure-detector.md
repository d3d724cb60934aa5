# One failure detector, and a limit on duplicate work

## The problem

Each call suspected its peer after 1.5 s without a heartbeat. Three more mechanisms handled one-way partitions, recent suspicions and peers that were watched in advance.
A silent machine cost 1.5 s in each position, even on a link with a round trip of 1 ms. And on a starved machine each suspicion drew in another backup, whose work starved the machine further.

## Options

| option | why or why not |
|---|---|
| Faster heartbeats, with a phi-accrual detector | Only reasoned about. Heartbeats are sent for each call, and a position has two calls for each pair of shards. They measure no round trip, and a one-way partition still needs pings |
| A timeout from the mean and variance of the round trip, as in TCP | Only reasoned about. Servers are idle for most of a period, so the estimate would be lowest just when the load begins |
| Pings to each peer, with a timeout from the slowest recent round trip (d4e411a) | Failover was faster, but see below |
| **The same, and a backup is asked only if it answers a ping in time and is still needed** (b499ed7) | Chosen |

Only hedged requests ping. A broadcast has nobody else to ask, so the permanent calls that wait for records cost no pings. Heartbeats remain, every 1.5 s, to find dead connections.

## What we got wrong

- **An earlier suspicion alone made overload worse.** With the first version, on two shared cores, a round with three paused machines aborted. A trace showed 20 computations of each step where there were five shards.
  In the round before, workers that could send but not hear had suspected every peer and asked every backup. The old code allowed both. That led to the probe.
- **Pings waited behind handshakes.** The idle pool held 16 connections to a peer, and two workers with five shards each need 50. In a process's first round, healthy peers were suspected before the deadline.
  Pings now have their own connection, and the pool holds 64. A peer that has never been measured gets the longest timeout; we had used the last round trip of its position.
- **A backup waited a second timeout for the worker that it replaced,** if its own calls to that worker had already finished. It now watches that worker. This was the last change, and the figures below are from before it.

## Measurements

All are from 32 AMD EPYC cores, with old and new side by side on eight cores each. Old is a4e442c. No run broke a promise.

**Faults.** 10,000 clients with `--direct`, five machines a position, 80 ms links and a 15 s period. One machine of each position fails. The figures are seconds until 99.9% have their reply, in three runs.

| fault | old | new |
|---|---|---|
| none | 0.61, 0.60, 0.53 | 0.71, 0.66, 0.63 |
| paused 20 ms after the deadline | 2.49, 2.46, 2.45 | 1.61, 1.71, 1.72 |
| cannot hear, from 20 ms after the deadline | 3.31, 3.11, 2.97 | 1.63, 1.72, 1.67 |
| each paused at its first output | 3.39, 3.40, 4.65 | 3.05, 4.44, 4.04 |
| each cannot send, from its first output | 4.32, 4.49, 4.56 | 3.69, 3.27, 3.82 |
| each paused on the way back | 3.94, 3.93, 3.80 | 3.74, 3.53, 3.51 |
| each ledger leader's machine paused at its first output | 3.52, 3.88, 4.63 | 1.85, 3.65, 3.20 |

The fault-free rounds are slower by [position 3's new jitters](secret-counts.md). A trace shows a silent peer suspected after 0.6 s inside a position, and after 0.7 to 0.9 s between positions.
Faults that strike one after another gain little or nothing, because each still needs its own detection, and a new connection to the backup. One later run on a busy machine took 2.2 s for the first two faults, and 3.4 to 4.2 s for the others.

**Starvation.** 200,000 clients, a 10 s period, and all servers confined to one core for five rounds, which is about half of what they need. Two runs.

| | old | new |
|---|---|---|
| rounds that aborted | 5, 4 | 5, 4 |
| the first two rounds afterwards, s (normal: 2.1 to 2.3) | 6.2 and 2.6; 7.6 and 2.2 | 4.9 and 2.4; 6.0 and 2.4 |
| on-time uploads that got in, over all 11 rounds | 69%, 82% | 100%, 100% |

Both recover within two rounds. The new code also keeps its intake.

## Left

- A host that stalls for seconds still causes duplicate work. Three of eight runs with 2,000,000 clients and a 15 s period, all on a host that was short of processors, needed 16 GB and took up to 10 s. Two of them were before the pings had their own connection.
  The old code did the same in its one such run (20 GB). A worker that is its own backup is not probed, and the hedge delay does not grow with the cost of the work.

*Later:* the ledger's elections, the gateways and the repair loop now use this detector too. See [fast-failover](fast-failover.md).
