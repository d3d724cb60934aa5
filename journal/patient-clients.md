# The client under overload, and version 7 of the protocol

[The prototype](one-overload-controller.md#the-prototypes) showed that no control law helps while the clients that were left out use up the gateways. This page is the client's half.
**Outcomes now come within four periods at a load of 3. The dials of clients that hear nothing remain, and they cost the target for the fourth round on cores.**

All figures are from [the simulator](simulated-budgets.md), with `go test ./test/sim -tags full -run InAnOverload -v -loads 2,3`. We added counters for each kind of request.

## The problem

With a third of the cores, 900 clients sent about 9,200 requests for keys, 3,700 claims and 800 dials in ten periods. A client that heard nothing asked for keys four times in each period, and it held back its claims until one was answered.
It could not learn the share, since only an Answer carried that.

## The protocol

| change | options | choice |
|---|---|---|
| An Outcome carries the share. | The prototype masked one more byte, which anyone on the path could change. A tag would cost 16 bytes in four datagrams of each round. | The share goes in the clear, and is XORed into the nonce. The reply's own tag then authenticates it. A round costs 4 bytes more. |
| *Congested* | The share 254 doubled as this flag. | It is a spare bit of the Answer's status. |
| The draw | A hash for each block of four rounds puts no bound on the wait. With the prototype's fixed step, two partners whose steps are close may not meet for over a hundred rounds, by calculation. | Stratified sampling, with a new offset for each cycle of eight rounds. At a share of an eighth, the longest wait is 14 rounds. |

The rota has a cost, by calculation. About an eighth of the clients begin a turn in each round, and each asks for keys. With blocks that was at most a sixteenth.

We first ignored the share in a hedged claim's Outcome, since a stolen gateway could otherwise silence other gateways' clients. But that copy often comes first, and 607 of 1,000 clients then uploaded at a share of a quarter.
Now the client takes it, and asks its own gateway for keys if that would leave it out.

**No refusal became final.** A signature on the share proves only that the client should not have uploaded. A stolen gateway can still submit the onion under a ticket of its own, and withhold the reply. So only a statement about the onion will do, and that is the existing proof.

## The client's rules

- If two long requests are unanswered and S is over P/30, the client asks for keys once in a round, and does not hold back its claim. A claim is cheaper, ends a wait, and brings the share.
- Under overload, an Outcome by datagram calls off the dial.
- A congested client skips its first repeat, and not its last. Its five tries then reach five gateways, so the rule that chose the fifth is gone.
- One rule, the first quarter of each round, replaces two for the claims of an onion that was probably left out.
- A TLS client doubts a share after 16 to 24 rounds without service. That replaces two timers.
- Three more rules are gone, because no test noticed their loss: the early request for keys after silence, the spare connection that was kept in an overload, and congestion after three lost datagrams.

## Results

These are ranges of three runs, with the controller of commit 8df19bba. "Before" has the client of ebd49411, which already takes the share from Outcomes. The percent of the clients that got in is for the shortage's fourth, fifth and sixth rounds.

| case | client | percent in | slowest outcome, s | requests for keys | dials |
|---|---|---|--:|--:|--:|
| cores, load 2; target 33 | before | 35–40, 36–39, 48–53 | 75–100 | 2,570–2,900 | 300–390 |
| | after | 33–41, 33–38, 48–50 | 68–71 | 1,360–1,540 | 280–360 |
| cores, load 3; target 22 | before | 10–13, 12–17, 20–23 | 135–165 | 4,990–5,320 | 610–730 |
| | after | 8–13, 25–26, 26–28 | 99–100 | 2,150–2,240 | 530–550 |
| | after, ignoring the Outcomes' share | 3–4, 7–10, 16–23 | 101–128 | 3,110–3,350 | 780–820 |
| | after, with no dial for 16 periods (one run) | 23, 28, 31 | 97 | 1,810 | 42 |
| links, load 3; target 22 | before | 30–38, 28–49, 34–47 | 74–94 | 3,000–3,190 | 560–580 |
| | after | 22–31, 22–33, 30–34 | 48–82 | 2,010–2,070 | 630–760 |
| | after, with no dial for 16 periods (one run) | 38, 39, 48 | 38 | 1,680 | 190 |

- **On links the new client carries fewer.** In six more runs each, the three rounds averaged 31% with the single request for keys, and 35% without it. Fewer Answers call off fewer dials. We kept it, because links meet the target either way, and cores gain more.
- At a load of 10, in one run each, the slowest outcome fell from 228 to 188 s on cores, where nobody gets in after the first round, and from 125 to 97 s on links. A cold start did not change.

## What was tried and not kept

| idea | result |
|---|---|
| No dial for 16 periods after any datagram | It is the largest gain, as the table shows, and the first round on links commits. But a client that hears nothing cannot tell an overload from blocked datagrams, and `TestUDPIsBlockedForHalfTheClientsAtOnce` allows it two lost rounds. |
| Dial as late as that test allows | Dials fell from 595 to 322, in one run. The fourth round gained 4 points on cores and lost 5 on links, and nearly every blocked client would lose two rounds. |
| Wait 6 to 12 periods after an Answer in congestion | No gain. The clients that dial have had no Answer. |
| One request for keys, or claims first, whatever S is | In `TestACrowdRecoversFromCongestion`, 93% had replies in the first round after the trouble with the first, and 98% with the second, where 99% must. |
| One repeat of an upload under overload, and not two | No gain. |
| A client that is left out asks every 5 or 6 periods, and not every 2 to 6 | Up to 4 points on cores, within the noise. |

So the requests of clients that are left out have a budget for each client, and none for all together. It cannot fall with the share while everybody must be back within nine rounds.

We switched off about twenty rules in turn, and over half broke a test. Those that we kept although none broke are for a zero share from a stolen gateway, for the outcomes after a stall, and for claims on a lossy path.

## Size

`session/core` has 2,886 lines, and had 2,887. Its comments no longer repeat the timetable. Without comments and blank lines it grew from 2,157 to 2,176, with the [third zone](lost-zone.md) and the share in Outcomes.

## Tests that were replaced

| test | change |
|---|---|
| `session.TestOneLostAnswerDoesNotMakeAWaryClientWaitAPeriod` | It is now `...ACongestedClient...`, and lost claims cause the congestion. It still fails if bug 276 is put back. |
| `core.TestAWaryClientUploadsWhereItsLastOutcomeCameFrom`, `TestAWaryTLSClientSoonChecksItsGatewayAgain` | Only their names changed. |
| Tests that set or expected the share 254 | They use the flag. |
| `session.TestAHostileGatewayIsLeft/unknown_status` | It sends 31, since 55 is now *stalled* with the flag. |
