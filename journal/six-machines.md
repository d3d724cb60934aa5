# A fifth of the reference cluster

## The questions

These were written before any machine was borrowed. One machine cannot answer them, because its links cost almost nothing and its clients share the servers' cores.

1. Six machines of 4 cores in each position, with 2,000,000 clients, have the load on each machine that 30 have with 10,000,000. How long does a round take there, and which steps take the time? [The calculation](bytes-after-the-deadline.md) expects 8.0 to 9.3 s, against a target of 8.
2. Which paces are best at that load?
3. What does each change gain there, and what does a failed machine or zone cost?
4. Does a network work with packets of 1,500 bytes?
