# One controller for overload

One pure function, `overload.Controller`, sets the share that each gateway asks for. The replicas take the median. **Several targets are still missed, and the code is no shorter.**

## The problem

Three controllers set the share of clients that may upload: a model of the gateway's cores, the lateness of the intake logs, and the lateness of commits. The last acted only on a round that had an input, so full links could abort five rounds with nobody shed.
With a third of the cores that they need, gateways took 5% of the uploads. After one surge, 8% got in 28 rounds later.

The targets, for a load of up to 3, are these. At most two rounds abort. From the fourth on, each takes two thirds of what fits, within 15 s. Every uploader learns its outcome within 120 s.
At a load of 10, rounds must commit after the second, and replies must come within 60 s.

## The design

The controller runs at each deadline, so that the round's Outcomes carry the new share. Everybody is let in until a round fails. Each of three resources then gives a limit, and the lowest holds.

| resource | it has failed if | the share falls to | and then follows | the floor, which no flood lowers |
|---|---|---|---|---|
| the gateway's cores | requests queued until the deadline, and a probe finds no more cores | what 82% of the cores served in the last rounds | the unused processor time | the cores over what the quota needs |
| the links | the link is full, or the logs were late twice, and an eighth of the uploads are unconfirmed | the uploads that were confirmed, or 0.65 of those taken | the time of the last outcome | the confirmed uploads over the capacity |
| the workers | three heavy rounds were late, or one aborted during congestion | what would have committed in 0.6 periods | the same | the same, over the capacity |

- The replicas only say how long the last round took, and nothing if a position was down. A gateway believes what a majority of them say.
- A gateway acts on its own figure without the replicas if it is short of cores, or if its link is full and it does not hear them. Without the second rule, four rounds aborted on a tenth of the links. With it, two or three do.
- One gateway with a slow link sheds nobody while it hears the replicas, since its clients can go elsewhere.

### What was kept, against the plan

- **The spinning probe.** It runs only after requests have queued, and once a round while the gateway is short. Only trying shows that a shortage has passed, or that a flood and not the machine made the queue. `TestAShortageThatPassesLeavesNobodyOut` needs that at the deadline. The probe also ends an overload in one round. No version without it was built.
- **One figure of cost,** the least processor time that an upload has lately taken. See the wrong guesses.
- **Starved mode.** It was tuned on real processes, and there was no time to try those without it.

So the files of the controllers, with those that measure for them, had 936 lines and now have about 990.

## Results

The table is of [the simulator](simulated-budgets.md), with protocol 7. It has the percent of the clients that got in, in the shortage's fourth to sixth rounds. A star says that the round took over 15.5 s.
Each cell is one run, from before [a small change of the first cut](bugs/bug-520-denials-before-an-overload-is-found.md). Runs on links differ by up to 20 points.

| load | the target | three controllers | one |
|---|--:|--:|--:|
| cores, 1.5 | 44 | 66, 63, 59 | 51, 68, 84 |
| cores, 2 | 33 | 41, 57, 52 | 32, 33, 46 |
| cores, 3 | 22 | 9\*, 5, 10 | 6, 22, 25 |
| links, 1.5 | 44 | 100\*, 100\*, 100\* | 100\*, 100\*, 100\* |
| links, 2 | 33 | 21\*, 19, 25\* | 29, 44, 48 |
| links, 3 | 22 | 57\*, 23\*, 1 | 33, 34, 32 |

The slowest outcome took up to 194 s with three controllers, and 98 s with one. The last column also has the [client that sends less to silent gateways](silent-gateways.md). Without it, the slowest took 135 s.
After a load of 3 had ended, everybody was back in the seventh round, on cores and on links. After a load of 10 on links, it was the eighth.

These ran with real processes and 20,000 or 24,000 clients, on three cores of a busy machine. At that size a gateway's own work is about two fifths of its need, and so it carries less than in the simulator.

