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

**Cost.** A schedule is six rounds of 30 s, about 25 nodes and ten clients, and takes 0.9 CPU-seconds in a process with one core. With
32 cores in one process it takes twice that, most of it the garbage collector scanning stacks; so run many processes for a long search.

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
later and never came back. That was mended in the simulation, and no check was changed.

**10,000 schedules.** At ec8f6ec, seeds from 5,000,000: no violation; 58,536 of 60,000 rounds committed, and 510,184 replies were checked.
bugs.md has the first run of those seeds, which failed 13 times. One more defence was taken out then, and **survived** 200 schedules:
fetching a secret from another replica's memory. It is needed too rarely, so `TestASecretIsRecoveredFromAPeersMemory` now stages it,
and fails without it.
