# Late rounds as the evidence of an overload

**A shortage that no gateway can see now sheds clients from the third round on. On the scale model, that ends the aborts if the workers' links are up to twice too narrow. It does not if they are three times too narrow, or if the links to position 2 are, and a third of position 1's links still stalls its ledger.** The code grew by about 80 lines.

## The problem

The controller cut the share only if a gateway saw a queue, or if three very large rounds in a row were late. A narrow link to position 2 therefore [aborted every round](bugs/bug-401-narrow-links-that-shed-nobody.md), and shed nobody.

Timing makes it worse. A round aborts at 25 s, when the next one has had its uploads, and their Answers have given out the third one's keys. So a cut at the deadline saves only the fourth round.

## The rule

A round is *overdue* if it has not ended 0.45 periods after its deadline, just before the next one's uploads. One overdue round may be a fault, and sheds nobody. The share falls at that moment if there is a second sign.

| the second sign | the share falls to |
|---|---|
| The round before aborted while every position was up. | 0.47 of that round's clients |
| The overdue round's own intake logs fell behind. | the uploads that were confirmed, and at least 0.4 of the clients |

Both keep the floor that no flood lowers. While the last round is overdue, gateways refuse uploads above the share at once, since no Outcome can have told their clients of the cut. All of this goes by counts and times that anybody on the links can see.

A round's load counts if it has more uploads than a position's noise, and at least 500. It had to be 2,000 for each shard and second, or the gateways had to report congestion. We deleted the rule that one abort during congestion sheds by itself, and had to [restore it](bugs/bug-1191-everybody-returns-after-an-abort.md).
The rules for a jammed intake stay, because they act a round earlier, and also when the ledger has stalled. We did not try without them.

No call or format changes. An old gateway does not ask for the early cut, so that begins once most gateways are new. We did not run the two versions together.

## In the simulator

Each cell is the percent of the clients that got in, from the shortage's first round on, and A is an abort. At a load of 1, a round commits after 13 s. Some runs are of drafts.

| shortage | before, in one run | now, in a typical run | runs |
|---|---|---|--:|
| to position 2, at 1.5 and 2 | 100 in all, within 21 and 24 s | the same | 1 each |
| to position 2, at 3 | A, A, A, A, A, A | A, A, 47, 48, 48, 58 | 18 |
| the workers' links, at 1.5 | A, A, 53, A, 64, 35 | 100, A, 40, 40, 47, 48 | 19 |
| the same, at 2 | A, A, 19, 18, 18, A | A, 60, 44, 46, 47, 51 | 1 |
| the same, at 3 | 13, A, 4, A, A, 7 | 13, A, 15, 14, 17, 14 | 1 |
| position 2 has 1/14 of its cores, behind tunnels | A, 67, 73, 46, 39, 36 | A, 68, 42, 40, 39, 41 | 20 |

The last row stands for [bug 1070](bugs/bug-1070-briefly-slow-machines-collapse-a-wide-network.md). Its third round now takes 12 to 15 s in place of 21. The old code recovered there too, so we have not reproduced the lasting collapse. With 1/20 of the cores, it aborted one round in one run and three in another, and the new code one in each of four.

## On the scale model

[A script](trials/shortage.py) makes these runs. The workers' links carry a load of 1 with 8 Mbit/s, and those to position 2 with 3.3 from each machine.
We ran fifteen at once on 14 cores, three times. **That was too many, and 40 of the 45 runs are void,** since their generators lagged by over 3 s. In five runs the shortage also began up to three rounds late. So the table shows only which rounds abort, and roughly who gets in.

| shortage | load | aborts in the six rounds | percent in, from the fourth | target |
|---|--:|---|---|--:|
| position 1's links | 1.5 | 0, 0, 0 | 100 in two runs, and 36 to 39 in one | 44 |
| | 2 | 0, 0, 0 | 25 to 38 | 33 |
| | 3 | **No round committed,** and two runs had 2,127 and 19,061 violations. | 0 | 22 |
| the workers' links | 1.5 | the first, in each | 40 to 62 | 44 |
| | 2 | the first, in each | 31 to 42 | 33 |
| | 3 | two of four, three, and four | 1 to 23 | 22 |
| to position 2 | 1.5 | 0, the sixth, 0 | 86 to 100 | 44 |
| | 2 and 3 | **all,** although the share fell to 0.47 and 0.22 | 0 | 33, 22 |
| the same, with short send queues | 1.5 | the second, 0, 0 | 47 to 100 | 44 |
| | 2 | none of three, the first, the first two | 43 to 57 | 33 |
| | 3 | four of four, four, five | up to 22 | 22 |
| the gateways' cores | 1.5, 2, 3 | none in nine runs | 16 to 44, 11 to 18, 7 to 11 | 44, 33, 22 |

