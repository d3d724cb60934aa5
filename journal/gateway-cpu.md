# Where a gateway's CPU time goes

**The problem.** Gateways used half of the servers' CPU time, and the goal was to halve that. The [event loop](cheap-tls.md) for TLS had 1,200 lines, and let one address stall every TLS client.
We expected most of the gain to come from allocating nothing, since allocation and collection had been 24 of 86 CPU-seconds. That guess was wrong.

**Method.** `deaddrop-lab bench` with three gateways, a 20 s period and three rounds, on three virtual machines of 8 cores. Each figure is one run, and the machines differ by up to a tenth.
The figures are the gateways' CPU-seconds in a round. With 100 clients they use 1.5.

| design | commit | 250,000 mixed | 250,000 by datagram | 25,000 on TLS | µs per TLS client |
|---|---|---|---|---|---|
| event loop, outcomes sent twice | a4e442c | 13.7 | | 3.3 | 72 |
| goroutines, hedged Claims, pooled buffers | e722dd3 | 18.3; 16.7 under a profiler | | | |
| and socket calls that keep the processor | ae737b1 | 13.4 | 11.6 | 4.7 | 130 |
| **and readers that wake together** | 831d5bb | **11.8** | 11.4 | 4.0 | 100 |

The new TLS figures include one more request and answer in each round, the Claim that checks that the gateway is alive.

**The rewrite was slower at first.** A third of its time went to Go's scheduler and its monitor thread. A batch of 64 datagrams takes about 300 µs to send, so the runtime took the processor away
during each call and woke another thread. The sockets now try each call without blocking and without telling the scheduler.

**Goroutines or the event loop.** A plain goroutine for each connection cost 130 µs against 72, which is a clear win for the loop. But nearly all of the loop's gain had come from one thing, waking once in 20 ms.
Package `tcp` keeps that in about 300 lines. Each connection still has its goroutine, so the scheduler keeps them fair. The price is memory: about 24 KB for each connection, where the loop took 11.

**What is left.** This is the profile of 831d5bb with datagram clients only, at about 40 µs each.

| | share |
|---|---|
| the kernel, sending three datagrams (on loopback the sender also pays for delivery) | 34% |
| the kernel, receiving two | 9% |
| Go's scheduler and monitor thread | 17% |
| cryptography | 9% |
| the table | 8% |
| the budget, which is cache misses | 4% |
| calls to the workers, memory management and the rest | 19% |

So halving the cost is out of reach while a client needs five packets, of which the hedge adds one. The kernel alone takes about half of the old total. The next step would be fewer packets or AF_XDP, and neither was tried.

**Allocation.** Our code allocates nothing for a datagram. The cipher library allocates a 32-byte copy of its key for each use, which is eight times for a client in a round. Avoiding that would mean assembling the cipher
from its parts ourselves, without its assembly. Tables, batches and the answers of workers are allocated whole, and hold no pointers.