| scenario | three controllers | one, in drafts that differ in the first cut |
|---|---|---|
| two thirds of the need for 36 rounds: the mean share that got in | 34% | 40% |
| all, two thirds and a third of the need | 70%, 45% and 10%, [earlier](overload-margins.md#the-goodput) | 59%, 26% to 30%, and 6%, in two runs of earlier drafts |
| one slow round at 1.56 of the need | | over 99% in from the ninth round after it |
| a tenth of the need, and then plenty | the seventh round had everybody | the seventh had 99% |

### What it does not achieve

- The fourth round is often under its target. A client that the first bad round left out misses about two more, and a shed one hears of a higher share only after two to six.
- On links at 1.25 and 1.5, nobody is shed, since every upload is confirmed and every round commits. They take 15 to 20 s. A rule that shed after three such rounds would have let a flood of key queries lower the share.
- At a load of 10 on cores, nobody gets in after the first round, and desks get no boards.
- A cold start is limited by the handshakes. At a load of 1, the sixth round had 57% of the clients, and at 2 it had 22%.
- It has not run on real full links. *Later:* on the scale model it collapsed, which [narrow-links](narrow-links.md) explains.

### Wrong guesses

- **Goodput alone is a poor measure of cores.** Repeats and claims take the time of a bad round. With real processes at a load of 1, two cuts by the goodput left 20% of the clients in, where 60% fit.
- **Multiplying the share by the unused time is too slow,** because a gateway's own work hides the room at a low share. From 13% it had not moved after five rounds. The rise is now the unused time over the cost of all clients.
- **Busy cores are no reason to shed.** Handshakes take what time is left, so the share sank by a tenth in each round, to 18% at two thirds of the need. Only a queue now lowers it.
- **Queues of handshakes must not count.** With them, a cold start at a load of 1 had 27% in by the sixth round, and without them 57%.
- **Fewer uploads than were due is no sign of full links.** The others lack keys, and the share fell in rounds that confirmed everything.
- **A deeper cut for each failure in a row** took a load of 2 down to 15%, and gained nothing at 10.
- The first cut to 68% of the cores suits real processes of this size, and 88% suits the simulator. It is 82%.

## Tests that were replaced

| before | now |
|---|---|
| The models in the gateway's and the replicas' tests of their controllers | They are in `overload`, with their scenarios and limits. Clients there return at a sixth in each round, and hear of a cut in the next. |
| `TestSheddingEndsAfterCongestionEvenIfRoundsStaySlow` | It plays aborts until the share is a quarter, since one no longer cuts to an eighth. |
| `TestBusyLinksThatMayHaveCostARoundShedAtOnce` | The share falls at the next deadline, and not at the cutoff. |
| `TestHandshakesAreNotTakenForWhatClientsCost` | Handshakes excuse one round, and not four. |
| `TestASlowGatewayAsksForFewerClientsAtOnceAndRecovers` | A second cut must be in that round's Outcomes, and no longer in its Answers. |
| The two tests of outages | They give what the replica finds to the controller. |
| The simulator's two expected failures | They came near enough to pass by chance. Both now hold a load of 10 to the targets for 3. Cores at 3 must commit every round, and reply within four periods. Two would leave too little margin for chance. |

## The prototypes

These came first, and are in [trials/one-overload-controller.patch](trials/one-overload-controller.patch). "Today" is the code with three controllers and protocol 6.

Each law runs in the gateway, at the deadline and again 0.48 periods later. The replicas only take the median. The cost model, the probes, the replicas' own controller and starved mode were switched off. An overloaded gateway still paced its handshakes. The prototype is based on commit bba5fe5d.
A gateway observes the uploads that it took and answered, their mean wait, whether its sockets dropped requests, and when its last outcome left.

| law | on trouble | otherwise |
|---|---|---|
| counts | multiply by 0.7 | add 1/16 |
| signal | after two late rounds, divide by the worse delay over its limit, by at most 2.5 | multiply by 1.25 |
| goodput | first end the second copies; then fall to what was answered in time, and hold for a round | rise as far as the delays allow, by at most 1/12; for four rounds, stay under the share that failed |

| change of the client | what it does |
|---|---|
| patience | A client that has had any datagram waits 16 periods before it dials. Under overload it repeats an upload once, and not twice. |
| news | Every Outcome carries the share, so a cut acts on the next round, and also reaches clients that got no Answer. |
| rota | The draw advances by about 1/12 in each round, and wraps around. A shed datagram client sends nothing until it wraps, and then asks for keys once. |
| rests | After four rounds, a client is silent for a random time that follows from the share. This belongs to the signal law's sketch. |

The figures are the percent of the clients that got in, as the mean of the shortage's fourth to sixth rounds. A star says that one of those rounds aborted or took over 15.5 s.
Ranges are of three runs, and the other figures of one. Runs on links differ by up to 30 points, so only large differences there mean anything.

| | cores 1.5 | 2 | 3 | links 1.5 | 2 | 3 | slowest outcome at cores 3, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| the target | 44 | 33 | 22 | 44 | 33 | 22 | 120 |
| today | 66–67 | 22–27* | 4–5 | 96–100* | 18–88* | 43–56* | 195–214 |
| counts | 39 | 31 | 5* | 38 | 51 | 23* | 182 |
| signal, with rests | 68 | 51 | 5* | 40 | 41 | 39 | 191 |
| goodput | 54 | 27 | 4 | 80* | 39 | 28 | 165 |
| goodput and patience | 67 | 42 | 21 | 66 | 41 | 30 | 164 |
| goodput and news | 61 | 44 | 10 | 43 | 39 | 27 | 162 |
| goodput and rota | 48 | 25 | 2 | 42 | 43 | 38* | 156 |
| goodput, patience and news | 64 | 57 | 27 | 88 | 57 | 23 | 104 |
| counts, patience, news and rota | 57 | 37 | 24 | 84 | 51 | 20 | 125 |
| signal, rests, patience and news | 71 | 54 | 21 | 42 | 43 | 24* | 166 |
| **goodput, patience, news and rota** | 66–69 | 55–58 | 25–28 | 66–73 | 36–49 | 23–34 | 104–106 |

- **No law helps by itself at a load of 3 on cores.** All three take 4% or 5%, as today's does. The time goes to the clients that were left out: their repeats, claims and dials.
- **Patience is the largest single gain,** and needs no change of the protocol. On links at 2 or 3, the first round committed in all 14 runs with it, although with few clients. Without it, that round aborted in 15 runs of 16.
- **News is the second,** and only the two together bring the outcomes within four periods.
- **The rota gains no goodput.** By construction, no client waits for over 14 rounds while the share is above a tenth. In one run on cores it brought everybody back after 12 rounds, where 83% were back after 14 without it. On links it gained one round.
- **The goodput law is only a little better than counts,** and it was adjusted five times on these scenarios, while the others were not. On links it carries fewer than today's controller does, but in time.

The last row met all targets in 25 of 30 runs at loads of 1.25, 1.5, 2, 3 and 10, where today's code met them in 10. Three misses were a fourth or fifth round that took up to five points too few. The other two were a third abort on links at 10.

These guesses were wrong.

- Cutting to 0.85 of the goodput, and again in the next round, ended at under half of what fits. That round's trouble is the claims of those who were left out, so the law must hold for one round.
- On full links few uploads are answered in time, although most would fit. A cut to a third left 35% in at a load of 1.25. A cut to 0.75 of the uploads taken aborted a round at a load of 3, so it is 0.65.
- Shedding at the first sign of strain lost a tenth of the clients at a load of 1. Ending the second copies is enough there.
- Counting dropped Hellos as overload kept a cold start at 10%.
