# Narrow links: call the hedged claims off in time, and refuse where we were silent

**At 1.25 times what position 1's links carry, every round now takes everybody, within 11 s. At 1.5 and 2 times, about two thirds of what fits gets in from the fourth round. At 3 times the position still collapses, as it does behind a tunnel that hides its queue.**

## The problem

[The controller](one-overload-controller.md) had run only in the simulator, which keeps typed paces. On [the scale model](scale-model.md) without them, `overload-links` lost its second and third rounds, and took a fifth of the clients in the next three.

We counted the packets on one machine's port, by kind. The link carries 3,696 a second each way, and a large packet counts as several. These are the incoming ones, in seconds from the shortage's first deadline.

| time | uploads, keys | claims | clients' TCP | servers | what happens |
|---|--:|--:|--:|--:|---|
| −14 | 1,030 | 0 | 230 | 720 | The uploads fit well. |
| −6 | 1,010 | 1,470 | 200 | 820 | The hedged claims fill the link, and the logs' copies fall behind. |
| +6 | 0 | 1,330 | 870 | 300 | Everybody claims, and TLS clients dial. The commit comes at 16 s, and not at 6.5. |
| +20 | 1,570 | 820 | 500 | 800 | The next intake meets those outcomes. Its logs confirm nothing, so no upload is answered. |
| +32 | 110 | 30 | 2,970 | 580 | Every client has had four silences, and dials. That lasts for two more periods. |

So there are two causes.

1. **The link that fills is the incoming one, and a gateway sees only the outgoing queue.** It said *congested* 21 s after the deadline. The load itself fits: the second copies' claims make a third of it.
2. **A gateway whose logs lagged was silent.** That is the dearest response. The client repeats its upload five times and then dials, and it never hears *congested* or the share.

## The choice

- **The Answers measure the link.** They leave in batches, so the time for which the queue is busy gives the link's speed within 3 s of the first uploads. A calm model is busy for 7% to 12% of the upload time, and one at 1.25 for 24% to 32%.
  From 20% on, the gateway reports congestion at once. If most gateways do, their Answers call the hedged claims off. That leaves nobody out, and is measured again in each round.
- **The wait for the logs is bounded.** If the position and this link are congested, and an eighth of the gateway's capacity waits, new uploads are refused as *busy*, and repeats are answered *entered*.
  Slow disks or one narrow link cause no refusal, and neither does a flood that has used up the quota. A flood from few prefixes has [only its own uploads refused](bugs/bug-682-a-jam-favours-a-flood.md).
- **The controller does not repeat a cut that nobody has heard.** An aborted round's Outcomes come too late, so its cut acts a round later. The first cut also follows the confirmed uploads down to 0.4, where it stopped at 0.65.

## Results

These are three runs each of `overload-links` with other factors. Three to six runs shared five cores, and some rounds had under half an idle core. The figures are the percent of the clients that got in, and A is an abort. None had a violation.

| load | target | rounds | 99.9% latency from the fourth round, s |
|---|--:|---|---|
| 1.25 | 53 | 100 in all six, in all three runs | 10.1 to 11.1, as in the first three |
| 1.5 | 44 | 93, 4, 75, 65, 81, 93; and 97, 2, 76, 65, 81, 93; and 96, 3, 50, 47, 47, 66 | 6.3 to 11.5 |
| 2 | 33.3 | A, 5, 6, 35, 33, 33; and A, A, 3, 36, 35, 47; and A, 6, 27, 37, 33, 43 | 6.0 to 9.1 |

At a load of 2, two runs had a round that missed the target by up to half a point. No gateway reported congestion in one calm run of four rounds, or in one of `zone-loss`.

From a cold start, with every handshake made within 60 s, one run at 1.25 took everybody in all six rounds, in 15.6 s and then 13.2. One at 2 took A, 16, 39, 42, 57 and 69%. Its last two rounds took 21 and 18 s, which sheds nobody.

## What each part gains

Each row is one run of five rounds, with the percent of the clients that got in. A is an abort.

| load | variant | rounds |
|---|---|---|
| 1.25 | before | 97, A, 2, 17, 18 |
| 1.25 | congestion ends only at half of the level at which it begins | 100, A, A, 19, 26 |
| 1.25 | congested once the logs lag by 1.5 s; repeats are answered; Outcomes say *congested* too | 100, 13, 64, 58, 73 |
| 1.25 | congested by the Answers' queue, and in Outcomes | 100 in all five |
| 2 | before; the host was too busy | all five stalled, and 4,158 accepted onions had no outcome |
| 2 | congested from the first uploads, and silent; the host was too busy | A, A, 7, 26, 27 |
| 2 | the same, and repeats are answered | A, A, 3, 28, 27 |
| 2 | the same, and new uploads are refused | 48, 4, 31, 37, 36 |
| 2 | the first two parts, as they are now | A, A, 5, 28, 27 |
| 2 | and the controller's part | A, A, 7, 36, 34 |

The row with 48% had a bug that reported congestion at the very first batch, and it refused from 1.5 s of lag on. So an earlier and tighter bound would gain more. We did not find one that a slow disk could not trigger.

