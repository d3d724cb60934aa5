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

## A second pass

**The problem.** At full size the gateways still used about half of the servers' CPU time. We profiled again, with the kernel's time included.

**Method.** `deaddrop-lab bench` on six cores of a virtual machine with EPYC processors. Other work kept its remaining cores busy, and repeats of one run differ by up to a fifth. There were two workloads, each with a tenth of its clients on TLS and noise of 3,000.

- **Busy:** 120,000 clients, 3 gateways, 12 shards, a 12 s period and three rounds. Each gateway gets about as many requests a second as at full size.
- **Sparse:** 30,000 clients, 15 gateways, 15 shards, a 15 s period and two rounds. It has the full size's numbers of gateways and shards, and shows the costs that do not depend on clients.

| what cost time | the change |
|---|---|
| Each response over TLS started a goroutine, and its system calls woke Go's monitor thread. | The sender writes at once if a poll shows room. Calls that cannot wait do not tell the scheduler. |
| The three gateways' threads slept and woke 78,000 times in two rounds. | Readers pause for 50 ms outside a round's last tenth, and poll while clients are active. Pollers share a tick. |
| Each request waited for two cache misses in the budget. | A batch reads its buckets together. |
| Each round allocated a new table. | The table is erased and used again. |
| Each batch of uploads cost two syncs and a call between workers. | A log syncs ten times a second until the round's last tenth. |
| In every server, the monitor thread wakes every 20 µs while the process is busy. | The systemd unit and the lab set a timer slack of 1 ms. |

**The result** in the busy workload, old (c713962) and new alternately. Every reply was checked, and there was no violation. The goal of half was missed again.

| | old | new |
|---|---|---|
| gateways, CPU-seconds a round | 6.0, 5.9, 6.1 | **4.7, 4.4, 4.7** |
| other servers, CPU-seconds a round | 9.9, 9.7, 10.1 | **8.2, 7.7, 8.2** |
| 99.9% of replies, s after the deadline | 1.48, 1.43, 1.49 | 1.53, 1.30, 1.44 |
| the same, s after the commit | 0.27, 0.30, 0.28 | 0.28, 0.24, 0.32 |
| gateways' peak memory, MB | 557, 573, 586 | 626, 602, 619 |

Memory rose, probably because a table is now kept between rounds. Fixed costs weigh more here than at full size, so expect a smaller gain there, above all for the other servers.

**Single changes,** in CPU-seconds a round in the sparse workload. Each pair of neighbouring rows ran alternately. The last row's slack also applied to the load generator.

| | gateways | other servers |
|---|---|---|
| a sync for each batch | 4.6, 5.1, 5.3 | 9.7, 10.8, 10.7 |
| shared syncs | 4.7, 5.2, 5.0; later 4.6, 5.3, 5.0 | 9.2, 10.7, 9.8; later 9.2, 10.6, 9.8 |
| and polling | 4.6, 4.6, 4.4 | 9.3, 9.7, 8.8 |
| and timer slack | 4.2, 4.0, 3.9 | 8.6, 8.4, 7.7 |

Shared syncs gained less than we expected, and polling gained little more than the noise. At a 15 s period the gateways' batches already begin on the same 50 ms ticks.
In one pair of profiled runs at 30 s, shared syncs cut the time in `fsync` by 64%, and that of position 1's workers by 25%.

**What is left,** from a profile of the busy workload after the first four changes, but without polling. The gateways' threads then slept 41,000 times in two rounds.

| | share |
|---|---|
| the kernel, sending three datagrams for each client; half of that is delivery on loopback | 27% |
| the kernel, receiving two | 5% |
| TLS connections, with their kernel time | about 18% |
| tickets, sealed requests and responses, random bytes and onion IDs | 12% |
| Go's scheduler and monitor thread | 10% |
| allocation and collection | 8% |
| the table, the budget, calls to the workers and the rest | about 20% |

**Not built.** These gains are estimates from that profile.

- Sealing sixteen datagrams at once would save about 4%. `aead16` would need extended nonces, associated data and mixed lengths, and Poly1305 would stay scalar.
- Idle TLS connections without goroutines would save 4 to 7%, and would bring back most of the event loop.
- Sealing outcomes before the commit would save no CPU time, and the pace sets the time that they take.
- Hedged Claims are two of a datagram client's five packets, and the Claim that checks the gateway is two of a TLS client's five records. Nothing else is as large, but they are what hides a dead gateway.

**The time after the commit** is set by packets. A gateway with 133,000 clients whose machine can send 110,000 packets a second needs 1.2 s for the first copies alone.
The paces used to add up, so 130,000 datagrams and 14,000 writes were 144,000 packets a second. Outcomes over TLS now count against `pace_datagrams`. We have not measured that on separate machines.

## An independent attack on the second pass

**An inline TLS write could wait.** `crypto/tls` answers a KeyUpdate during a read, and holds its write lock until the socket takes that answer. A client could fill its socket, send a KeyUpdate, and then empty the socket.
The kernel then reported room, and the goroutine that sends many clients' outcomes waited up to 100 ms for the lock, once for each such connection. A test reproduces this below TLS; we did not build the whole attack.
Since 2060122, a connection that has once been full always uses the queue, and an inline write that the kernel refuses closes the connection.

The reviewer found no defect in the rest, by reading:

- A table is cleared, and passed to a later round, only after every sender has finished with it. Receipts copy their routes under the round's lock.
- A shared intake sync only starts later. A batch is still accepted only after both machines have synced it.
- The timer slack adds a delay that depends on no secret to position 3's jitter, and so takes nothing from it.
