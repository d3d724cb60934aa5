# A few slow hosts: why a wide network collapsed, and what stopped it

## The problem

Thirty machines a position [collapsed](reference-cluster.md) under loads that six carried. [A model](withheld-cores-model.md) shows the same on one host, when a tenth of the machines lose half of their cores for five seconds at a time.
A review had listed eleven findings and seven more loops by which lateness creates work. In its trials, only eight changes together had held.

We used the tester's script for that model. It has two calm rounds, two slow ones, and 3,333 clients on each machine of position 1, a fifth of them on TLS. A machine passes 2,260 packets a second, and a slow one 1,000 to 1,460.

## Where the time went before

This is the first slow round of seed 3 at 9dc7ef3f, the mildest of three runs. [Where the time goes](where-the-time-goes.md) has the real machines' tables.

| phase | half, s | 90% | last | cores busy, % | packets a second, in and out | resent by TCP |
|---|--:|--:|--:|--:|--:|--:|
| p1 freezes and gathers | 0.6 | 1.1 | 4.9 | 44 | 1,230, and 1,680 on the last | 25, and 388 on the last |
| p1 shuffles | 2.2 | 3.2 | 4.5 | 37 | 1,900 | 77 |
| to p2, and its peel | 4.9 | 5.0 | 5.0 | 30 | 900 in p1 | 37 |
| through p3, and back to p1 | 8.1 | 8.2 | 8.3 | 30 to 60 | 700 to 2,100 | 2 to 66 |
| p1 shuffles back | 9.1 | 9.4 | 10.6 | 46 | 2,100 | 41, and 386 on the last |
| p1 copies and commits | 11.0 | 11.0 | 11.0 | 29 | 1,390 | 30 |
| to the clients | 13.0 | 17.8 | 49.1 | 44 | 1,980 | 93 |

**The limit is about 8.5 s.** A calm round commits at 3.7 s, and the slowest machine of each phase adds about 1.5 s in all. A slow machine then needs 3.3 s for its 4,000 packets of outcomes.
Positions 2 and 3 were hardly the problem. The time went where a slow machine of position 1 was resending packets.

## The cause

We counted one machine's packets by kind for each second, and read every tunnel's queue. **A slow machine's link has a cliff.** Once its queue is longer than TCP's timeout, each segment is sent two to five times, and each copy is acknowledged.
That keeps the queue full, even after the machine has its cores back. One machine's link was still jammed four seconds after that. Four things pushed a link over the edge:

1. **TLS clients' checks** all came within 1.75 s, during position 1's first transfers. That was 1,100 packets a second, and over twice as many once the queue had formed.
2. **Hedged claims** added 355 packets a second to the 850 of the uploads, for three seconds.
3. **First claims** began 1.75 s before the expected time E, and so met any round that was a second late.
4. **The gateway's own outcomes.** The pace let 150 wait for each transport, beside a batch and the acknowledgements. That is 0.3 s of such a link, so even a calm round lost 1,000 packets on each machine, and its last 0.1% took 12 to 20 s.

The servers made it worse, since their sockets resent after 40 ms in place of 200. And a jammed worker heard nobody, so it asked for backups of half of the position.

## Finding the floor

These are throwaway builds, with seed 2 and one run each. A cell has the two slow rounds. The first four runs that we made shared too few cores, and are void.

| build | commit, s | 99.9%, s | stand-ins |
|---|---|---|---|
| 9dc7ef3f (void: the host had 0.15 idle cores) | 14.2, 17.5 | 47, 48 | 22, 23 |
| No probe, no takeover, and no backup until a call fails | abort, abort | | 4, 0 |
| The same, with no claim or check before 10 s, patient TLS clients, and fewer loss probes and batches | **6.2, 5.6** | 34, 20 | 0, 0 |
| Patient backups, a short queue, hedged claims in the last 4.5 s, and checks over 5 s | abort, abort | | 25, 0 |
| The same with no check | 13.0, 13.2 | 31, 16 | 5, 4 |
| and TCP's usual timeout, and later repeats over TLS | 12.4, 14.2 | 25, 18 | 1, 7 |
| with the old window for hedged claims | 9.6, 7.0 | 22, 13 | 0, 1 |
| and no probe in position 1 | 6.3, 12.8 | 14, 17 | 0, 8 |
| and no probe at all; two runs | 6.0, 5.4; 5.6, 5.4 | 11, 9; 11, 9 | 0, 0; 0, 1 |
| The same, with the timeout of 40 ms and all the loss probes | 11.8, 12.9 | 30, 16 | 1, 4 |
| With the probe, and hedged claims from 4 s before the deadline to E/2 after it | 10.7, 6.1 | 23, 12 | 1, 2 |
| With the probe, hedged claims over the whole upload time, and first claims S/2 after E | **6.4, 6.4** | **9.0, 10.4** | 0, 3 |

