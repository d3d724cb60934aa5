# Budgets in the simulator

## The problem

Overload and slow machines could be tested only with real processes, in real time. A run took minutes and several cores, and two runs differed by ten points.
The simulator charged nothing for work, and set no `gateway.Config.Processors`, so the gateways' overload controller never ran in it.

## The design

A schedule may have a budget, which gives each machine cores and a link (`test/sim/machine_test.go`). Jobs share each of those by weight.
Datagrams wait in bounded queues at the link and at the socket, and take nearly all of a full link, because TCP slows down for them.
The servers and the clients' sessions are the real ones.

A machine has the size of a real one, and a simulated client stands for about a thousand. Whatever grows with the clients is charged that many times.
Nine hundred clients take about 1.3 s of one core for each round of 30 s.

| work | charged, µs | source |
|---|--:|---|
| reading a datagram; an upload; writing one | 6; 12; 7 | With the next row, these add up to the 44 to 45 µs that a gateway was measured to spend on a mixed client. |
| a message on a client's connection | 24 | The kernel's TCP took 71 µs for each TLS client, which has three. |
| a Hello; a TLS handshake | 200; 700 | the gateway's own constants |
| peeling an onion; each copy in an intake log | 12; 4 | With the next row, about the workers' measured 25, 15 and 15 µs. |
| each end of a call; each byte of it | 30; 0.0014 | The first is a guess, and the second is `multiplex`'s measured cost. |

Nothing was fitted to the latencies below. After the first run, which was 0.6 s slower, we removed the random delays that stand for work in schedules without a budget. We also added the stand-in for the lobby.

### Options that we rejected

- **Tiny machines with true costs,** as in a scale model of real processes. Today's controller has absolute limits: it sheds nobody under a quota of 30,000, and counts no fewer than 0.001 cores. So the gateway is told its real cores, and the edition has the real capacity.
- **Batches as they are.** The gateway takes a full batch of 64 as the sign of a queue, and 64 simulated requests are two seconds' worth. So the socket returns one at a time, and fills the batch with datagrams that the gateway ignores.
- **Charging cells by their length.** A cell of a hundred onions is mostly padding. Its onions are counted from the ledger instead, and a tenth is added.
- **Leaving out the lobby.** Dials then took most of an overloaded gateway's time, and 8% to 16% got in at twice the load, against 19% to 35% with the stand-in.

## The figures

"Real" is the real programs at commit 6c501405, in network namespaces with a twenty-fifth or a tenth of the reference machine. Most of those cases ran once, and some on a busy host.
The simulator ran the code of e9b45b2a. Times are the 99.9% latency in seconds, and sizes are those of the reference cluster.

| case | real | simulated |
|---|---|---|
| 10,000,000, calm | 8.1 to 9.4; commit at 5.4 to 6.4 | 9.0; commit at 6.3 |
| one machine of position 1 with a quarter of its link, three rounds | 43.9, abort, 20.6; and 29.0, abort, abort | 26 to 42; an abort in four runs of six, and otherwise 27 to 29; 23 to 29 |
| 5,000,000 and a lost zone, and the round after | 9.6, 10.3 | 9.6, 9.4 |
| the same with 1% loss | 22.5, 20.7 | 22.7, 18.2 |

The last two simulated rows still had the random delays.

In the next tables, a load of 1 is the most that was carried. That is 1.72 cores for each real gateway, which has large fixed costs at a tenth of the scale, and 0.7 for a simulated one. It is 525 Mbit/s for the links of both.
The figures are the percent of the clients that got into each round of the shortage, and A is an abort. The simulated ones are the range of three runs.

| load on the gateways' cores | real | simulated | slowest outcome, s | never told, of 900 clients' uploads |
|---|---|---|---|---|
| 1.25 | 100, 94, 96, 68 | 97–98, 54–56, 56–58, 67–70, 72–73, 92–94 | 65–70 | 0 |
| 1.5 (real: 1.56) | 100, 57, 83, 68, 68, 77 | 80–81, 39–41, 44–46, 68–70, 67–68, 63–64 | 97–99 | 0 |
| 2 | 100, 48, 62, 51, 41, 43 | 57, 19–20, 19–22, 19–20, 20–27, 27–35 | 166 | 0 |
| 3 | 54, 0.5, 6, 18, 27, 31 | 36, 7–8, 6–8, 5–6, 3–5, 4–5 | 195–214 | 0 |
| 10 | | 11–12, and then under 1 | 242–256 | 818–824 |

| load on position 1's links | real | simulated | slowest outcome, s |
|---|---|---|---|
| 1.25 | 100, A, 48, 69, 55, 60 | 100, 72–100, and then 100 in 15 to 17 s | 17–39 |
| 1.5 (real: 1.56) | A, A, A, A, A, 97 | 100, 39–47, 28–92, 89–100, 99–100, 100 | 41–62 |
| 2 | A, A, A, A, 7, 12 | A or 13, 5–6, 14–22, 7–85, 20–87, 28–91 | 70–105 |
| 3 | six aborts | A, 1, 8–10, 37–60, 41–64, 25–51 | 93–95 |
| 10 | | five aborts, 3–4 | 165 |

The clients stop uploading after the sixth round, and wait for four more periods. The real runs ended sooner, with 47,027 and 24,479 uploads untold at a load of 3. No simulated run broke a check of safety.

At commit 330c0dfc, which has the workers' probe, one run had nine machines with a spare, and one with a quarter of its link. A calm round took 11.4 s, and the next four 28.8, 11.3, 22.1 and 22.7 s. The last three committed within 10 s, so the outcomes were what was late.

## Where the model differs

- **It is kinder to full links.** Its ledger sends nothing, so it never stalls, and a TCP connection recovers at once when a queue has room. A pass here does not show that the real programs survive full links.
- **It is harsher on short cores.** Its load of 1 has no slack: at 1.1, a round takes only 69%. Its gateway does not see the queue of its TLS messages, and the pauses between Hellos are too short by the scale. The overload tests of real processes give 70%, 45% and 10% at loads of 1, 1.5 and 3.
- **Limits that count uploads or bytes are off by the scale:** `congestingUploads`, `fewUploads`, `spareRepeats`, `WorkOn`, and the replicas' floor. Rules in ratios and times carry over.
- A worker peels only after it has fetched its shard, a call's progress shows only as heartbeats, and disks take no more time than without a budget.
- Three or six machines stand for thirty, so one slow machine is a larger part of its position.

## The tests

`sim.TestBugGatewaysCarryWhatFitsInAnOverload` has a load of 3, and `sim.TestBugLinksCarryWhatFitsInAnOverload` a load of 10. Links at 3 met the targets in one run of seven, so that case cannot be an expected failure.
`-loads` and `-cold` run the other cases, and then check only safety. That sweep is a flag and not a benchmark, since `testing/synctest` takes only a test.