## What failed

- **Saying *congested* in Outcomes,** as a share of 254. It comes too late for the first round, and leaves 0.4% of the clients out of every congested one.
- **A model of half the size.** The servers' fixed traffic is about 160 packets a second, and twice that in trouble. It then takes a quarter of the link at a load of 2, and nothing recovers.
- **A congested gateway that never says *stalled* or *elsewhere*,** like one that is short of cores. The handshakes did not fall, at a load of 2 or 3.
- **Two TLS handshakes a second** while congested. At a load of 3 they fell from 1,000 a period to 50, and the dials still took a third of the link.
- **A socket queue of a quarter of the length,** for gateways that are short of cores, in the simulator. The fourth round at a load of 3 took 13% and 17% in place of 10% to 12%, but outcomes took up to 156 s in place of 100.

## What is still missed

- **At 3 times, the uploads alone fill the incoming link.** The ledger shares it, and stalls. Clients then lack keys, ask for them and dial, and no round committed in four runs of five rounds. The link has room for 3.5 packets from each client in a period, and a client that hears nothing sends over ten.
  A gateway cannot slow that down. Servers would need a link or a class of traffic of their own. The model is also harsher than a cluster here, since the fixed traffic weighs 25 times as much.
- **The first round at 1.5 takes 30 s, and once took 59,** and costs most of the second.
- **The signal needs a queue on the gateway's own machine, and datagram clients.** **On thirty machines with 10,000,000 clients it did not fire, and the first rounds collapsed as they did here.** The limit there was a tunnel, which drops packets and shows no queue.
  No gateway warned of a full link, and 78 of 90 warned of late logs. For 20 s after the second measured deadline, a machine received about 50,000 packets a second, which was its limit, and TCP sent up to 3,200 a second again.
  Their mean size was 270 to 510 bytes, so most were the clients'. The counters do not tell claims from dials. The retransmissions of a gateway's own connections might show such a link; we have not tried that.
- **The simulator does not reach the first two parts,** since they need 1,000 uploads at a gateway.
- Gateways with a tenth of the cores that they need still leave their uploaders untold: 32,658 of them at the end of one run of five rounds ([bug 33](bugs/bug-33-overload.md)).
- The code grew by about 60 lines. The spinning probe and the starved mode remain.

## The gateways' cores

`overload-gateways` was no overload, so we found its factor again. A gateway with 33,333 clients carried them all with 0.05 cores, in 12.7 s. It seems to need about 0.012 without any, so a load of N is taken to be 0.012 + 0.036/N cores.

The first cut left half of the clients out after 93% had got in, because the cost of an upload is measured with the hedged claims, and with cores to spare. It now keeps 62% of the confirmed uploads, if that is at most 1.35 times the estimate.
Each cell is one run, with no abort and no violation. From the fourth round on, all took under 12 s.

| load | target | before | with the 62%, before it had its bound | as it is now, on a busier host |
|---|--:|---|---|---|
| 1.25 | 53 | 93, 50, 50, 51, 65, 81 | 98, 60, 59, 60, 77 | 91, 53, 53, 54, 70 |
| 1.5 | 44 | 86, 40, 39, 40, 56, 73 | 87, 51, 50, 50, 66 | 77, 47, 46, 46, 57 |
| 2 | 33 | 68, 30, 30, 30, 33, 48 | 69, 41, 33, 36, 38 | 63, 34, 31, 33, 34 |

With 0.022 cores, which is a load of about 3.6, an earlier program took 33, 7, 16, 19 and 18%, and 7,026 uploaders had not been told their outcomes when the run ended. That shortage began before the gateways had measured a round.

In the simulator at a load of 3, half of the clients whose turn it is miss the fourth round for lack of keys. Their requests wait for over 2 s, or are dropped, behind the claims of those who were left out of the first. Accepting dials takes half of the second round's processor time.

## Tests

`gateway.TestANarrowLinkIsReportedBeforeTheHedgedClaims`, `TestUploadsAreRefusedOnlyIfTheLinksOfMostGatewaysKeepThemFromTheLogs`, `TestAJammedGatewayAnswersARepeatAtOnce` and `overload.TestACutThatNoClientHasHeardIsNotRepeated` are new.

| [weakened test](weakened-tests-decided.md#the-changes-that-came-with-protocol-7) | now |
|---|---|
| the simulator's expected failure on cores | It holds a load of 3 to the targets again. The fourth round takes 10% to 13%, where 22% would pass. |
| the same on links | It stays at 10. A load of 3 passes in some runs of the simulator. |
| `TestSheddingEndsAfterCongestionEvenIfRoundsStaySlow` | Each abort must halve the share, and the recovery begins under an eighth, as it first did. That showed a slower recovery than the old controller's, so the share now grows by 1.4 in a round, and not by 1.35. One abort does not cut to a quarter, which would miss the goodput at loads up to 2. |
| the two tests that check a cut later | They are unchanged. The cut acts on the same round as it used to, through the Outcomes. |