**Our wrong guesses.** We expected the stand-ins to be the cause, but the second row collapsed without them. We twice moved the hedged claims to after the uploads, and both were worse than leaving them, as [before](hedges-after-the-uploads.md).
We then blamed the probe, but it adds only 220 packets on a slow machine. It had merely been the last straw.

## The choice

A link is **packed** if its gateway's spread S is over 2.5 s. Lighter networks keep the timetable that they had.

| change | what it replaces | what it costs |
|---|---|---|
| On a packed link, hedged claims follow the uploads evenly over 14 s. | The 7.5 s before the deadline | A client that changes its address loses both copies more often. |
| A TLS client makes no check, and its later claims come as seldom as a datagram client's. | Checks within 1.75 s, and gaps that began at S | It leaves a silent gateway only after E + S/2. In the client's model, that takes 16.4 s in place of 7.5. |
| First claims begin S/2 after E, and end by E + 2 S as before. | A head start of 1.75 s | A round that is later still meets them at 1.8 times the rate. |
| The gateway's queue shrinks to a quarter on a slow link. | A fixed queue | Nothing that we measured. |
| The servers keep TCP's own timeout, and send a quarter of the loss probes. | 40 ms, and a probe every 10 ms | A lost burst waits 200 ms, which once cost [0.2 s](critical-path.md). |
| A backup worker waits to be asked. A silence that the replicas do not confirm counts against the budget for guesses. One hedge delay serves all pieces. | The takeover, three delays, and the rule for answers that are arriving | In the simulator, a dead machine in each position costs 2.8 s in place of 1.3. |
| A worker keeps its backup worker from one roster to the next. | A ring that each roster shifted | One worker may back up two others. |

A gateway also no longer counts waiting at the pace as an overdue fetch, and cancels a prefetch that it has given up. Position 1's probe fetches at most 2 MB in place of 8, so at full size it may miss a link at half speed.
An independent tester, a model, found three faults in the first form of these changes: bugs [1050](bugs/bug-1050-a-cut-between-two-machines-aborts-a-round.md), [1051](bugs/bug-1051-lookups-wait-in-turn-behind-a-hung-disk.md) and [1052](bugs/bug-1052-a-standing-queue-slows-the-outcomes.md).
That form also waited four transfers for a late piece. In the simulator, a hung disk then cost 7.3 s in place of 3.3, so it now waits for one.

## Results

The tester's script ran unchanged with five seeds, at aea46516. **No round aborted, every client got in, and the slowest round took 10.3 s, against a limit of about 8.5.** No run was void or had a violation.

| seed | calm round, s | slow rounds, s | stand-ins | calls a round | slow rounds at 9dc7ef3f, s |
|---|--:|---|---|--:|---|
| 1 | 5.7 | 9.2, 9.2 | 0, 1 | 50,763 | 37, 25 (void) |
| 2 | 5.9 | 9.2, 10.1 | 1, 2 | 51,764 | 47, 48 (void) |
| 3 | 5.6 | 7.8, 10.3 | 0, 0 | 48,987 | 32, 24 |
| 4 | 5.6 | 7.8, 8.2 | 0, 0 | 50,723 | |
| 5 | 5.6 | 7.8, 7.9 | 0, 0 | 49,567 | |

