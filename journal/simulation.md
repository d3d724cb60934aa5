# The simulation

**The problem.** A fault test on real processes plays one schedule in minutes. The bugs that matter need two faults in the wrong
order, or a write that fails in the wrong way, so we need thousands.

**Options.** Rewriting the three processes as state machines would give exact replay, but would then test a scheduler that the
product does not use. Instead `internal/lab/sim` runs the real code under `testing/synctest`, and fakes only what is passed in: the
HTTP transport, the folder, the ledger and the wall clock. The price is that a seed fixes the faults and not the order of goroutines.
Each failure so far came back when its seed was run again.

etcd is not in it: it opens its own files and sockets. Its stand-in is write-once, needs a majority, and follows the real rule for
rejoining. The real one has its own random schedules (ledger.md).

**Two kinds of schedule.** Half are *mild*: one machine of each position at a time, and then every round must commit with every
reply within 15 s. The rest are *wild*, and must only keep the promises and recover within two periods. Without the mild half the
simulation would have found nothing: each bug that it found (bugs.md) was a needless abort, which breaks no promise.

**Cost.** A schedule is six rounds of 30 s, about 25 nodes and ten clients, and at first took 0.9 CPU-seconds in a process with one core. With
32 cores in one process it takes twice that, most of it the garbage collector scanning stacks; so run many processes for a long search.
[The last section](#a-long-search) has later figures.

**Does it bite?** One defence at a time was taken out by hand, and seeds 1 to 200 were run.

| taken out | schedules that failed |
|---|---|
| the head waits for the tail's sync | 68 |
| a sealed log confirms nothing more | 4 |
| a restarted holder's copy is not trusted | 1 |
| a failed append is an error | 31 |
| a failed write of a reply table is an error | 28 |
| two shares before the plan | 200 |
| the median clock (the fastest instead) | 39 |
| a keeper fetches the tables that it lost | 0, then 29 |
| a missing table is not an empty one | 0, then 21 |
| a replica makes its lost share again | 0, then 100 |

The last three survived the first version, which looked only at the end. It now checks that every copy is back ten seconds after the
last repair, and asks for old replies at the moment that a machine returns.

**A mistake of the test's own.** In the first run, 200 schedules, a repair armed the "crash in a write" fault again, so nodes died
later and never came back. That was fixed in the simulation, and no check was changed.

**10,000 schedules.** At ec8f6ec, seeds from 5,000,000: no violation; 58,536 of 60,000 rounds committed, and 510,184 replies were checked.
bugs.md has the first run of those seeds, which failed 13 times. One more defence was taken out then, and **survived** 200 schedules:
fetching a secret from another replica's memory. It is needed too rarely, so `TestASecretIsRecoveredFromAPeersMemory` now stages it,
and fails without it.

## A long search

`TestSearch` runs a range of seeds on one core, and prints one line of totals and failing seeds:

```sh
go test -c -o sim ./test/sim
./sim -test.run TestSearch -search 1000 -seed 50000000
```

Of any 100 consecutive seeds, 55 are ordinary schedules with three replicas, 25 have five replicas, 10 change the edition, and 10 have a flood.
In every schedule, two clients in three use datagrams and the rest use streams. The schedules run in a child process, so a panic or a hang costs only its own seed.
With the fastest clock put in place of the median, and a panic planted in one seed, a search of 30 seeds reported 9 failures and ran to its end.

**Where the time goes.** An ordinary schedule makes about 32,000 calls, and 28,000 of them are polls: 13,500 for the time, 10,000 pings and 4,500 for ticket keys.
Polling less often would change how soon the servers notice things, so the rates stayed as they were, and the calls were made cheaper. The machine was busy, and
the same binary's time varied by half from one run to the next. So the binaries of each comparison shared one core at the same time. Each comparison was run once, on 10 or 15 seeds.

| change | CPU-seconds per ordinary schedule | kept |
|---|---|---|
| The simulated transport builds no tables, headers or cancellable timers for each call (b8de143). | 1.56 to 1.43 | yes |
| Sleepers no longer poll the cluster clock (2230ef0), names are formatted without `fmt` (0da96fc), and ticket keys are not JSON (c922022). | 1.43 to 1.25 | yes |
| `GOGC` of 100, 200 or 800, in place of 400. | 1.26 to 1.29 for all four | no |
| Profile-guided optimisation. | 1.28 to 1.33 | no |
| A change to the simulated ledger wakes only the goroutines that it concerns. | 1.13 to 1.16 | no |

The profile is now flat. The largest single items are real work: position 3's jitter (5%) and the validation of round keys (5%). A schedule with five replicas costs
about twice as much as an ordinary one. The mixture averaged 1.6 CPU-seconds on the busy machine, and a process holds about 0.9 GB.

**31,913 schedules,** after the gateway, the client's session, the failure detector and intake had been rewritten. They ran at 9bacbf0, af1f097 and a2823cb, and 120 of them had the
race detector. There was no violation: 186,345 of 191,478 rounds committed, and 3,461,463 replies were checked, 1,234,600 of them to uploads on streams.

**42,776 by 094fd36,** with no violation. The others were 6,140 up to d3821ec, and 4,723 at 094fd36.

**A seed that failed.** About 32,700 more schedules passed while the retry budget and the merges of mechanisms were being added. Then one of 11,277 at dd474d7 failed: `TestLargeFloodSchedules/70090427`.
All of position 1 restarted twice within a second, which lost a ticket key that had just been used. Gateways ignore such tickets, and a client makes a handshake after eight silences.
A delayed answer to an earlier ticket restarted that count, so a client still had no announcement two periods after the repair. No answer was wrong.

Since f617779, only an answer to the newest ticket restarts the count. Goroutines are not scheduled alike in each run, so we repeated the seed: it failed 18 times in 26 before the fix, and never in 78 after it.

**A crash.** One of the next 5,138 failed too: `TestEditionSchedules/71090159`. A round ended between two lookups in a worker's handler for appends, which then divided by zero. That seed failed 8 times in 28, and never in 84 after 6da5e89.

**About 100,500 in all,** of which those two failed. The last 8,631 ran after both fixes, at 6da5e89, c4f39c1 and c28ecb4. The total is spread over many commits, so it is much weaker evidence than as many schedules of the final code.
