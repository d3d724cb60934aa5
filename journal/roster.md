# One logged list of working workers, and one monitor

The code was added in 1c7afb45.

## The problem

Every node found out for itself which workers were dead, again in every round, by pinging each that it waited for. Position 3's five workers for a piece were fixed by the edition, so five dead ones stopped the network.
A worker also had three verdicts on itself, *impaired*, *starved* and *cut off*. Each had its own way of asking the other workers, and its own effect.

## What we built

The replicas log a roster before each round, and all orders of workers derive from it ([placement](placement.md)). They also ping the workers for everybody, compare the workers' tests of themselves by one rule, and send their findings with each ping.
[The last section](#the-rules-in-full) describes both.

## The choices

**When to log it.** Intake logs are assigned 35 s before the deadline, so a list from that moment would miss a failure during the round before. The roster is taken 20 s before, which is the last moment at which workers can still make their noise in advance.

**A logged list is not enough.** We had hoped to delete the workers' tests of themselves. But a worker that loses its links after the roll call may cost a round only 5 s, and lateness alone took 13.5 s ([bug 70](bugs/bug-70-worker-cut-off-from-other-positions.md)).
So the tests stay, and only the three ways of judging them became one. **The servers did not get smaller:** this change added about 990 lines and removed about 650.

**Workers that are not on the roster come last, and are not dropped.** With three workers, one may return and another fail in the same round.

**Other positions learn the roster from workers,** on connections that they have anyway. Passing it through the replicas would have needed a cache there. A caller does not cut another position's order to five, so a wrong roster costs it only refusals.

**Findings travel with the pings.** We first planned a long poll of the replicas. But a worker that cannot call would then never learn that it had been ejected, and could not tell the other positions.

**The roll call names the round,** and a worker answers only when it has that round's keys in its own format. Otherwise the hash could give a piece of position 3 to five workers that had all been upgraded.

**The gateways' reports stay** (`replica/reach.go`). They are about the gateways' links, which no replica can test.

## What it gains and costs

In the simulator, each case once:

| | before | after |
|---|---|---|
| 7 neighbours of position 3's 15 are dead, with no zones named | five such aborted every round | under 2 s, and nobody calls them |
| one worker of each position is cut off from the others, 5 s before the deadline | 1.3 s | 2.9 s |
| the same, at the deadline | 3.7 s | 4.2 s |
| the same, 0.5 s after it | 4.7 s | 4.7 s |
| the same, in later rounds | 1.3 s | 1.3 s |
| peers of its own position that one of 10 workers pings | all that it waits for | at most 2 |

**There are more calls in all, although we had expected fewer.** A calm round of the simulator makes 31,925 with 10 machines in each position, against 26,269 before, and 89,587 with 30, against 71,613.
Of the 89,587, plain pings are 9,632, and the replicas' pings 35,637. Workers used to ping only while they waited, which is a second or two in the simulator. Five replicas ping for about half of each period, because positions 2 and 3 do not learn when a round ends.
The balance should be better in long rounds, which we did not measure. A schedule of the simulator takes about 30% more processor time. To end the pings when a position has served its replies would be the next thing to try.

## Runs with real processes

Each ran once, on five cores. No run had a violation, and every round of every run committed. A simulated power cut loses no unsynced write.

| workload | rounds | 99.9% of replies, in the rounds with faults | on-time uploads that got in |
|---|---|---|---|
| `zone-disks-replies` | 34 | 10.1 s, with all gateways down for 4 s. No reply or board was lost, where 453 replies had been. | all, but 74% in the round for which the gateways were down |
| `zone-p1-block` | 9, where 5 had committed | 1.6, 1.6 and 0.5 s | all |
| `zone-p3-block` | 9 | 0.6 s | all |
| `zones`, with 100,000 clients, at fa275b73 | 11 | 5.2, 9.4 and 10.2 s. The calm round took 3.3 s, and the others 2.5 to 3.3 s. | all |
| its first three faults, with 10,000 clients | 4 | 1.9 s, and **5.3 s in the round in which the zones returned,** about 1 s after the deadline | all |
| `TestZonesFail`, mostly datagrams, a period of 15 s | 7 | 0.6, 2.1 and 2.3 s | **99.0%** when a zone was cut off, and otherwise all |
| the same, all TLS | 7 | 0.5, 2.7 and 2.5 s | **92.8%** then, and otherwise all |

We traced none of the three figures in bold. At a period of 15 s the last uploads have 2.25 s, which is probably too little for a TLS client to leave a silent gateway.
In the first of those two runs, one client that was left out learnt so only after 34 s.

## What failed

Three tests of starved workers failed at first, for pauses of 200, 760 and 780 ms. The loop that tests the timers slept on a timer that the simulator does not pause, so it fell into step with the pauses, and always began a test just before one ended.
A real process cannot run during its pause. The loop now sleeps on the timer that the simulator does pause.

## The workloads at a881ac8c

Each ran once, on cores of its own, with `GOMAXPROCS=2`. None had a violation. The test bed's power losses drop no unsynced write.

| workload | cores | result |
|---|---|---|
| `zones` | 6 | All 11 rounds committed. The calm one took 2.81 s, those with a failure 4.81, 7.89 and 9.66 s, and the others 2.11 to 2.54 s. One upload of 1,100,000 was left out. |
| `empty` | 6 | All five rounds committed, from the first, in 1.4 to 2.0 s. The measured ones made no handshake. |
| `all-restart` | 2 | Each power cut cost two rounds, and the next one committed with every reply. |
| `cold-start-5` | 3 | All 20 rounds committed, with every upload. |
| `zone-p3-striped` | 4 | All nine rounds committed, with every upload. |

## The rules in full

Just over a tenth of a period before each deadline (two thirds, if the period is under 15 s), the replicas log the **roster** of workers that can take part in the round. It leaves out those that are silent, have been ejected, are too slow, or have another format or edition.
If over half are silent or ejected, and not all in one zone, they stay on it, so that a moment's overload does not give the round to a few machines.

Every node derives each piece's order of workers from the roster (`netconf/order.go`). First choices are spread evenly, and a failure moves only the failed workers' pieces.
The second choice is in another zone. Workers that are not on the roster come last, so a wrong roster costs only time.
Workers make their noise earlier, on the guess that the roster stays the same. In position 1, one that inherits a shard prefetches its intake logs and decrypts them before the deadline (`entry/ahead.go`).
At position 3, only the first five may compute the piece, [to limit what timing reveals](../docs/privacy.md#timing-at-the-servers).

The replicas ping each worker, every 200 ms while a round is being mixed (`replica/monitor.go`). Each ping says which workers the replica finds working. A worker believes a majority of the replicas, so workers need not all ping each other.

A worker can answer pings and yet finish nothing, as on a link that loses large packets. So it tests its links, its access to the ledger and its timers, and answers each ping with the results.
The replicas **eject** a worker that fails a test which over half of the others pass, as a load balancer ejects an outlier. So an overload, or another position's outage, ejects nobody.
A corrupt position can choose who fails the test of the link to it. So a worker that fails only that test loses its mixing, but still stores uploads.

## What the roster and the probe show

Whoever controls a position's links can choose a round's [roster](../docs/design.md#the-roster). That gains nothing, because the roster decides only which honest machine computes a piece, and changes none of its bytes.
It shows nothing of who talks, because it follows from pings and from tests of a fixed size and pace.
[The probe](../docs/design.md#work-follows-capacity) works on zeros, and reports no time during which the worker was making noise or mixing. A skipped probe shows that such work was running: noise takes the same time whatever its split, and at position 3 the end of the mixing is jittered.
In position 1 it runs beside the decryption of arriving uploads, whose number is public, and it counts the bytes and packets on its link. Whoever slows a machine's link can make its gateway send all clients away, as cutting the link would. That depends on no client, and each goes to the next gateway of its own random order.
