# The reference cluster with spares, a probe and one pace

## The questions

These were written before any machine was borrowed. [The scale model](scale-model.md) now carries 10,000,000 clients in about 8 s, and a lost zone in 13 s. But its machines are all alike,
its links cost no processor time, and it has nine machines a position. [The last real runs](thirty-machines.md) collapsed because none of that was true.

On six machines a position:

1. Does a gateway find its pace by itself where the network is a tunnel that uses its own cores? Does a lost zone at 1,000,000 clients then cost at most 15 s?
2. Does the probe call healthy machines slow when their hosts are merely busy?
3. The first run showed that it does not: outcomes took 4 s while the cores were idle. Which of six paces, one on each machine, is fastest there?

On thirty, which no smaller cluster can stand in for, since each step waits for the slowest machine:

4. How long do ten rounds of 10,000,000 clients take, with no machine replaced by hand? In each phase, what do the machines do, and why is the last one last?
5. What do a lost zone at 5,000,000 and the target's crowd cost?
