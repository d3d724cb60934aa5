# The servers' processor time, once more

**The problem.** With 2,000,000 clients on one machine, the worst round and the servers' processor time were to fall to 0.8 of 6c501405's. Earlier profiles had suggested small calls and wake-ups as the largest costs that were left.

**Both goals were missed.** On a machine without IFMA, the worst round takes 0.90 as long, and the processor time is unchanged. The largest gain on this page needs IFMA, and was not measured at full size.

## The comparison

```
deaddrop-lab bench --clients 2000000 --noise 300000 --period 30s --rounds 2 --tls-share 0.1 --json
```

These ran in the order of the rows, on 32 Zen 3 hyperthreads that ran nothing else. Every upload got in, and no run had a violation. The host withheld at most 14 CPU-seconds from each of the first five; we have no such figure for the last.

| version | latency, s | commit, s | servers' CPU-seconds a round | of which gateways | table servers, besides |
|---|---|---|--:|--:|--:|
| 6c501405 | 6.84, **7.30** | 5.83, 6.36 | 279 | 75 | 34 |
| 8df19bba | **6.40**, 6.21 | 5.40, 5.24 | 280 | 81 | 21 |
| 6c501405 | 6.70, **6.99** | 5.83, 6.07 | 270 | 74 | 33 |
| 8df19bba | 5.94, **6.41** | 4.93, 5.35 | 268 | 80 | 20 |
| 6c501405 | 6.33, **7.14** | 5.45, 6.20 | 265 | 73 | 32 |
| 8df19bba | **6.11**, 6.07 | 5.12, 5.13 | 267 | 79 | 19 |
| ratio of the medians | 0.90 | | 0.99 | 1.08 | 0.60 |

The rounds commit sooner, but probably not through the changes on this page, which do not shorten the mixing without IFMA. The gateways' pace, the clients' timetable and the overload controller changed in the same span.
We did not find out which of them gained the 0.7 s, nor which costs the gateways 6 CPU-seconds more.

**The limit.** [A ladder takes 22.9 µs](without-ifma.md) when all of such a machine's cores run it. A round's 6.9 million therefore need 158 CPU-seconds, and the 4.9 million after the deadline 3.5 s.
For 0.8, everything else would have to fall from 112 CPU-seconds to 58, and the kernel's work on datagrams alone was [39](version-6-at-full-size.md#what-would-close-each-gap).

## Where a round's time goes

The profiles on this page are of four cores of a Zen 5 virtual machine whose other cores were busy. `perf` sampled one period 997 times a second, which itself adds to the figures. Each ran once.

This is `bench --clients 400000 --noise 60000 --period 30s --rounds 1 --tls-share 0.1 --tables 0` at 139a2d25, in CPU-seconds.

| | took | its limit |
|---|--:|---|
| gateways: the kernel's work on datagrams | 8.6 | 3.7, at a skeleton's 2.55 µs to send and 1.26 to receive. Over a third of sending is delivery on loopback |
| gateways: other system calls, mostly for TLS clients | 3.2 | |
| gateways: looking up chains and IDs in maps | 1.0 | Each is a miss in the cache |
| gateways: all else | 5.9 | |
| the X25519 ladder | 7.6 | 3.4, at two multiplications a cycle |
| the probe of a worker's cores | 1.0 | It has since been made cheap where there is no spare |
| HMAC and SHA-256 | 1.7 | |
| workers: all else | 9.4 | No function took over 0.8 |
| replicas | 4.1 | The same at any load |
| all | 42.5 | |

