# The reference cluster

## The questions

These were written before any machine was borrowed. One machine cannot answer them, because its links cost almost nothing and its clients share the servers' cores.

On six machines a position:

1. [A lost zone cost a round 19 to 38 s](six-machines.md#why-failures-cost-so-much). How many of its handshakes are wasted or needless, and which timeouts and limits prevent that?
2. Do 16 cores a position carry 2,000,000 clients if they are eight machines, and so have twice the network of four?

On thirty machines a position, which no smaller cluster can stand in for, since each step waits for the slowest machine:

3. How long do rounds of 10,000,000 clients take, when calm and when one machine of each position fails?
4. What does a lost zone cost with 5,000,000, and how long do rounds of 2,000,000 take?
