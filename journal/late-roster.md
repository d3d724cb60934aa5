# A late roster, and a probe that allows for other traffic

## The problem

On the scale model, the round in which a machine turned slow took 20 to 37 s, and its late traffic then spoilt the next. A lost zone with one survivor at half speed took 37 s ([before](slow-gateways.md), and [lost-zone](lost-zone.md)).
On real hosts the slow machines change within minutes, so such first rounds decide the worst round. Reading the traces and logging every probe gave three causes.

1. **The roster was logged 20 s before the deadline, from a probe that was 14 s older.** A newer probe could only eject a worker, whose pieces then went to a backup that had its own, while the spare stood idle.
2. **A worker that took over a shard of position 1 began after the deadline.** A log's tail keeps no onions in memory, and a dead worker's uploads are in a later log on other machines.
3. **Position 1's probe measured what the clients left of a link.** Healthy links took 1.2 to 3.7 s for a shard, so the threshold had to be 2.5 times the median, and half of a link often passed.

## What we built

- **The roster follows the probe** (`Schedule.RosterDue`). The roll call is 5 s before the deadline, and the record is logged about 3.5 s before. Ejection for speed is gone.
  Workers still make noise and warm their connections 18 s before, on the guess that the last roster holds. If a period is under 15 s, a roll call does not fit there, and stays where it was.
- **An heir prefetches** (`entry/ahead.go`). A shard whose head is off the roster goes to the idlest worker, which fetches the logs at once and decrypts them. After the deadline it fetches only the rest, and checks the digest.
- **A link's time allows for its other traffic** (`worker/probe.go`). The worker reads its interface's counts around each fetch, and counts a packet as 568 bytes, which is the reference machine's ratio. Position 1's links now have the others' ratios, 1.5 and 3.

| time to fetch a shard in position 1, at 10,000,000 clients, s | as timed | with the allowance |
|---|--:|--:|
| healthy machines under the full load | 1.2 to 3.7 | 0.9 to 1.2 |
| a quarter of a link, busy | over 180 | 3.0 to 3.1 |
| a quarter of a link, once it has no work | 5 to 26 | 3.2 to 3.7 |

The allowance corrects only the end that fetches, and it flatters a slow sender. So fetching now has three quarters of the weight in a link's time. With half, the slow survivor got work again after the zone's loss, and that round took 17.9 s.
It also corrects a time at most fivefold, because of [bug 636](bugs/bug-636-a-choked-machine-keeps-its-clients.md). The table is from before that limit, as are the runs below except those of the final code.

## Options that we rejected

- **A second probe just before the uploads,** when position 1 is quiet. A slow machine makes its round late, the late replies then spoil that probe, and the machine is never found. That is reasoned.
- **The spare as every piece's second choice.** A lost zone's ten shards would then go to two spares.
- **A second record that amends an early roster.** It is one more record and one more call between positions, and gives what a guess at the roster gives.

## Measurements

These are from the scale model, on three or four cores of a shared host, with no violation. Each row is one run, and times are the 99.9% latency in seconds. A calm round took about 9.2 s, so the limit for a second round is 10.6.
The column *before* is from the earlier pages, and other changes have landed since.

| workload | round | before | now | with |
|---|---|--:|--:|---|
| `slow-link-half` | a fault's first; the next fault's | 20.9; 25.7 | 10.7; 12.9 | the first two changes |
| | their second rounds | 9.9; 11.6 | 10.1; 10.2 | |
| `slow-link-quarter` | the first rounds | 19.9; 37.4 | 19.0; 17.0 | all three |
| | the second rounds | 9.6; 14.0 | 9.3; 10.2 | |
| `dead` | as position 1's machine dies, and the next | 14.6, 10.1 | 13.0, 9.1 | all three |
| `zone-slow` | the loss, and the next | 37.1, 14.1 | 14.6, 14.6 | the first two; the probe happened to pass the old threshold |
| | | | 14.3, 17.9 | all three, with equal weights for fetching and serving |
| | | | 15.8, 16.3 | all three |
| | | | 15.8, 15.1 | all three, and later changes to the gateway |
| | | | 16.4, 17.8 | the final code |
| `slow-cores-quarter`, first fault | its first three rounds | 24.5, 10.1, 9.9 | 13.1, 9.4, 9.2 | the final code |
| `slow-cores-half`, first fault | its first three rounds | 12.7, 10.2 | 10.5, 9.9, 10.1 | all three |

