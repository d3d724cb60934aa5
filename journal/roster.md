# One logged list of working workers, and one monitor

## The problem

Every node found out for itself which workers were dead, again in every round, by pinging each that it waited for. Position 3's five workers for a piece were fixed by the edition, so five dead ones stopped the network.
A worker also had three verdicts on itself, *impaired*, *starved* and *cut off*. Each had its own way of asking the other workers, and its own effect.

## What we built

The replicas log a roster before each round, and all orders of workers derive from it ([placement](placement.md)). They also ping the workers for everybody, compare the workers' tests of themselves by one rule, and send their findings with each ping.
[design.md](../docs/design.md#the-roster) describes both.

## The choices

**When to log it.** Intake logs are assigned 35 s before the deadline, so a list from that moment would miss a failure during the round before. The roster is taken 20 s before, which is the last moment at which workers can still make their noise in advance.

**A logged list is not enough.** We had hoped to delete the workers' tests of themselves. But a worker that loses its links after the roll call may cost a round only 5 s, and lateness alone took 13.5 s ([bug 70](bug-70-worker-cut-off-from-other-positions.md)).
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

With three or four workers there are more pings than before, and a schedule of the simulator takes about 30% more processor time.

## What failed

Three tests of starved workers failed at first, for pauses of 200, 760 and 780 ms. The loop that tests the timers slept on a timer that the simulator does not pause, so it fell into step with the pauses, and always began a test just before one ended.
A real process cannot run during its pause. The loop now sleeps on the timer that the simulator does pause.