**So our guess was wrong.** Calls and wake-ups are a fixed cost. They dominate a scale model, but with 2,000,000 clients on a few dozen nodes they are a few percent. The round is packets in the kernel, and the ladder.
[Fewer packets](packets.md#which-packets-could-go) would weaken a promise. Only the ladder had room.

Between the deadline and the commit, the TLS clients' checks of their links took 1.7 s in the gateways and about 2 in the generator, of the 18 that four cores have.
On separate machines they take nothing from the mixing, and nothing else finds a paused gateway in time, so they stay.

## The IFMA ladder

A step of eight ladders has 477 multiplications, and Zen 5 begins two in a cycle, so it needs 239 cycles. It took about 380. The generator emitted one product or carry after another, and a carry is one chain of a dozen dependent instructions.
On a Xeon, interleaving two ladders had gained only 2%, so we had called the ladder finished. But Zen 5 takes two cycles for an addition or shift of vectors, and has more units to fill.

The generator now turns the loop into a graph of values, orders it by list scheduling, and allocates registers itself (`internal/crypto/asmgen/x25519/reorder.go`). The arithmetic is unchanged.
The times are the fastest and the third fastest of eleven alternating runs, in µs a result. The machine's speed drifted, so each row has the old code's times from the same series.

| order | modelled cycles | instructions | µs | old code, µs |
|---|--:|--:|---|---|
| as emitted, moving up by at most 40 places | 331 | 1,004 | 3.79, 3.98 | 4.15, 4.44 |
| by at most 120 | 302 | 1,065 | 3.58, 3.76 | 4.15, 4.44 |
| longest chain first | 266 | 1,155 | 3.30, 3.85 | 4.37, 4.52 |
| **both orders, weighted** | 273 | 1,068 | **3.37, 3.42** | 4.37, 4.52 |
| the same, while the host was busier | | | 4.18, 4.23 | 5.44, 5.66 |

That is about 23% of the ladder, and by calculation 4 to 5% of a round's processor time. The limit is 2.45 µs. Two interleaved ladders might come nearer, but not on a core whose other hyperthread multiplies too. We have not timed it on an Intel processor.

**Processors without IFMA gain nothing.** There the ladder is about 60% of the servers' time, and [issues about as many instructions as the core can](without-ifma.md).
We counted three other forms on paper: Karatsuba's method, low halves from integer multiplications, and carries inside the product. None needs clearly fewer instructions.

## The fixed cost

This is a round with 1,000 clients, 15 machines and five replicas a position, and so 105 nodes. Two such networks ran side by side, with and without the first change below.

| | CPU-seconds | |
|---|--:|---|
| Go's scheduler | 7.2 | Each wake-up starts a second thread, which looks for work and sleeps again |
| its monitor thread | 2.9 | Each system call of an idle process restarts it, and it then wakes every 20 µs |
| checking the configuration each second | 2.5 | |
| growing stacks | 1.1, and now 0.4 | |
| calls, Raft and all else | 17.5 | |

- **Stacks.** Each call has a new goroutine at both ends, whose stack was doubled twice deep inside TLS. It now grows once, at the start. In that pair the servers took 33.0 s in place of 34.5, and their samples 30.6 in place of 31.0. The handler's stack was then twice as large as it now is.
- **The configuration.** Each node verified its own certificate's two signatures every second, and hashed every peer's keys to look them up in an empty list. By the profile those were 1.3 s. We did not run it again.

**Not built.** Socket calls that bypass the scheduler would leave the monitor thread asleep. But only that thread polls the network while all cores mix, so pings could wait for half a second, and the worker would be suspected.

## What grew since 6c501405

One pair of profiles had `bench --clients 300000 --noise 40000 --period 30s --rounds 2 --tls-share 0.1 --tables 0` on four cores of a busy Xeon with IFMA, at 6c501405 and 88f3edb1.
Each gateway had 100,000 clients, about as many as in the comparison. The servers took 24.1 and 25.3 CPU-seconds a round, and the gateways 7.0 and 7.9.

| | CPU-seconds more | why it stays |
|---|--:|---|
| workers: the probe's X25519 | 1.68 | The workers share the cores, so all seem slow in their trials and take the whole sample. A smaller one hides a quota |
| gateways: reading and answering TLS claims | 0.38 | The old version made no checks of links at this size. They [find a silent gateway](silent-gateways.md) |
| gateways: sorting outcomes by their places, and the cache misses that follow | 0.25 | Second copies [relieve a slow gateway](lost-zone.md) by that order |
| gateways: reading the interfaces' count of drops | 0.14 | A count that is read less often [misses short bursts](one-pace.md) |

The workers' peeling took 1.0 less. **So the probe is the largest new cost, and we cut none of these.** All four together are a tenth of the time, and the goal needs a quarter. The comparison with 2,000,000 clients was not run again, so these shares may differ there.
