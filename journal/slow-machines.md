# Work follows capacity: spares, a probe, and backups that can win

## The problem

A round is eleven transfers in a row, and each waits for its slowest machine. On the scale model of 10,000,000 clients, one machine with half of its link took a round
from 8.3 s to about 14, and nothing noticed. The workers' self-tests allow 1.6 s for 10 KB, so they find only a broken link. With a very slow link,
[every round aborted](bugs/bug-414-one-slow-link-aborts-rounds.md).

A backup worker cannot cure that. It must fetch and peel the shard again beside its own, so it does not beat a machine at half speed. Nor does it help to leave
that machine out while each worker has one shard, because its heir then has two. The work has to move before the round, to a machine that has room.

## What we built

- **Spares.** A draft gives a position one shard for each worker but about a fifteenth of them, from eight workers on (`netconf.AdvisedSpares`).
- **A probe.** Before each round, a worker times a fetch from each of two peers, and some X25519 on all its cores (`worker/probe.go`). It reports how long a full shard would take.
- **One pure decision** (`replica/slow.go`). A worker that takes 1.5 times the median gets no piece, intake log or reply table while there is a spare. One that takes three times as long, and a fifteenth of a period more, gets none even without.
- **No backup that cannot win.** A late answer that is arriving, and will be complete before a backup's could be, gets none (`rpc/backup.go`).
- **A budget in bytes** (`rpc/budget.go`). Backups for workers that are only late may fetch a tenth of what their position does, or one shard.
- **Hedge delays use the probe's time for a shard.** The constant of 2 µs an onion was right only for links of 1 Gbit/s, and is now a floor.

## Choices

**When to probe.** The roll call, 20 s before the deadline, is the obvious moment. But a slow round is still being mixed then, so the probe would time a secret step, or be skipped just when it is needed.
The only time that is always free is between one round's cutoff and the next one's start, 5 to 3 s before a deadline. Intake logs are assigned then, and wait for the result. The price is that the roster uses a result that is 14 s old.
A machine that turns slow just after a probe therefore slows two rounds, and otherwise one. A later roster would save positions 2 and 3 one of those, but noise would have to be made later too. We did not try that.

**Whom to blame for a slow transfer.** Each worker fetches from the next two in the edition's list, in turn, so every link is timed twice in each direction. The replica takes the better of the two.
Two slow neighbours would still frame a third, so it removes the worst worker's transfers, and looks again.

**No memory.** The decision uses one probe. Averaging would delay it by a round, and with one spare it would prefer a machine that has recovered to one that has just turned slow. Only `status` waits for two findings in three rounds.

**The size of the sample.** With an eighth of a shard, the scale model's cores measured 0.5 to 1.0 s on equal machines, because 14 ms of work is two slices of their quota. Of four machines with half of their cores,
three then kept their shard in their second round. The cores' sample is now a quarter, and at most 32,768 onions. That is about 0.17 CPU-seconds for each worker with IFMA, or 2% of a round of 10,000,000 clients (calculated).
The link's sample is an eighth, or at most 8 MB from each peer. A container's quota that is larger than the sample in each of its periods still hides from the probe.

**The self-tests stay.** We meant the probe to replace them, and it uses their endpoint. But they find a cut link or a thrashing machine within seconds, in the middle of a round, when the probe must not run.

**The budget by peers stays too.** It limits the backups for *suspected* workers, which must be allowed for a whole lost zone, and so cannot be held to a tenth. The new limit is a second rule of the same budget.
We first tried to reuse the gateways' `RepeatBudget`, on paper. It charges each request, so a backup worker that has paid for a reply table could not afford the back cell on which that table waits. The workers' budget charges each peer once.

## Measurements

### Each change by itself, in the simulator

The simulator's budgets stood for 10,000,000 clients, with 8 shards on 9 machines. Its calm rounds took 11.2 to 13.1 s, which is slower than the scale model's, and shows the noise between runs.
A cell has the 99.9% latency in seconds, for the fault's first round and its second. Each ran once, with no violation. The probe ran in all of them, and scratch builds switched off what uses it.