**`zone-slow` still misses its 15 s, by 1 to 3 s** ([later runs](lost-zone.md#the-slow-survivor-once-more) mostly met it). And its 37 s was the old code's bad case. We ran that code once more, and it took 13.0, 15.6 and 17.0 s in the three rounds, where the final code took 7.5, 16.4 and 17.8 in its last run.
That time the old probe probably noticed the slow machine. So we have shown no gain in the later rounds of a good case, only that the verdict depends less on luck: none of eight runs with the late roster took over 18 s.

- In the round of the loss, 99% of the clients had their replies by 11.5 s, and the TLS clients came last. The slow machine's tunnel dropped 2,500 packets. Its gateway is the backup of a dead one, and a sixth of the displaced clients dial it too.
- In the next round, five machines carry everybody. Their tunnels were full from 0.6 to 3 s after the deadline, which held up position 1's shuffle. That fits the TLS clients' early claims, but we did not trace the packets.

**[Tried](trials/slow-gateway-half-pace.patch), and not merged:** a gateway that has sent its clients away keeps to half of `pace_datagrams`. The loss and the next round took 13.6 and 15.2, 15.5 and 14.7, and 14.7 and 16.9 s. That is within the spread without it.

## Ranges weighted by speed

Such ranges would give each machine a bucket as wide as its speed. We did not build them, but measured the most that they could gain: with perfect weights, a position works like equal machines of the mean speed, with no spare.
[These simulated runs](trials/spread-of-speeds.patch) vary the links and cores of positions 2 and 3, on nine machines, at 7,500,000 clients. Each ran once, and a cell has the range of four rounds' commits, in seconds.

| the machines' speeds | a spare, as built | perfect weights |
|---|--:|--:|
| one at a half, and the others equal | 7.0 to 7.9 | 6.8 to 7.5 |
| spread evenly from a half to one | 11.1 to 12.0 | 8.0 to 8.9 |

So weights gain almost nothing against an outlier, and up to 3 s against a spread that lasts. But they need the probe to predict each machine's speed, so we replayed real probes.
These are from positions 2 and 3 of thirty busy virtual machines each, in a run of 10,000,000 clients with this roster: 22 pairs of consecutive probes. A cell is the median, over those pairs, of the slowest machine's time for its share, as cores plus link.
The times are calculated from the later probe, in seconds. The median machine took 2.2 s for one shard of 28.

| the work is divided | by the probe of 30 s before | by the same probe, which no real rule could know |
|---|--:|--:|
| evenly among all 30 | 6.2 | 6.2 |
| with the 2 slowest as spares | 6.2 | 5.3 |
| with the 6 slowest as spares | 6.9 | 4.0 |
| by weights | 6.4 | 2.1 |

**The spread is real, but most of it does not last.** In a typical probe six machines of thirty took over 1.5 times the median, and consecutive probes had a correlation of only 0.3. So neither weights nor more spares gain anything from a probe that is 30 s old.
The late roster's probe is 4 to 10 s old when the work is done, and we have no data at that distance. A sample of under 0.4 s also varies more than a step of a second would, so all these tails are probably too long.

We therefore kept the spares, which cure the faults that do last. Weights would need a new `mix.Format`, and each position would have to log widths that the next one chooses, with limits against a corrupt choice.
Before building them, log each machine's time for a step beside its last probe. If those agree no better than two probes do, only work that moves during a step can shorten this tail.

## What it changed elsewhere

The replicas now watch the workers from 9.5 s before a deadline, and no longer from 24.5 s before. That exposed [bug 635](bugs/bug-635-the-first-of-many-starved-workers-is-ejected.md), and moved two tests.

- `sim.TestAWorkerThatCannotCallSaysSoWithinThreeSeconds` began its faults 20 s before a deadline, which was then the roll call. It now begins them at the roll call by name, with the same limit.
- `sim.TestSlowMachinesGiveWayToSpares` demanded that the first round be slow. It now demands that this round's roster lacks the slow workers too, and limits its time.

## What is left

- A gateway learns that it is slow only with the next intake record, so its clients' replies are late in the first round. With a quarter of a link, that round takes twice as long as a calm one.
- A machine that fails in the last 4 s, or during the mixing, is still replaced by its backup and not by a spare.
- The cores' time has no allowance for other work, so position 1 keeps the higher ratios for it. It is also noisy: with half of its cores, position 3's machine still had its shard in two rounds of three, which cost 0.8 s.
- **In an overload, position 1's probe shows nothing.** In that run on thirty machines, which collapsed, the cores' median time was 7 to 14 s in the first three probes and about 100 s in the next three, against 0.8 s when idle. The probe yields to the decryption of uploads, which probably had a backlog.
  The rule for overloads then took no further machine away, as intended. But machines that later probes found to be slow then kept their work through the worst rounds.
- **In that run, the wait for position 2's input was a wait for position 1's slowest outputs.** In the fourth round the trace shows the last shard received at 4.5 s, and the record logged at 10.9 s. But only 24 of 28 workers reported a shard, and backups fetched the other four, which the trace does not time.
  Position 1 had 5 to 15 stand-ins in each of the five worst rounds, where the budget for late workers allows 3 at once. So most were probably for workers that were suspected or ejected under the load. We did not confirm that.

## The probe's thresholds

Between one round's cutoff and the next one's start, each worker runs a **probe**: it times a fetch from two peers, and some X25519 on all its cores (`worker/probe.go`). The replicas compare the results (`replica/slow.go`).
A worker that takes 1.5 times the median is left off the roster of the round that is about to start, and out of the next round's intake logs, if a spare can take its place. One that takes three times as long, and would hold the round up for seconds, is left out even without a spare.
In position 1 the probe competes with the clients' traffic. A link's time allows for that by the interface's counts, and for the cores the ratios are 2.5 and 6. No machine is taken away there during an overload, and a second one only if two probes agree.
Its gateway loses its clients only [on more evidence](steering-and-noise.md). It is probed again for each round, and over half of the workers always remain. If the period is under 8 s, two probes in a row must agree.
