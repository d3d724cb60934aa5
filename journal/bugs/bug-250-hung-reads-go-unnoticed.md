# Bug 250: a worker whose reads hung was ready, and gathered threads

**Found by** an independent test with disk faults.

**How it showed.** Every read of one worker's disk hung, while writes worked. `status` promised any machine, and the loss of another worker left a third of the old replies without an answer.
Each lookup of a recent reply also left a thread behind, and Go ends a process that has 10,000.

**Cause.** The repair loop waited for its read for ever, so its last verdict stood. Lookups had a limit only in cold rounds.

**Fix.** Both now read through `copyReads`, which gives up after a period or 10 s, and starts no more reads of a file or a disk that hangs. The worker is then not ready. A spare copy counts only once it has been read back.

**Test.** `sim.TestAWorkerWhoseReadsHangIsNotReadyAndRefusesLookups`.

**Cost.** None.

**The tester of this fix found** a regression. Once the scrub had met eight files whose reads hung, the worker refused lookups in its sound tables too, and stored a spare copy of each.
Checks, lookups and copies now count their hung reads apart, lookups may have 1,000, and a check that was refused leads to no spare.
