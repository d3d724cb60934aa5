# A model of hosts that withhold cores

**The problem.** Thirty real machines a position [collapsed](reference-cluster.md), and the [scale model](scale-model.md) with nine did not. An independent tester, a model, reproduced the collapse
on one host, with a script that changed the test bed's control groups and token buckets from outside. It needed thirty machines, a tenth of them briefly slow, and a limit on packets that slows with the cores.
Nothing in the repository could show that.

**The choice.** The script's model is now [a table of the workload](../workloads/README.md#machines), and `workloads/scale/thirty.toml` has its numbers. Each machine is a Markov chain with two states, which
`workload.Withholding` steps once a second. The simulator uses the same chain.

| question | choice | what was rejected, by reasoning |
|---|---|---|
| How are the spells scheduled? | By a seeded chain | `[[fault]]` tables would take about 100 entries, and `narrow` reduces the link's bytes too |
| What slows? | The cores and `all_packets_s` | The script left `mbit_s` alone, since a tunnel runs on the cores and a wire does not |
| What about pings and polls? | A fixed number of packets besides, and more for a replica | They do not shrink with the clients, so at 1/50 they weigh fifty times too much |
| How does a run begin? | With a tunnel of 3 and then 1.5 times its size, as in the script | With a narrow tunnel from the start, the first round is [a collapse of its own](scale-model.md#the-collapse-of-run-42) |

## The test bed

These ran with the servers of 9dc7ef3f and the counts of dials, on four cores of a busy host. Each row is one run, and each pair of figures is for the two slow rounds.

**Every run is void by the script's rule, since the four cores had under 0.3 idle at times.** In the second slow round of the last three runs, the load also lagged by 6 to 16 s, which may itself have kept clients out.
So the table shows that the file and the script behave alike on the same cores. It gives no threshold.

| run | withheld | commit, s | clients in, % | in the next round | claims, thousands | stand-ins |
|---|--:|---|---|--:|---|---|
| the file, seed 1 | 73 | 13.3, 13.5 | 100, 99 | 100 | 160, 76 | 22, 2 |
| the file, seed 3 | 92 | 15.1, 9.9 | 100, 94 | 100 | 218, 84 | 14, 3 |
| the file, seed 11 | 108 | 17.9, 16.9 | 100, **71** | 79 | 322, 161 | 27, 16 |
| the same again | 108 | 21.7, 17.1 | 100, **48** | 88 | 277, 149 | 24, 37 |
| the script, with its seed 1 | 86 | **abort**, 16.6 | 100, **78** | 56 | 405, 147 | 40, 14 |

Calm rounds committed in 4.2 to 5.6 s. *Withheld* is the machine-seconds that position 1 lost from the first upload on, in both rounds. The script's generator is Python's, so its seeds draw other spells.

**The seed matters more than we had guessed.** Seeds 1 and 3 made rounds late, and did not collapse them. We then computed *withheld* for seeds 1 to 20, which is 53 to 108, and put the heaviest into the file.
So the file is a hard case, and not a typical one. No run of it has aborted a round.

With seed 11, workers and replicas began 80 and 125 dials a round for a first use, 77 and 59 after silence, and **none after a close**. That agrees with [the earlier trace](calls-by-endpoint.md#the-handshakes).

## A dead machine

The same model could not start with a `power_loss` ([bug 1010](bugs/bug-1010-power-loss-in-a-large-model-ran-out-of-files.md)). It has now run once, with no withholding, and that run is void too.
A machine of position 2, and a round later one of position 1, lost power 0.2 s after a deadline. Those rounds committed in 5.7 and 9.8 s.
In the second, 99.9% of the datagram clients had their replies in 22 s, **but the TLS clients took 89 s.** The slowest one claimed twice on its connection to the dead gateway, at 20 and 70 s, before it dialled another.

## The simulator

`TestBrieflySlowMachinesCauseNoStormOfClaims` has 18 machines a position, and 1,440 clients that stand for 3,000,000. It takes 13 to 37 s on one core. An earlier form with thirty machines took 73 s.
It demands a commit within 12 s, 90% of the clients, and at most 1.6 claims a client in each round. It only logs the stand-ins. A calm round commits in about 3 s.

| servers and clients | runs | fail | the first slow round's commit, s | its claims a client | its stand-ins | clients in the second, % |
|---|--:|--:|---|---|---|---|
| 9dc7ef3f | 4 | 4 | 10.0, and 15.0 to 16.6 | 1.9 to 2.5 | 6 to 11 | 100, and 81 to 82 |
| d2ca70bf | 20 | 0 | 6.6 to 7.3 | 0.85 to 1.02 | 0 to 2 | 100 |

Its spells are deeper than the script's, 65 to 80% in place of 43 to 68%. With 50 to 65%, both versions committed within 5 s, in one run each. Its seed was the worst of four in an earlier form.

**The first form was wrong.** Like the script, it gave the gateways no pace. But a simulated gateway counts only its 80 simulated clients, so it told them a spread of zero, and they all claimed at once.
That form had about four claims a client and commits of 9 to 15 s, at 9dc7ef3f and at d2ca70bf alike, since the newer rules apply only where the spread is over 2.5 s. A pace of 84,000 datagrams a second now gives the spread of a real crowd.
The wrong form still showed one thing: when a trial made claims wait for a third of a period, and changed nothing else, those commits took 4.4 to 5.6 s.

**Its limits.** No round aborts in it. Its spread comes from the pace, so it does not test how a gateway measures that. It has no dials between servers, its ledger sends no packets, and a takeover that nobody asks for costs no processor time.
