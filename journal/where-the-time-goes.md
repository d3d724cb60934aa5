# Where the time goes, phase by phase

**The problem.** A round's [steps](scale-model.md#where-a-calm-round-goes) said when it was slow, and not why. Averages over a second misled us twice in one hour: we blamed the cores for [slow outcomes](one-pace.md#on-a-real-tunnel), and loss for [slow transfers](stripes.md).

**The choice.** The test bed samples the kernel's counters on every machine, and joins them with the steps. [docs/bench.md](../docs/bench.md#where-a-rounds-time-goes) explains the columns.
The servers time nothing new, since at position 3 that could show who talks. Samples are 0.1 s apart, because the steps are rounded to that. A host's file takes about 6 KB a round.

With under ten machines, the 90% mark is the last machine's, so the long tail lies between *half* and *last*.

## Thirty machines, since the changes for slow hosts

This is the slowest of [run 56](reference-cluster.md#the-third-answers)'s ten rounds, with all 10,000,000 clients in. The typical reply came at 11.97 s, the slowest 1% after 13.38 s, and 99.9% by 13.99 s.
Cores are given as the percentages that were busy, withheld by the host, and idle. [The model's table](slow-hosts.md#where-the-time-went-before) is on the page of those changes.

| phase | half, s | 90% | last | cores, until the 90% | disk busy, % | Mbit/s in, out | thousand packets/s in, out | the last machine's cores |
|---|--:|--:|--:|---|--:|--:|--:|---|
| p1 freezes, gathers | 0.2 | 0.2 | 0.5 | p1: 49, 4, 47 | 1 | 152, 161 | 3, 2 | 48, 34, 19 |
| p1 shuffles | 0.6 | 0.7 | 0.7 | p1: 20, 4, 75 | 0 | 26, 394 | 1, 2 | |
| p1 to p2 | 1.9 | 2.5 | 3.1 | p2: 65, 4, 30 | 0 | 600, 268 | 3, 2 | 93, 6, 1 |
| p2 peels | 1.9 | 2.6 | 3.2 | p2: 17, 3, 80 | 0 | 190, 185 | 1, 1 | 96, 4, 1 |
| p2 shuffles | 3.6 | 3.6 | 3.6 | p2: 14, 4, 82 | 0 | 108, 222 | 1, 1 | |
| p2 to p3 | 4.7 | 5.4 | 6.0 | p3: 62, 6, 31 | 0 | 453, 191 | 2, 2 | 83, 13, 4 |
| p3 peels | 4.9 | 5.5 | 6.2 | p3: 20, 6, 75 | 0 | 168, 94 | 1, 1 | 86, 12, 2 |
| p3 shuffles, matches | 6.5 | 6.6 | 6.6 | p3: 19, 5, 75 | 0 | 321, 336 | 2, 2 | |
| p3 shuffles back | 6.8 | 6.9 | 7.3 | p3: 27, 6, 67 | 0 | 124, 733 | 2, 3 | 75, 14, 11 |
| p3 to p2 | 7.2 | 7.7 | 8.0 | p2: 28, 5, 68 | 0 | 786, 468 | 3, 3 | |
| p2 shuffles back | 8.1 | 8.1 | 8.2 | p2: 14, 2, 84 | 0 | 113, 260 | 1, 1 | |
| p2 to p1 | 8.5 | 9.0 | 9.2 | p1: 27, 7, 65 | 0 | 716, 367 | 3, 3 | 26, 5, 69 |
| p1 shuffles back | 9.4 | 9.7 | 9.8 | p1: 45, 6, 49 | 7 | 582, 657 | 3, 3 | 47, 17, 36 |
| p1 copies, commits | 10.6 | 10.6 | 10.6 | p1: 20, 4, 76 | 1 | 46, 79 | 3, 14 | |
| to the clients | 12.0 | 12.8 | 16.1 | p1: 64, 7, 29 | 2 | 19, 181 | 17, 136 | |

**The limit is [4.3 s](#six-machines-a-position),** so the ten rounds took 2.4 to 3.3 times as long. Three things stand between them and 8 s:

1. **The slowest peel, twice.** The last machine ends 1.3 s after the median one, with its cores full while the others idle. Five or six workers of each position were slow in every probe, and a position has two spares.
2. **The outcomes take 3.3 to 3.6 s after the commit,** against a limit of 1.5. A machine sends 136,000 packets a second, and over a quarter of its cores are idle.
3. **The intake has little room.** A machine receives 50,000 packets a second and sends 31,000. The worst ones had 16 to 22% of their cores idle, so a host that withholds a third of them jams the link.

## Thirty machines a position

This was before those changes. One run had 10,000,000 clients, with stripes and [helpers](sharing-a-peel.md). **It collapsed in its first intake, and never got them all in.** This is its tenth round, which took 7,133,734 onions and needed no backup worker.
The typical reply came at 13.15 s, the slowest 1% after 14.39 s, and 99.9% by 14.60 s. Cores are given as the percentages that were busy, withheld by the host, and idle.

| phase | half, s | 90% | last | cores, until the 90% | disk busy, % | Mbit/s in, out | thousand packets/s in, out | the last machine's cores |
|---|--:|--:|--:|---|--:|--:|--:|---|
| p1 freezes, gathers | 0.3 | 0.9 | 1.4 | p1: 28, 16, 56 | 1 | 101, 104 | 5, 4 | 26, 55, 20 |
| p1 shuffles | 1.8 | 1.8 | 1.9 | p1: 26, 18, 56 | 0 | 51, 191 | 5, 5 | 24, 58, 18 |
| p1 to p2 | 2.8 | 3.3 | 4.0 | p2: 49, 13, 39 | 0 | 267, 4 | 1, 1 | 41, 51, 7 |
| p2 peels | 3.9 | 4.0 | 4.1 | p2: 19, 12, 69 | 0 | 295, 431 | 1, 2 | |
| p2 shuffles | 4.5 | 4.6 | 4.7 | p2: 19, 18, 62 | 0 | 308, 525 | 2, 2 | 22, 50, 27 |
| p2 to p3 | 5.4 | 6.0 | 6.0 | p3: 53, 10, 37 | 0 | 353, 190 | 2, 2 | |
| p3 peels | 5.8 | 6.1 | 6.3 | p3: 15, 12, 73 | 0 | 214, 113 | 2, 2 | 24, 43, 33 |
| p3 shuffles, matches | 6.5 | 6.6 | 6.7 | p3: 22, 12, 66 | 0 | 431, 484 | 2, 2 | |
| p3 shuffles back | 7.0 | 7.1 | 7.2 | p3: 21, 15, 64 | 0 | 97, 458 | 1, 2 | 14, 48, 38 |
| p3 to p2 | 7.3 | 7.8 | 8.2 | p2: 21, 15, 64 | 0 | 485, 340 | 2, 2 | 20, 63, 18 |
| p2 shuffles back | 8.4 | 8.4 | 8.5 | p2: 13, 12, 75 | 0 | 135, 282 | 1, 1 | |
| p2 to p1 | 8.6 | 9.1 | 10.2 | p1: 35, 12, 53 | 0 | 631, 398 | 7, 6 | 19, 68, 13 |
| p1 shuffles back | 10.5 | 10.8 | 11.1 | p1: 29, 10, 60 | 4 | 271, 252 | 5, 5 | |
| p1 copies, commits | 11.8 | 11.9 | 11.9 | p1: 26, 8, 66 | 2 | 64, 74 | 6, 14 | |
| to the clients | 13.2 | 13.9 | 22.7 | p1: 57, 15, 28 | 2 | 41, 166 | 14, 105 | |

**The limit for that many onions is 3.4 s,** counted as [below](#six-machines-a-position), so the round took 4.3 times as long. **The machines mostly waited for the slowest.**
Wherever one machine was last by itself, its host had withheld 43 to 68% of its cores, against 8 to 18% on average. Each phase begins only when the last machine has ended the one before.

### With 5,000,000 clients, and no IFMA

This is the slowest round of [run 51](reference-cluster.md#the-runs), which took 11.7 s. The limit, counted as below, is 2.5 s if peeling hides behind the transfers, and on these cores it does not.

| phase | half, s | 90% | last | cores: busy, withheld and idle, % | what bound it |
|---|--:|--:|--:|---|---|
| p1 freezes and shuffles | 0.9 | 0.9 | 0.9 | p1: 31, 2, 68 | one late machine |
| to p2, and its peel | 2.1 | 2.3 | 4.3 | p2: 81, 2, 17 | X25519, and then one sender's tunnel |
| p2 shuffles | 4.5 | 4.5 | 4.7 | p2: 15, 2, 83 | |
| to p3, and its peel | 6.1 | 6.4 | 6.6 | p3: 77, 5, 18 | X25519 |
| p3 matches, and shuffles back | 7.1 | 7.2 | 7.2 | p3: 27, 11, 63 | links and jitters |
| back to p1, and its shuffle | 8.4 | 8.6 | 8.7 | p1: 62, 3, 36 | links |
| p1 copies and commits | 8.9 | 8.9 | 8.9 | p1: 37, 2, 61 | |
| to the clients | 9.6 | 10.1 | 18.2 | p1: 61, 5, 34 | the tunnel's packets |

### Why the first intake failed

These are the means of position 1's machines in the first intake, in which all the clients uploaded. The figures in brackets are from six machines with the same load on each.

| seconds to the deadline | thousand packets/s that the clients' hosts sent for each machine | that it received | servers' processes, % of the cores | the rest, which is mostly the tunnel | idle | TCP segments resent a second |
|---|--:|--:|--:|--:|--:|--:|
| 14 to 12 | 36 | 36 (36) | 31 (29) | 35 (23) | 24 (35) | 174 (36) |
| 12 to 10 | 46 | 45 (43) | 33 (24) | 37 (23) | 17 (34) | 583 (20) |
| 10 to 8 | 52 | 49 (50) | 35 (24) | 38 (24) | 13 (32) | 688 (20) |
| 8 to 6 | 64 | 53 (58) | 37 (25) | 38 (25) | 7 (33) | 1,098 (40) |
| 6 to 4 | 90 | 58 (63) | 38 (25) | 39 (27) | 4 (32) | 2,376 (26) |
| 4 to 2 | 116 | 58 (51) | 40 (28) | 38 (24) | 3 (34) | 3,641 (52) |

Uploads arrive at an even rate, so the rise in brackets is the hedged claims. With 150 machines, the tunnel took half as much again for the same packets. It reached its limit as the claims joined the uploads.
What it then lost shows in no counter of drops. The intake logs confirmed late, and clients repeated their uploads.

The run made 418,000 calls a round, against 86,000 in an earlier one. We take that for a result and not the cause, since the servers' processes at first cost no more than on six machines.
[Later counts](calls-by-endpoint.md) show that most are pings, the probe and lookups.

Moving the hedged claims to after the uploads [did not help](hedges-after-the-uploads.md).

## Six machines a position

Each machine has 4 cores and the load of 10,000,000 clients on thirty, so there are 2,000,000. Positions are 80 ms apart, and `pace_mbit` is 1,700. This was before stripes, and each gateway machine tried another pace.
Four rounds took 8.16, 9.50, 9.15 and 8.38 s, with every client in. This is the last of them, in which the typical reply came at 6.98 s, and the slowest 1% after 8.12 s.

```
                      seconds                   % of  cores                           % of time Mbit/s      packets/s
                phase    half 90% last who   of user kernel irq stolen idle servers queued disk     in  out        in    out resent dropped
  p1 freezes, gathers     0.2 0.2  0.2       p1   38      8   2      1   51      42     25    1     93  179      3816   1843      8       0
          p1 shuffles     0.2 0.3  0.3  #1   p1   35      9   3      2   51      38     18    0      2 1087      1053   3031     24       0
             p1 to p2     1.0 1.5  1.5  #1   p1    6     12   3      4   76       7     14    0     11  404     11977  12685     40       0
                                             p2   36     10   2      5   47      37     19    0    462   68      1550   1009      0       0
             p2 peels     1.5 1.5  1.5
          p2 shuffles     1.7 1.8  1.8       p2   11     17   6      8   58      12     21    0   1170 1402      4208   4562     13       0
             p2 to p3     2.5 2.8  2.8  #5   p2    2      4   2      6   86       3      4    0      1  371       776   1237     14       0
                                             p3   41      9   2      5   43      43     22    0    404    4      1384    818      1       0
             p3 peels     2.9 3.0  3.0  #4   p3   10     21   6     11   52      10     24    0   1307 1360      4514   4584      3       0
 p3 shuffles, matches     3.2 3.2  3.2       p3   11     14   5     10   59      14     20    0    934 1027      3350   3611      3       0
     p3 shuffles back     3.4 3.5  3.5  #4   p3   11      9   4      8   68      13     12    0    293  631      1652   2120      2       0
             p3 to p2     3.8 4.1  4.1  #5   p3    2      4   2      5   86       2      4    0      1  331       862   1103     23       0
                                             p2    5     16   3     10   65       8     13    0    813  432      2648   2220      1       0
     p2 shuffles back     4.2 4.2  4.2       p2   23     11   2      7   57      23     15    1    239  629      1581   2482      0       0
             p2 to p1     4.5 5.0  5.0  #4   p2    2      5   2      5   86       3      4    0      2  339       817   1139     12       0
                                             p1    6     14   3      9   67       8     14    0    682  308      2291   1839     10       0
     p1 shuffles back     5.2 5.4  5.4  #1   p1   24     21   6      6   43      31     33   11    671  695      2734   2783     14       0
   p1 copies, commits     6.0 6.0  6.0       p1   10     12   3      5   70      15     16    4    244  244      2678  11832      4       0
       to the clients     7.0 7.7  9.7       p1   14     36   5      8   37      35     32    2      9  234     19643 177199    332      89
                                           host   21     28   4     12   35       0     45    0    120    5     88777   9716      3       0
```

**The limit is 4.3 s,** so these rounds took 1.9 to 2.2 times as long. After the deadline a machine sends [about 1,440 bytes](bytes-after-the-deadline.md#the-bytes-today-calculated) for each of its 333,000 clients, in transfers that must follow one another, which is 2.25 s at 1,700 Mbit/s.
The freeze, the long links, the jitters and the ledger take 0.55 s, and the outcomes 1.5 s at 220,000 packets a second. The count assumes that peeling hides behind the transfers.

| the tail of | the last machines were last because |
|---|---|
| the four long transfers and the table's copy, 0.3 to 0.6 s each | their senders' one connection carried [a third of the link](stripes.md) |
| the outcomes | their gateways had [cut their rates too far](one-pace.md#on-a-real-tunnel), or had been given low ones |
| peeling, in other runs, 0.2 to 1.0 s at each of two positions | their hosts [withheld their cores](sharing-a-peel.md) |

## The scale model

`workloads/scale/calm.toml` took 7.42 and 7.38 s in one run. In the first round the typical reply came at 6.57 s, and the slowest 1% after 7.35 s. A machine's link has 40 Mbit/s and 8,800 packets a second.

```
                      seconds                   % of  cores                           % of time Mbit/s     packets/s
                phase    half 90% last who   of user kernel irq stolen idle servers queued disk     in out        in  out resent dropped
  p1 freezes, gathers     0.2 0.2  0.2       p1   47     16   0      0   37      63     17    0     11  10       704  695     18       0
          p1 shuffles     0.3 0.3  0.3       p1   31      8   0      0   61      39      4    0      2  37       735  948      4       0
             p1 to p2     1.0 1.0  1.0       p1    7      4   0      0   89      11      0    0      1  33       771 1159      2       0
                                             p2   96      2   0      0    2      98     78    0     34   2       670  298      0       0
             p2 peels     1.0 1.1  1.1  #6   p2   39      0   0      0   61      39     17    0     36  36      1002  984     22       0
          p2 shuffles     1.7 1.7  1.7       p2   17      9   0      0   74      26      0    0     30  36      1052 1090     20       0
             p2 to p3     2.3 2.4  2.4       p2    3      1   0      0   95       5      0    0      0  25       222  532      0       0
                                             p3   91      0   0      0    9      91     76    0     27   3       614  289      0       0
             p3 peels     2.4 2.5  2.5  #7   p3   16      0   0      0   84      16      9    0     33  35       989  933      2       0
 p3 shuffles, matches     3.0 3.1  3.1       p3   20      5   0      0   75      25      0    0     29  29       908  906     10       0
     p3 shuffles back     3.5 3.5  3.5       p3   25     14   0      0   61      39      1    0     25  32       904  921     10       0
             p3 to p2     3.8 3.9  3.9       p3    4      0   0      0   96       4      0    0      0  29       278  485      0       0
                                             p2   16     16   0      0   69      31      0    0     38  10       702  494      0       0
     p2 shuffles back     4.3 4.3  4.3       p2   18     17   0      0   64      36      0    0     30  32      1071 1074     10       0
             p2 to p1     4.7 4.7  4.7       p2    1      4   0      0   94       6      0    0      0  32       335  563      1       0
                                             p1   20     22   0      0   59      41      0    0     37   6       709  490      3       0
     p1 shuffles back     5.2 5.8  5.8  #8   p1   21     27   0      0   52      48     15    0     28  31       897 1240      9       0
   p1 copies, commits     5.8 5.8  5.8
       to the clients     6.6 7.2  7.4       p1   14     39   0      0   47      53      9    0      1  12      1011 8488      1       0
                                           host   38     16  16      0   30       0     72   24      0   0         0    0      0       0
```

**The limit is 5.7 s:** 4.0 for the bytes of eight shards, 0.2 for the jitters and 1.52 for the outcomes. The round takes 1.3 times that, and has no tail.
The links are at about three quarters of their rate or more in each transfer, and at 96% of their packets for the outcomes. Machine 8 is the spare, and is last only because it holds nothing but second copies.

## One machine

This is [the comparison with 6c501405](processor-time.md#the-comparison) once more: 2,000,000 clients on 32 hyperthreads without IFMA. The versions ran alternately, three times each, with every client in and no violation.

| version | the worst round of each run, s | servers' CPU-seconds a round | of which gateways | table servers, besides |
|---|---|---|---|---|
| 6c501405 | 5.81, 6.44, 6.40 | 260, 254, 258 | 79, 74, 75 | 34, 33, 33 |
| 9b3b6879, which had [helpers](sharing-a-peel.md) | 6.23, 6.44, 6.85 | 275, 276, 279 | 83, 84, 84 | 20, 20, 20 |
| ratio of the medians | 1.01 | 1.07 | 1.11 | 0.60 |

We repeated that without helpers, at ce3bd797. The worst rounds were 9.12, 6.74 and 6.30 s, against 15.22, 6.74 and 6.31, and the servers took 334, 291 and 271 CPU-seconds, against 420, 256 and 263.
The first pair is void, since the host withheld 320 CPU-seconds from each run, and the old version then took only 83% of the clients. It also withheld 95 from the old version's second run. So the helpers were not the extra cost, or not all of it.

**The goal of 0.8 is missed, and by more than before.** In the median run of 9b3b6879, the phases were:

| phase | 90% had ended, s | user, kernel and interrupts, % | idle, % | what bound it |
|---|--:|--:|--:|---|
| position 1 freezes and shuffles | 0.2 | 53 | 47 | the freeze |
| to position 2, and its peel | 2.4 | 82 to 100 | 0 to 19 | X25519 |
| its shuffle | 2.5 | 99 | 2 | cores |
| to position 3, and its peel | 4.4 | 99, and 37 in the last 0.1 s | 0, and then 63 | X25519 |
| all the way back to position 1 | 4.9 | 36 to 54 | 46 to 64 | jitters, and steps on one core |
| the reply tables | 5.3 | 51 | 48 | one disk for all the copies, 99% busy |
| the commit, and the outcomes | 6.3 | 89 | 11 | the kernel's datagrams, at both ends |

**The limit is 4.3 s:** 3.5 for the ladders after the deadline, 0.3 for the freeze and the jitters, and about 0.5 for the kernel to pass 2,000,000 outcomes. The round takes 1.5 times that.

We did not find why the gateways cost more. In one pair of profiles with 300,000 clients, the only part that had grown by over 0.15 CPU-seconds was the TLS clients' checks of their links, by 0.6 of 7.7. But at this size both versions make those checks.

## What stands in the way

| where | obstacle | the measurement that shows it |
|---|---|---|
| thirty machines, [before](#thirty-machines-since-the-changes-for-slow-hosts) | Position 1's intake | A tunnel with 150 peers took in at most about 58,000 packets a second while it sent 30,000 to 40,000. A calm intake peaks at 63,000 |
| six or thirty | Peeling. With stripes it takes about twice as long as the transfer that it should hide behind, at two positions | Most inputs had arrived 0.5 s after they left, and the median peel ended 1.0 to 1.1 s after, with the cores full |
| | Withheld cores. Such a sender's tunnel also loses packets | A machine with 55% withheld ended 0.8 s after the median. Nine rounds on six machines a position took 8.3 to 10.2 s with stripes, as their hosts' load changed |
| | The tunnel's packets | 172,000 to 186,000 a second while the outcomes leave, which is 1.8 to 1.9 s, with over a third of the cores idle |
| the scale model | The links | Each transfer waits for all of the one before. [Every overlap that we found](bytes-after-the-deadline.md#what-we-reject) shares a link, or breaks an invariant |
| one machine | The ladder | The two peels are 4.1 s of the 6.4, with hardly an idle core |

## How to read a trace

A worker's steps are `received` (an input shard), `scattered` (a cell leaves), `forwarded` (its output leaves), `returned` (a cell leaves on the way back) and `replied`.
Each is the first of its kind in the round. A replica's steps are the ledger's records.
They come from the nodes' status reports, so they are rounded up to 0.1 s, and show only what the links already do. A node that is down at the round's cutoff is missing.

A `use` is `of` a position's working machines, of the `last` one until it finished, or of the clients' `host`. The test bed reads the kernel's counters every 0.1 s, on Linux, in a fleet, a scale model or a large run.
`user`, `kernel`, `interrupts`, `stolen` and `idle` are percentages of the cores, and `servers` is the nodes' part. `waits_for_core` (*queued*) and `disk_busy` are percentages of the time. The rest are rates.
A scale model's cores are its quota, which a short phase can exceed, and its links' drops are under `machines`.
