# One controller for overload: a prototype

**Nothing here is in the product.** This page compares three control laws and three changes of the client in [the simulator](simulated-budgets.md), and ends with a design.

## The problem

Three controllers set the share of clients that may upload: a model of the gateway's cores, the lateness of the intake logs, and the lateness of commits. Their files have about 850 lines.
With a third of the cores that they need, gateways take 5% of the uploads, and with a tenth of the links, five rounds abort.

The targets, for a load of up to 3, are these. At most two rounds abort. From the fourth on, each takes two thirds of what fits, within 15 s. Every uploader learns its outcome within 120 s.
At a load of 10, rounds must commit after the second, and replies must come within 60 s.

## What was tried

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

## Results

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

### What it does not achieve

- **Recovery is slower.** After a load of 3, everybody was back in the 12th round on cores and the 10th on links, against today's 7th and 6th. That probably breaks P94's tests.
- **At a load of 10 on cores, nobody gets in after the first round,** and about 575 of the uploads were never told, against 820 today. Those claims alone need more than the gateway has.
- **A cold start on cores is no better than today's.** A load of 1 had 49% in by the sixth round, against 35%, and a load of 3 had 11%, against 9%. A Hello costs as much as five rounds of its client.
- At a load of exactly 1 on cores, it shed 3% for one round.
- It was not tried against a flood, an outage of another position, one slow gateway, a growing crowd, or clients that all use TLS. The simulator is kinder to full links than a real machine is.

### Wrong guesses

- Cutting to 0.85 of the goodput, and again in the next round, ended at under half of what fits. That round's trouble is the claims of those who were left out, so the law must hold for one round.
- On full links few uploads are answered in time, although most would fit. A cut to a third left 35% in at a load of 1.25. A cut to 0.75 of the uploads taken aborted a round at a load of 3, so it is 0.65.
- Shedding at the first sign of strain lost a tenth of the clients at a load of 1. Ending the second copies is enough there.
- Counting dropped Hellos as overload kept a cold start at 10%.

## The design

Build it in this order. The first step is worth having alone.

1. **Patience,** in `core`. The prototype always waits, but a client whose datagrams become blocked must still reach TLS within today's limits. So wait only if a datagram has come in the last few periods, and measure that again.
2. **The protocol's change,** below.
3. **The goodput law,** as a pure function in the gateway, in place of `estimate.go`, `congestion.go`, most of `report.go`, the probes, and all of `replica/throttle.go` but the median. The prototype has about 40 lines for the law and 70 to observe.
   Keep two rules that it lacks. The floor against floods needs the cores, which the time used while requests are dropped gives without a probe. And a late round in which another position was down must not count.
4. **Faster recovery.** The limit of 1/12 a round and the four rounds under the failed share cause the delay. Drop both once the delays are under a third of their limits, and shorten the rota's cycle to eight rounds. Neither has been tried.

### What the protocol must carry

| message | change | why |
|---|---|---|
| Outcome | One more byte, for the share. A claim and an upload are each padded by one more. | News. A reply's byte is masked but not authenticated, so let it only lower the share, and only for one round. Whoever can alter it can also drop the upload. |
| Answer and Outcome | A flag for "send no hedged claim", in place of the share 254. | Ending the second copies is the first step, and a state of its own. |
| the draw | A phase and a step from the serial, in place of a hash for each block of four rounds. | The rota. The steps must differ between clients, or two partners might never be in one round. Partners whose steps are close still meet seldom, which has not been measured. |
| Answer to an upload | Position 1's signature on the share, or some other way to make a refusal final. Not tried. | A refused or unanswered upload costs more than an accepted one, because its client needs two gateways' word, or a proof. That debt is what remains at a load of 10. |

None of these depends on what a client's onion or reply holds. A stolen gateway can silence a client until its next turn, so that request must go to another gateway, as it does today.

The prototypes are in [trials/one-overload-controller.patch](trials/one-overload-controller.patch).