The calm round before the slow ones made no dial between servers. Earlier forms of the changes took 7.7 to 10.4 s with four seeds, and we stopped four other runs of them before they ended. [Real machines](reference-cluster.md#the-third-answers) gained less.

### Each change by itself

[A patch](trials/slow-hosts-undo.patch) takes one change back at a time. Each row is one run with seed 3, so **a difference of under 2 s shows nothing.** Only the checks and the queue decide the latency by themselves.

| taken back | slow rounds, s | stand-ins | segments resent in them | what else changed |
|---|---|---|--:|---|
| nothing | 7.8, 10.3 | 0, 0 | 6,000 | |
| no checks over TLS | 12.2, **17.7** | 3, 10 | 42,000 | 0.1% were left out |
| the short queue | 8.9, **22.1** | 0, 1 | 17,000 | The calm round took 7.3 s |
| even hedged claims | 10.1, 10.1 | 0, 1 | 13,200 | Commits came 1.1 to 1.7 s later |
| later first claims | 10.5, 10.3 | 0, 0 | 14,900 | The calm round met 101,500 claims in place of 80,000 |
| TCP's own timeout | 8.3, 10.0 | 0, 2 | 16,600 | |
| backups that wait to be asked | 8.3, 9.1 | 0, 0 | 7,600 | 56,300 calls a round |
| stable backups | 8.7, 10.9 | 0, 1 | 7,100 | 111 dials between servers in four rounds, in place of 30 |

### Checks that are spread out, or none

Without the check, a lost zone costs TLS clients more, so we built [the other design](trials/spread-checks.patch) too, which spreads the checks over 2 S. In the simulator, slow rounds then committed after 8.3 s, against 6.5 to 7.3 with no check.
On real machines, a lost zone cost 35.6 s and an abort with spread checks, and 26.6 and 33.9 s without. So the checks bought nothing there, and we chose to make none.

### The scale model against 358ee502

The versions ran alternately, three times each, with eight workloads at once on 32 cores. That made every round slower than [on an idle host](../docs/performance.md#on-the-scale-model), but no run was void, and none had an abort or a violation.
**The new version was an earlier form,** with spread checks and a wait of four transfers for a late piece. Each figure is the worst round of one run, in seconds.

| workload | 358ee502 | new |
|---|---|---|
| `calm` | 10.7, 10.9, 11.1 | 11.5, 11.3, 10.9 |
| `dead` | 23.7, 24.1, 25.4 | 19.4, 26.7, 17.1 |
| `zone-loss` | 13.3, 13.6, 13.4 | 13.0, 13.3, 12.8 |
| `zone-slow` | 17.3, 15.6, 17.0 | 18.7, 15.3, 13.8 |
| `storm` | 19.2, 18.8, 21.3 | 19.3, 19.3, 18.7 |
| `slow-suddenly` | 14.4, 14.5, 15.2 | 14.5, 14.7, 13.7 |
| `slow-link-half` | 16.5, 17.8, 16.1 | 17.2, 17.2, 17.2 |
| `slow-cores-quarter` | 20.7, 37.1, 21.9 | **63.1**, 22.3, **61.0** |

**A machine that keeps a quarter of its cores now costs more.** At aea46516, one run of `slow-cores-quarter` on an idle host had no round like those above: its worst took 18.3 s, against 18.1. But while a machine stayed slow, rounds took 13.9 to 14.8 s, against 9.1 to 9.6.
The late clients all used TLS. We infer that their checks used to time out at the slow gateway, so that they left it, and that they now stay.

We repeated the comparison with the merged code, and **that is void:** by our mistake, all six runs used the new program, and their times were not printed. In one, on a starved host, a client of `dead` had not been told that it was left out when the run ended.
With no check, single runs on an idle host took 7.2 s against 7.4 for `calm`, 11.3 against 12.0 for `dead`, and **13.2 against 12.3** for `zone-loss`.

## What we tried to delete, and kept

| mechanism | why it stays |
|---|---|
| The hedged dial | Without it, no upload got past two silent gateways in the client's model. With half of the gateways silent, 99% took 155 s in place of 23. |
| Position 1's probe | Deleting it was no gain in the one run above, and [a machine that stays slow](late-roster.md#measurements) needs it. With 10,000,000 clients its times are too high to act on, so there it is pure cost. |
| The warming of second choices | With stable pairs it happens once for each pair. We did not time a failure without it. |
| The gateways' own budget for repeats | The remedies do not yet share one budget. Putting lookups under this one was bug 1051. |

We did not try a timer for each stripe, or keeping a silent connection's transfers when it is replaced. A longer wait for stray uploads was in most throwaway builds, and the final ones held without it.
