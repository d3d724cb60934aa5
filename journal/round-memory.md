# A round's memory is kept, reused and erased

The code was added in 83aa14ce.

## The problem

At 2,000,000 clients an onion held 2,300, 1,000 and 750 bytes at the three positions. Each round took its buffers fresh from Go's heap, which gave the pages back between rounds. In a profile of 300,000 clients,
page faults and collection took 6.3 of the workers' 44 µs a client. Cells and outputs were also left to the collector, and never erased.
[Reuse had been rejected](critical-path.md#the-heap), because a neighbour that reads slowly would be sent a later round's bytes.

## What pages cost

This is the processor time, in ns a byte, for 512 MiB on a virtual machine whose host takes back free pages after two seconds.

| | small pages | huge pages |
|---|---|---|
| first write, just after others were freed | 0.41 to 0.43 | 0.03 to 0.04 |
| first write, 12 s after that | 0.40 to 0.57 | 2.2 to 2.6 |
| unmapping | 0.10 to 0.16 | 0.005 |
| erasing pages that were kept | 0.02 | 0.01 |

We had planned to map huge pages for each round and unmap them at its end. The second row ruled that out, and explains why huge pages had [gained nothing before](critical-path.md#what-was-tried).
Go's heap cannot be told to keep its pages. So a worker has a pool of its own.

## The design

Package `arena` is a first-fit allocator over huge pages, which erases each buffer as it is freed. A buffer belongs to an arena, and the arena counts its holders. `worker/memory.go` lists the arenas.

- **A slow reader holds the arena, so it cannot be sent later bytes.** Its answer is cut at the cutoff. [The transport](framed-calls.md) promises not to touch a buffer after its call has ended.
- **Only the first answer to a hedged request gets the pool's memory.** A failed answer cannot be freed while it is being peeled, so a corrupt neighbour could otherwise fill the pool.
- **A hung disk no longer delays the erasure of a round's keys,** which used to wait for every step.
- **Only the head keeps an intake log in memory, and only until it is peeled.** A backup worker reads its own file, and asks the other worker too after 300 ms. This gives up some slack: if the head dies and the tail cannot
  read what it has just synced, the round now aborts.
- Tables leave memory at the next round's Prepare, and not at the cutoff, when the next logs are nearly full.

The simulator's workers use the same allocator on Go's heap, so a buffer that is used too late shows there as a wrong reply or as a data race.

## What each step gains

These ran alternately, three times each, on six cores of a busy machine with AMD EPYC cores and IFMA. The six cores also ran the load. Every round committed, with every upload in and no violation.

```
deaddrop-lab bench --clients 500000 --noise 75000 --period 10s --rounds 3 --direct
```

| | worst round, s | servers' CPU, s a round | of which workers | peak memory, GB |
|---|---|---|---|---|
| before (the parent of 4b119151) | 3.27, 2.91, 2.93 | 24.1, 23.2, 22.2 | 21.4, 20.5, 19.8 | 3.78, 3.80, 3.78 |
| [frames](framed-calls.md) (4b119151) | 2.61, 2.57, 2.68 | 20.6, 19.9, 19.8 | 18.6, 18.0, 17.9 | 3.79, 3.73, 3.67 |
| and all of this page (8b94651e) | 2.32, 2.24, 2.07 | 17.5, 17.1, 16.1 | 15.4, 15.0, 14.3 | 2.47, 2.46, 2.47 |

About 0.7 GB of each peak is what the 18 processes take when they are idle. The parts of the last row were not timed alternately. These figures are from single profiles, of 300,000 or 600,000 clients, and from traces of the pool.

| part | before | after |
|---|---|---|
| the pool: workers' page faults and collection, µs a client | 6.3 | 1.2 |
| discarding a page in a gap for each new page: the pool's size, over the most in use | 1.24 to 1.33 | 1.02 to 1.06 |
| one digest of an input for the record and for Scatter, µs a client | 0.67 | 0.41 |
| reading a cell's onions ahead: filling cells, µs a client | 0.68 | 0.50 |
| one table for duplicates, read ahead, in place of a map in the log, with the pool, µs a client | 1.47 | 0.29 |

Replies are also sealed straight into position 1's table, and IDs are computed before the deadline. By the traces, each removes one of that position's two peaks, which were both a sixth above the rest.

## What went wrong

- **The first pool saved only a sixth of the memory.** Its gaps added a third, and we had counted the ballast and the filler as free. The filler was read into Go's heap, 16 MiB at a time.
  The pool now swaps pages, which is cheap by the first row of the table of costs. The filler uses the pool, and the ballast is gone.
- **300, 250 and 200 bytes an onion are out of reach.** Those figures allow one copy. But a worker must keep each piece that a backup elsewhere may still ask for. At position 2 that is the cells (195 bytes), the output (170),
  the back cells (125) and the replies (120). With what it is fetching, the trace's peak was 770 bytes an onion there, and 470 at position 3.

## Only reasoned about

| idea | saves, bytes an onion | why not |
|---|---|---|
| free the output once its replies have come, and let a backup gather it again | 170 to 230 | After late failures in two positions, the second backup would have to wait for the first one's cells. That adds seconds on a cluster, where memory is not short. |
| the same, but the same worker gathers again | the same | It also lets the next position time that bucket once more. |
| free the cells once their back cells have come | 195 | A late failure could then make a whole position peel again. |
| run one shard's steps at a time | about 100 | Their sorts use one core each, so the round would wait longer. |
| leave the tags out of cells | 17 | It costs one more keyed hash, and a new format. |

## Where the time is now

With version 6 and real gateways, 400,000 clients cost positions 2 and 3 about 8.2 µs each, in one profile. X25519, HKDF and the AEAD are 5.4 to 5.8 of those, and TLS with the kernel's TCP is 0.7 to 0.9.
Position 1 takes 12.9 µs, of which 5.3 are that cryptography and 1.8 its disk. Nothing else that grows with the clients exceeds 0.9 µs in any position.

`node.TestTouchedMemoryCountsAsHeap` was deleted with the code that warmed the heap. Package `arena` has the tests of its successor.
