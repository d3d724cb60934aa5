# The work between a round's transfers

## The problem

With 2,000,000 clients on 32 cores, a round committed 2.6 s after its deadline. By a profile, 1.3 s of that was opening onions at positions 2 and 3, with every core busy. Most of the rest was steps that follow one another with most cores idle.
On separate machines with 333,000 onions each, position 3 took 1.75 s from its input to its replies, and the last table was synced 0.23 s after the last had arrived.

## What each change gains

`BenchmarkSteps` times the steps for 333,000 onions, 30 buckets and four cores. These are medians, in ms, on a shared AMD EPYC machine whose speed varied by a fifth between runs. A list gives several runs.

| change | step | before | after |
|---|---|---|---|
| a radix sort (515d3fd2) | scatter, position 2 | 36, 50 | 22, 30 |
| | gather, position 2 | 35, 49 | 20, 28 |
| | scatter and gather, position 3 | 73 and 67 | 72 and 68, in one run |
| matching straight into the back cells (351fd13e), with that sort | gather, position 3 | 53, 61 | 56, 45 |
| reading 64 slots ahead in the match | the same | 56, 45 | 26, 30 |
| sealing on all cores, after the jitter | replies, position 3 | 59, 61 | 40, 56 |
| reading 64 answers ahead | the same | 40, 56 | 29, 31 |

These move work into a transfer, or remove it. The figures are what the work took, by the benchmark or the profile.

| change | ms |
|---|---|
| hash the replies while they arrive, at positions 1 and 2 | up to 20 each |
| check an input's order while it arrives, at positions 2 and 3. That gains only if the link is slower than the peeling | up to 25 each |
| skip the search for duplicates in an input that has passed that check (0a01d6d5) | about 20 each |
| send 4 bytes of each tag in the cells of positions 1 and 2 (1c106124) | 35 at position 2, calculated for 1 Gbit/s |
| log lists of shards in binary (902cf8cb). An input record for 330 shards takes 18 kB in place of 90 | 190 with 330 machines, calculated |

### The sort

We had planned to [sort on all cores](bytes-after-the-deadline.md#the-options-by-gain-for-effort-calculated), at an assumed 0.65 µs an onion. The profile gave under 0.1 µs, over half of it in the hash table that grouped equal tags.
That table kept a sender's repeated tag from showing where Alice's lies. A radix sort on 32 bits does the same work for any keys, so it needs no table, and it suits position 3's one core too.
Tags that agree in those bits go to a three-way quicksort with a random pivot. `TestLeakOfRepeatedTags` gave 2,967 µs with her tag far away and 2,975 with it next door, against 2,491 and 2,509 before.

The same 32 bits are all that a cell must carry. The plan was to leave the tags out, at the price of an HMAC for each slot. This saves three quarters as many bytes, and hashes about two dozen slots in a bucket.

### The reply table

A reply replica writes the table while it arrives. But the shard's own worker has it all at once, and half of a write's time was the kernel getting new pages for its cache.
`dd` wrote and synced 96 MiB in 274 and 269 ms through the cache, and in 56 and 69 ms with direct I/O. So tables use direct I/O where the file system has it.

The price is that a lookup misses the cache once the table has left the worker's memory, 12 s after the deadline. A lookup of many IDs therefore first reads the file from end to end. We did not time that on a slow disk.
A crash in the middle leaves a temporary file, which is removed with its round's tables.

## Whole rounds

All 18 servers and the load shared four cores, so these show only saved work, and little of the overlap. They ran alternately, three times each. Every upload got in, with no violation.

```
deaddrop-lab bench --clients 500000 --noise 15000 --period 10s --rounds 2 --direct
```

| | worse commit of each run, s | servers' CPU, s a round | peak memory, GB | from position 3's replies to position 1's, ms | from there to the last sync, ms |
|---|---|---|---|---|---|
| before | 2.17, 2.59, 2.62 | 13.4, 15.3, 15.6 | 2.68, 2.75, 2.72 | 245 | 173 |
| 515d3fd2 and 351fd13e | 2.28, 2.48, 2.57 | 13.6, 15.5, 16.2 | 2.69, 2.75, 2.70 | 218 | 69 |
| and the rest, with [the early scatter](early-scatter.md) | 1.90, 2.36, 2.40 | 13.1, 15.5, 15.9 | 2.69, 2.69, 2.67 | 176 | 66 |

**No gain in processor time or memory showed.** A profile then found one loss. A fifth field had made `Shape` too large for the compiler to keep in registers, and each copy of it waited behind the stores that fill a cell.
With four fields again, a scatter on one core took 62, 64, 80 and 76 ms, in place of 104, 71, 79 and 119.

## What is left

Opening onions and making noise are three fifths of the workers' processor time at 2,000,000 clients, and the transport a tenth. No other part exceeds 4%.

The pools' peaks are about 1,190, 800 and 510 bytes an onion at the three positions. Freeing each output when its replies have come would save a calculated 0.9 GB of 7.2.
We [again](round-memory.md#only-reasoned-about) kept the outputs, because a backup worker in the next position may need them, and separate machines are not short of memory.

| only reasoned about | would gain | why not |
|---|---|---|
| Send back cells while their replies arrive. | little, since both use one link | The next position can pause the replies. How far each back cell has got would then show which shard an output onion came from. |
| Shorten the match's jitter when there are many buckets, and halve the last jitter. | 70 ms | It would use more of the allowance for timing, which is only an estimate. |
| Send the table while it is sealed. | 20 to 60 ms | It must then be sealed in the order of its rows, which adds three cache misses for each onion. |

## Position 3's timing, measured again

`TestLeakOfOnePair` ran three times on a crowded machine, and docs/privacy.md has the last run. A pair's average effect on the scatter fell from 126 to 80 ns. In the match it rose from 110 to 179,
and in the replies from 29 to 39. Before two equal tags skipped the quicksort, one run gave 89, 161 and 54 ns, and another 81, 209 and 51.

Above 10,000 mailboxes, six of the 54 intervals for a single pair excluded zero, where chance gives three. The largest was 2.2 ± 1.7 ms, for the scatter at 262,144. None recurred in another run.
