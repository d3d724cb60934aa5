# After a jam: cut once, and stop short of the next

**Behind a tunnel, the controller cut too deeply and then let everybody back into a second collapse. It now carries about 1.8 times as many simulated clients from the fifth round on. The fourth round still misses its target, and real machines needed [one more limit](#on-thirty-machines).**

## The problem

A *jam* is an intake in which full links leave over an eighth of the uploads unconfirmed. [Run 42](reference-cluster.md#thirty-machines-a-position) jammed, and its rounds then went like this.

| round | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clients in, % | 49 | 43 | 42 | 45 | 24 | 26 | 38 | 55 | 71 |
| commit, s | 24.6 | 22.3 | 24.3 | 10.8 | 7.7 | 4.5 | 10.1 | 10.3 | 11.8 |

Rounds 2 to 4 were slow from the jam's repeats and claims, and not from their load: round 5 had as many clients. The run did not record the share, so the next step is inferred.
At round 5's deadline the controller judged round 4, and 45% times 14.1 s over 27.5 s is 23%. Round 5's own timely Outcomes then carried that needless cut.
A cut acts at once. A rise is heard a round later, and then brings back only a sixth of the clients in each round.

[A patch](trials/tunnel-in-the-simulator.patch) gives the simulator a tunnel, with one budget of packets for both directions and no visible queue. It also scales the controller's counts up to real clients. That showed the same cut, and three more faults.

1. Logs that confirmed nothing at all were not found late, so the worst rounds cut nothing.
2. A tunnel drops uploads unseen. The controller took their low count for a cut that clients had heard, and cut again.
3. Latency gives no warning of a jam. After one quick round the share went back to 100%, and all nine runs collapsed again. Run 42 may have ended just before that.

## The choice

- **Slow rounds cut nothing while the logs have lately been late.** Only a further jam does, or an abort after a good intake.
- **After one late intake, any that is an eighth unconfirmed has jammed.** Without a visible queue, the controller assumes that everybody who was due sent an upload.
- **A jam is remembered for 20 rounds.** The share then rises by at most an eighth in a round, and Answers go on saying *congested*, which calls off the hedged claims.
- **The logs' lag is the warning.** In the simulator, over three quarters of their confirmations were late in the round before a jam, although all came by the deadline. The share then falls by a tenth, and its steps begin again at 1/128.

This adds about 60 lines. We found no rule that could go.

## Results

The two versions ran alternately, three times each, for 14 rounds of shortage. The tunnel had 220,000 packets a second, divided by the factor. *What fits* is the most that any round carried within 15 s, in any variant, and mostly without hedged claims.

| factor | what fits, % | version | in the fourth round, % | mean of rounds 5 to 14, % | of those, over 15 s | the slowest, s |
|---|--:|---|---|---|---|--:|
| 3.6 | 98 | before | 16, 24, 34 | 33, 36, 33 | 3, 2, 6 | 82 |
| | | now | 39, 36, 41 | 54, 64, 51 | 2, 0, 1 | 23 |
| 4.4 | 77 | before | 8, 5, 7 | 19, 32, 36 | 6, 3, 3 | 123, and an abort |
| | | now | 9, 16, 40 | 55, 45, 56 | 1, 0, 0 | 17 |
| 5.5 | 61 | before | 3, 6, 7 | 15, 23, 22 | 3, 4, 4 | 76, and two aborts |
| | | now | 5, 6, 8 | 35, 41, 41 | 3, 0, 1 | 39 |

Two small changes followed these runs: a jam can no longer raise the share, and the hedged claims [moved](hedges-after-the-uploads.md).

The parts ran alone only in drafts, once or twice each, and runs differ by up to 20 points. Calling off the hedged claims prevented the second collapse at a factor of 3.2, but not at 5.5.
Counting the unseen uploads gave most of the gain in the fourth to sixth rounds. Holding the share after slow rounds gave a few points.

On links that show their queue, each version ran twice at each load, in the simulator's own test with 14 rounds.

| load | a second collapse, before | now | mean of rounds 4 to 6, %, before | now | the target |
|---|---|---|---|---|--:|
| 1.5 | neither | one run fell to 41% | 49, 50 | 100, 100 | 44 |
| 2 | both | neither | 31, 54 | 36, 32 | 33 |
| 3 | both | neither | 39, 26 | 26, 26 | 22 |

At 1.5 the new runs happened not to jam at first, and took 16 to 19 s in those rounds. The steps cost goodput at 2 and 3, where the old code's better runs carried more at first. At 2, the later rounds took 15 to 20 s.

On real processes, the tests of gateways that are a little short, and of recovery from one slow round, passed once each. The expected failures of bugs 33, 311 and 401 still fail.

## What failed

- **Cutting at the first late intake.** It gained nothing clear in nine runs, and one stall of the disks would shed clients.
- **A first cut to 0.65, if the round before was late.** The third round then aborted in five runs of six. The cut follows the confirmed uploads down to 0.4, as on a visible link.
- **Holding the share where the logs began to lag.** That is the edge, and most runs jammed again.
- **Steps of a sixth.** Four of six runs jammed again. With an eighth, one of six had a late round.

## What is still missed

- The target is two thirds of what fits from the fourth round, and four fifths is the goal. No run met it in the fourth round, and the later ones average 52 to 73%. Two intakes fail before the first cut, and the third round's clients lack keys.
- The third round aborted in four of the nine runs, against five before.
- From a low share, one step can pass over the warning. One of the nine runs collapsed a second time.
- An overload that lasts will jam again when the 20 rounds end.
- For those rounds, a lost gateway's clients wait longer, since they send no hedged claims. Lagging disks can also delay the return to 100% for that long.

## On thirty machines

One run had this controller and 10,000,000 clients, on processors without IFMA. About 72% of them fitted in 15 s.

| round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| clients in, % | abort | 12 | 46 | 45 | 46 | 60 | 81 | 93 | abort | abort |
| commit, s | | 15.7 | 15.5 | 10.4 | 6.8 | 8.2 | 11.8 | 12.8 | | |

**The needless cut was gone, but the second collapse was not.** The logs' lag did not stop the climb. We have no logs of that run, so we do not know whether they lagged, or whether the gateways had blamed their cores and so remembered no jam.
Here the latency did warn, but a share could rise by 1.4 times in a round until the commit took 18 s.

So for 20 rounds after any overload of a large network, the share now rises only to what would have committed in a third of a period (`climbLimit`). That scales the clients that a round really had, and a probe that finds more cores does not lift it.
The limit never lowers the share, because a flood could then shed clients on machines that carry their capacity in 18 s. Nor does it hold the share under a load that any workers mix with ease. It costs a slower network up to 20 rounds before everybody is back.

`TestTheShareClimbsOnlyAsFarAsRoundsStayQuick` has a model with that run's commits. **The limit has not run on real machines.**
A draft of it ran twice at each factor in the simulated tunnel, where commits are too quick for it to act, and after the hedged claims had moved. Factors 3.6 and 4.4 were as above, and **both runs at 5.5 collapsed again.**