| one machine has | neither | the limits on backups | leaving slow workers out | both |
|---|---|---|---|---|
| half of its link, in positions 2 and 3 | 14.6, 15.1 | 15.3, 15.7 | 15.0, **11.5** | 14.4, **12.0** |
| a quarter of its link, there | 24.5, 20.5 | 20.7, 22.3 | 21.5, **12.3** | 22.1, **12.2** |
| a quarter of its cores, there | 16.6, 18.3 | 17.4, 17.7 | 16.2, **11.9** | 17.0, **12.7** |
| half of its link, in position 1 | 18.3, 18.0 | 17.9, 21.1 | 17.3, 18.1 | 19.3, 16.8 |
| a quarter of its link, there | 47.6, 28.8 | 48.8, abort | abort, 25.1 | abort, 23.9 |

- **Leaving slow workers out gives all of the gain.** In positions 2 and 3, the second round is a calm one. In position 1 its commit is calm too, at 8.5 to 9.8 s, but the slow gateway's replies are not.
- **The limits on backups show no gain here.** The simulator delivers an answer all at once, so it exercises only the budget, and not the rule for answers that are arriving. Only `rpc`'s own tests show what they save: 3 backups where 30 workers are late.
- **The first round misses its target.** With a quarter of a link in position 1, it commits within 1.4 s of the cutoff or aborts, in every variant. Its workers were chosen before the fault.
- **The spare by itself.** With a dead machine in each position, the round after took 21.5 s with 9 shards, and 13.3 s with 8. With 9 shards and half of a link, the second round took 13.9 s, against 12.0. A spare costs a calm round about a tenth among nine machines: three runs with 9 shards took 10.4 to 11.3 s.

### Real processes

These are from the scale model, with 8 shards on 9 machines, on four cores of a busy host. Each fault began 22 s before a deadline and lasted two rounds, and the next followed at once on another machine.
A cell has the commit and the 99.9% latency in seconds, for the fault's first round and its second. Each row ran once, with the smaller sample for the cores, and had no violation.

| slow machines in | calm | half of the link | half of the cores | a quarter of the cores | a quarter of the link |
|---|---|---|---|---|---|
| positions 2 and 3 | 6.0, 10.8 | 7.7, 10.5; **5.9, 9.4** | 8.4, 12.6; 7.8, 12.8 | 15.9, 26.9; **6.7, 10.5** | 24.9, 37.4; 10.9, 15.2 with 97% in |
| all three | 6.4, 10.2 | 13.1, 20.0; **6.4, 11.2** | 8.9, 18.2; 8.7, 23.2 | 22.4, 34.3; 20.3, 40.1 with 97% in | abort; 17.6, 26.8 |

The target is no abort, and 1.15 times the calm round from a fault's second round. Positions 2 and 3 met it with half of a link and with a quarter of the cores. Half of the cores went unnoticed, which led to the larger sample. That has not been run on real processes, nor has the old code on these two workloads.
The last column followed a round that ran into the next one's uploads, and the host was short of cores. With all three positions, only half of a link met the target.

`status` named a worker that ran for a tenth of the time in each of three trials, and in six of the last eight rounds of each.

*Later:* [a slow gateway sends its clients away](slow-gateways.md), and position 1 judges its probe differently.

## A wrong guess among three workers

In a whole run of CI, `TestChangeFormat/tls` found a healthy worker of position 1 with no work in one round. Three of four workers could take part in it, while the fourth restarted. Only the probe can have left it out: with four pieces, two workers are no busier than three, so a verdict of *slow* needed no spare. The ratings were not logged, so that cause is inferred.
Among so few, a restart on the same cores is enough for that verdict, and two workers have no room for another failure. A worker that is merely slow now gives way only to a spare, or to at least four others. The test is unchanged.

## A test that compared two single rounds

`sim.TestSlowMachinesGiveWayToSpares` failed one run of 36, at 8.1 s against 7.95 s. Its calm round varied from 6.7 to 7.6 s and its judged round from 6.7 to 8.6 s, by the order of goroutines alone. It now applies the same limit to the medians of three runs, and demands in every run that the slow workers are off the roster.
An independent reviewer, a model, accepted that with a ceiling for each run. One run in three may now exceed the limit by up to a second, so the test does not show that every round is within 1.15 times a calm one.
