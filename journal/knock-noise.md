# Noise for knocks

**The problem.** The board is public, so its length is a count that even an honest position 3 cannot hide. With everyone else blocked,
it says whether Alice knocked. It needs noise of its own, which must cost conversations nothing.

**Options.** These were weighed on paper; only the last was built.

1. *Fakes on top of the total.* The total is public, and would give away much of the draw.
2. *Fakes from position 3 alone*, since it makes the board. That is nothing when position 3 is corrupt.
3. *Room taken from L.* Rounds go with L², so conversations would pay.
4. *dice(K) fakes at each position, and the rest of K as singles, out of E.* Chosen. E is in no bound, and the total stays independent of
   both secret draws. With K a 300th of the mean, E falls from 20,000 to 18,000.

**What it buys**, from `deaddrop privacy` at ε = ln 2, δ = 10⁻⁴: 25,714,688 rounds of talk, as before, and **1,194** knocks. Scaling the
first figure by (K/L)² gives 1,223; we had written "1,200" into a test before running it. Both in full give ε = 1.03. At δ = 10⁻⁶ only 209
knocks are left, and a network with 20,000 noise onions covers none. [docs/privacy.md](../docs/privacy.md#knocks) has the tables. The ε of talk and
knocks together is held to an exact sum over every outcome at small sizes: never under it, and within 1%.

**The same work for every draw.** The K onions that could knock have public numbers, dealt over the shards in turn. Each gets a box made, and
keeps it or not by a constant-time copy. A fake is a real public key and 64 random bytes: one multiplication from a table, where sealing to a
random key would take three. Making and tagging a shard of 1,002 noise onions at position 3, 500 times each in turn on one core of a busy
machine, took a median of 1.782 ms with no fakes and 1.787 ms with 1,000 (quartiles 1.76 to 1.81, and 1.76 to 1.83). The gather does copy
each box onto the board, whose length is public.

## Each defence taken out

Each change was made by hand, once. The tests are in `internal/lab/stats` unless it says otherwise.

| change | a test that failed | with |
|---|---|---|
| no fakes; none at position 1; none at position 3 | FakeKnocksFollowTheirLaw, and two or more others | |
| always K/2 fakes | FakeKnocksFollowTheirLaw | |
| fakes follow the pairs | the same | one joint event 32 times in 200, want about 1 |
| the public total follows the fakes | the same | 58 in 200, want about 15 |
| random bytes for a fake's key | FakeKnocksLookLikeRealOnes | valid keys: 1,000 of 1,000 real, 44 of 1,300 fake |
| one bit of a fake is always zero | the same | set in 478 of 1,000 real, 0 of 1,015 fake |
| position 3 tags under a public key | TheBoardsOrderComesFromTheSeed only | |
| each part of the board sorted by its bytes | that, and TheBoardIsInANewOrderEachRound | |
| copies from different shards not folded | ACopiedKnockAppearsOnce; TheBoardOfAnHonestLastPosition in `adversary` | one box for each shard |
| cell sizes follow the fakes | PiecesHaveTheSameSizesWhoeverTalks | 15,528 bytes against 15,272 |
| a log line that follows a part's length | LinksAndLogsAreAlikeWhoeverTalks | |

The board's mailbox is new each round, so an order by a public hash of the core looks perfectly fresh from outside. Only the test that holds the
secret sees it. No test would notice a branch in place of the constant-time copy.

The adversary test at first *passed* with its defence out: `go test` answered from its cache. It runs the servers as another program, and the
linker drops their code from the test's own binary, imported or not. After a change to the servers, use `-count=1`.

## A flood

`workloads/knock-flood.toml`: 100,000 clients on their own connections, 30 s rounds, noise 15,000. 4% talk, and 20 desks read every board.
Servers and clients shared 6 cores of a busy machine.

| round | knocking | 99.9% of replies | on the workers' disks after it |
|---|---|---|---|
| 1 | 0.1% | 1.58 s | 83 MB |
| 2, 3, 4 | 95% | 1.72, 1.72, 1.81 s | 115, 166, 216 MB |
| 5, 6 | all who are left, beside 7% who copy or spoil onions or aim one bit from a mailbox | 1.69, 1.64 s | 266, 315 MB |

All six rounds committed with every onion, and there was no violation: 21,575 messages delivered, 469,253 knocks and copies found, and 464
fakes where 450 were expected. A flooded board is 9 MB. The last of the 20 desks had its board 8.5 s after the deadline at worst; readers are paced.

**The first run broke promises 481 times.** Some of the onions addressed one bit from the board were published on it. The constant-time
comparison was `a ^ b | c ^ d`, and Go reads that from left to right. A random mailbox practically never passes it, so no test with honest
clients could have failed. It is fixed, with a test of all 128 bits, of which 33 got through.

## Knocks under faults

The two fault workloads as they are, but with `--clients 10000 --knocks 0.2`, on 3 cores each, once. The checker's rules for boards are in
[docs/bench.md](../workloads/README.md#knocks).

| | faults | committed | aborted | knocks found | violations |
|---|---|---|---|---|---|
| faults.toml | 54 | 18 | 0 | 35,902 | 0 |
| disasters.toml | 16 | 16 | 6, with no board | 30,984 | 0 |

The worst round of the first had 99.9% of its replies in 14.4 s. In its round 15, with a two-way cut in every position, 445 onions got no
receipt and were told that they were not in the round. In the second, the slowest recovery took 60.6 s, against a goal of two periods. We did not run either without
knocks on those cores, so we cannot say what share of that is theirs. Power losses did not lose unsynced writes.

**Why a file knocks only if it asks.** A default for all workloads would have changed who does what under every existing seed. With a share of
zero the town draws nothing more and nobody reads boards. `bench` with no file, and `calm.toml`, have one client in a thousand knock.

## How far a knock moves the counts

[The manual](../docs/privacy.md#knocks) gives the result, and defines the symbols. These are the cases behind it. If position 1 or 2 is the honest one, the adversary sees
`m2 = c + pairs`, `b = k + fakes` and `m1 = n + T − 2 × m2 − b`, and any two of these determine the third. If position 3 is, it sees only b.

| scenario A | scenario B | in H | (m1, m2, b), B minus A | shift in c | shift in k |
|---|---|---|---|---|---|
| anything | anything else | not Alice | (0, 0, 0) | 0 | 0 |
| Alice idle, or her call is unanswered | she knocks | Alice | (−1, 0, +1) | 0 | 1 |
| she knocks on one desk | on another, or with another note | Alice | (0, 0, 0) | 0 | 0 |
| she talks to Bob | she knocks; Bob's call is unanswered | both | (+1, −1, +1) | 1 | 1 |
| the same | the same | Alice alone | (−1, 0, +1) | 0 | 1 |
| Alice knocks, Carol idle | Carol knocks, Alice idle | both; or only one | (0, 0, 0); or ±(−1, 0, +1) | 0 | ≤ 1 |
| she knocks in round r | in round s | Alice | ±(−1, 0, +1) in each | 0 | 1, twice |
| any two scenarios without a difference in who knocks | | any | b is the same | as in step 4 | 0 |
| g lines do anything | they do anything else | any | | ≤ g | ≤ g |

## The draws today

Each position blurs it with fakes. Its noise comes from three independent draws:

```
pairs   = dice(L)                                  L = 145,000   (29/60 of the mean)
fakes   = dice(K)                                  K =   1,000   (1/300 of the mean)
singles = 2 × (L − pairs) + (K − fakes) + dice(E)  E =  18,000   (what keeps the mean at 300,000)
```

Steps 1 and 2 still hold. The adversary can subtract its own boxes, and cannot copy an honest one, since it sees none before the input is logged. A fake looks like a real box, and making the fakes takes constant time.
