# Whose time it is

Written afterwards, from the history and the other pages, which have the runs.

**The problem.** Deadlines follow from a genesis and a period, and any replica may open, seal or abort a round, since the first write
wins. If each went by its own clock, one fast clock would end every round.

| option | |
|---|---|
| each machine's own clock | The fastest decides. With the fastest replica's time in place of the median, 39 of 200 simulated schedules failed ([simulation.md](simulation.md)) |
| **the median of the position's three replicas, for every server** (`internal/clerk`) | Chosen. One clock may be wrong by any amount, and workers and gateways need no good one |

On separate machines, a replica set 40 s behind and one set 40 s ahead cost nothing: those rounds had 99.9% of their replies in 4.1 to
5.9 s. No clock of position 1 was drawn in that run ([real-machines.md](real-machines.md)).

**What we got wrong.**

- *That the monotonic clock keeps running.* Nodes count it between readings of the replicas. One baseline run accepted 124 late uploads
  ([baseline.md](baseline.md)). Its logs were lost; we infer that the host froze the whole machine, so that all nodes ran behind for up
  to a second. A gateway now counts a jump of its wall clock against the deadline, until it has read two replicas again (96e4f85).
- *That a node knows the time when it starts.* A worker that began with a slow replica's time skipped a round whose replies it should
  have fetched. It took 10,000 simulated schedules to show that, three times ([bugs.md](bugs.md)).

**Left.** A freeze that no clock on the machine shows is caught only by the seal. Two wrong clocks in one position move its deadlines.

**A suspension of everything at once.** A machine that ran a whole test network was suspended for 31 s, and `bench.TestChangeGateway` reported a broken promise. We reproduced that by stepping the wall clock of every process, and the kernel's timestamps with it.
The only violation was *nothing checked*: the step had skipped all five measured rounds, so the checker had no reply to check. In 15 runs that went on for longer, with steps of 0.7 to 31 s or with every process stopped for 31 s,
at the start and at several moments of a round, there was no violation, every accepted onion had its outcome, and rounds resumed by themselves.
