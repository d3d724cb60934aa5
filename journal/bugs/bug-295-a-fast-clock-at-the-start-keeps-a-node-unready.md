# Bug 295: a node that started with a fast clock stayed unready after that was corrected

**Found by** an independent test with wrong clocks.

**How it showed.** A machine booted with its clock two hours fast, and that was corrected 3 s later. Its worker and its gateway took part in rounds, but went on waiting for "a round that opened after its start".

**Cause.** Both kept the wall clock's reading at their start.

**Fix.** They subtract their running time, by the monotonic clock, from the position's time.

**Tests.** `health.TestAFastClockAtTheStartDoesNotPostponeTheFirstRound` and `sim.TestAWorkerWhoseClockWasFastAtItsStartBecomesReady`.

**Cost.** None.