Earlier runs on five cores, one each, agree. At 2 and 3, the workers' links took A, 5, 45, A, 35, 22 and A, A, 1, 24, 24, 23, with a lag of over 4 s. The links to position 2 aborted every round at 2 and 3 in runs that were not void.

The gateways' cores at 1.5 ran once more, old and new side by side, and neither run was void. The old code took 54, 25, 23, 23, 23 and 23, and the new 51, 22, 26, 26, 25 and 26. So that goodput is unchanged, and the factor is probably too harsh for this host.
We did not keep the kinds of the violations at a third of the links. One more such run had none.

Nobody was shed in `calm`, in `zone-loss`, in two runs of `dead`, or in the tester's model of thirty machines. Those had cores of their own, and none was void.

## What stands in the way

- **Data that nobody wants any more fills a narrow link.** At 1.65 Mbit/s to position 2, one worker had eight transfers open where one was needed, with 8 MB in their send queues. That is 39 s of the link, and it stays queued when the round aborts. Tests of the link then fail, workers are ejected, and their backups fetch the pieces again.
  With `net.ipv4.tcp_notsent_lowat` at 16 KB, the same shortage took A, 100, 46, 47, 50 and 50. **The servers should set that option on their own sockets,** which we have not built or timed on fast links. The model exaggerates this, since send queues do not shrink with it.
  Smaller packets did not help, and neither did leaving out the warming of connections. Without the warming and without those ejections, the fifth round was the first to commit.
- **At a third of position 1's links, the clients fill the incoming link whatever the share is.** A link passed 37,000 packets in a period and dropped up to 87,000. For the first round, 40,000 clients sent 161,000 uploads and 363,000 claims, and opened 45,000 connections. That run was of the code before. Only clients that send less, or a class of traffic for the servers, can help.
- **With a third of the gateways' cores, the share is right and the clients do not come.** In the simulator it was 0.22 and 0.21 in the third and fourth rounds, and 4% and 10% uploaded. [They lack keys](narrow-links.md#the-gateways-cores).
- **The first round of a sudden shortage cannot be saved from here.** In `TestBugASuddenShortageOfBandwidthAbortsNoRound`, nothing shows the shortage until that round has accepted its uploads.
- A round that commits within 21 s sheds nobody, so a load of up to 2 can miss the target of 15 s for good.

Four runs that narrowed the links between positions with the test bed's proxies are void. Even their empty rounds aborted, and we did not find out why.

## Tests that were replaced

`TestNeitherAFloodNorAShortFaultSlowsIntake` let two rounds in a row abort with nobody shed, which rules out saving the third. It now has one abort, and two late rounds. The model of that file also tells the controller of overdue rounds.

## An independent check

An independent tester, a model, compared a779d670 with 05ae1f83 on the scale model, side by side on 32 cores.

**At a third of position 1's links, the violations are outcomes that had not come when the run ended.** The shortage lasted to the end, the ledger stalled, and no round committed.

| kind | before, in three runs | now, in three runs |
|---|---|---|
| never told | 4,156, 37,178, 31,686 | 26,340, 41,464, 39,339 |
| no outcome | 0, 13, 0 | 24, 706, 1,026 |
| unconfirmed | 0, 8,569, 0 | 0, 0, 5,925 |
| nothing checked | 1 in each | 1 in each |

Two of the old runs had a lag of 3.1 s. More accepted clients now went without an outcome, which is [bug 1270](bugs/bug-1270-new-clients-prolong-a-jam.md).
In eight more runs, four of each version, links of 0.33 or 0.4 of the need were repaired after 105 to 225 s. None had a violation, so everybody was told. Seven had a lag of 7 to 15 s, probably because keys came late, so their times do not count.

| workload | runs of each | worst round's latency before, and now | processor time a round before, and now |
|---|--:|---|---|
| `calm` | 2 | 11.4 and 12.0 s; 11.2 and 11.4 s | 41.2 and 46.0 s; 40.7 and 46.2 s |
| `zone-loss` | 2 | 13.6 s in both; 13.6 and 13.9 s | 27.7 and 28.5 s; 28.4 and 28.6 s |

None had a violation, and the new code took every client in every round. One more pair of `calm` was void, with a lag of 4 s.

`TestNeitherAFloodNorAShortFaultSlowsIntake` is weaker on purpose, since two aborts in a row now shed clients unless a position is down.
