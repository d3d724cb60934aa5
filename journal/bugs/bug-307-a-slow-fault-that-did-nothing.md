# Bug 307: the bench counted a `slow` fault that did nothing

**Found by** an independent test of overload, at commit 0695a79b.

**How it showed.** Three gateways had the fault `slow`, with `factor = 400` and `repair = "never"`. The bench reported three faults as injected, but replies were as fast as in a calm round.

**Cause.** A goroutine stops and resumes the victims until its context ends. That context belonged to an `errgroup`, which cancels it once every job has returned, and a job with nothing to repair returned at once.
So the fault ended with the schedule's last job. No workload in the repository uses `repair = "never"`.

**Fix.** Such a job now lasts until the run ends. A `slow` fault is reported as not run until it has stopped a running process.

**Tests.** `fault.TestASlowFaultLastsAndCountsOnlyIfItStopsAProcess`, which failed both of its checks before.

**Cost.** None. The bench still does not measure how much slower the victim became. A factor above 100 asks for sleeps of under a millisecond, which may take longer.
