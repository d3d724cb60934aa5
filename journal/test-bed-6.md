# The test bed for version 6

Version 6 changed four things that the load generator and the checker relied on. A response no longer names its request. An onion is bound to a shard
that a gateway names. No refusal is final. And a client may stay silent because of the share. [The runs](#the-runs) are at the end.

## Finding a response's client

In version 5 the generator put the client's number into the request's ID. A response now shows only the first byte of its request's nonce.

| option | why not |
|---|---|
| An address for each client | It is there on loopback, but a flood has thousands of clients in a prefix of 254 addresses, and a fleet's host has one address. |
| A socket for each client | A process may hold 20,000 files, and has 250,000 clients. |
| The generator chooses the nonce's first byte, to number 256 clients at each socket | It needs thousands of sockets, and so epoll, which the gateways would pay for on loopback. A Welcome's first byte comes from HPKE, and cannot be chosen. |
| **A table of the requests that are still owed a response,** by address, socket, gateway and first byte | Chosen. If several fit, decryption decides. |

The first three were only reasoned about. The table leaves the nonces random and the state machine unchanged. A request leaves it when it has had the responses that
it paid for, so it holds two for each client in a calm round, and its lookups took 3% of the generator's time. It also gave a new rule for nothing: a datagram that is not
in the table is one that nobody paid for. That is stricter than counting an address's bytes, since an earlier loss leaves no credit for a later excess.

## Building onions before the shard is known

The generator builds a round's onions while the servers are idle. Building each when it is due would compete with the gateways' intake. So it builds for the shard that the
client was last told, or else for the one that its first gateway probably names, and builds again if the machine holds another by then. The copy of an onion must name its
victim's shard, and the two can be in different processes, so both use a shard that follows from the victim's number.

## The checker's rules

| version 5 | version 6 | seen to fail in |
|---|---|---|
| *refused included*, and the tests of final refusals: `TestOnlyAFinalRefusalExcusesAnUndeliveredOutcome`, `TestAFinalRefusalMustShowOnTheWire`, `TestARefusalBeforeAnyUploadIsNotTheUploads` | No refusal excuses a missing outcome (*never told*). A denial needs a proof or two gateways (*hasty denial*). | `TestEveryUploaderMustLearnItsOutcome`, `TestADenialIsFinalOnlyWithAProofOrFromTwoGateways`, `TestTheSecondGatewayMustDenyFirst` |
| `TestARefusalAndAnotherGatewaysDenialMustBeDelivered` | the same rule, in both directions | `TestARefusalCountsAsTheDenialOfTheOnlyGatewayThatHadTheOnion` |
| One denial on the wire counted as an outcome. | *unconfirmed* | the same tests |
| *full without a flood* | The loser of a draw need not hear *full*, so in a run without faults *entered* and then *not included* counts too. | `TestOnlyAFloodOrAFaultExcusesALostDraw` |
| *bad accepted*: a malformed frame had to be refused as such | It must get no response. | `TestEachViolationIsReported` |
| *junk opened* told three layers apart | **It tells two,** since position 2 adds no tag. | the same |
| none | *off timetable* | `TestTheClientLibraryMustKeepToTheTimetable` |
| none | *amplified* | `TestAnUnpaidDatagramIsAViolationUnlessTheNetworkMayHaveCopiedIt`, `load.TestADatagramThatNoRequestPaidForIsRecorded` |

Other tests and their successors: `load.TestAnIssuedGreetingEqualsARealOne` became `TestAnIssuedWelcomeEqualsARealOne`. `load.TestARequestIsFoundUntilItIsForgotten` became
`TestARequestIsKeptWhileItIsOwedAResponseOrHeld` and `TestClientsThatShareAnAddressGetTheirOwnReplies`. `bench.TestClientsWithIssuedTicketsFallBackToTLS` became
`TestClientsWhoseDatagramsAreLostUseTLS`, which still demands every reply.

These guesses were wrong:

- We took the timetable's bound from the paper: six long and nine short requests. Clients broke it in two tests. It had no try at home, and no client on both transports.
  We then derived 8 and 10 from the specification, while the state machine gained further moments. It then stated 12 and 12, and later 16 and 16, which the checker enforces.
- An issued ticket tells a machine that datagrams work. With every datagram lost, 297 of 300 clients then missed their first round, which a real newcomer reaches over TLS after 1.25 s.
  A ticket is now issued only if a round trip survives the emulated link.
- We compared the number of questions for keys between issued and real clients, and 13% of the real ones asked more. We believe that their first handshake had timed out on crowded cores, so that they
  had joined at another gateway, and later tried home. Issued clients never do that. We dropped this figure, which was new, from the comparison.
- A client that the workload pins to one gateway believes that it has asked others, and so accepted 124 denials too soon. A hostile client that keeps to one gateway is exempt from the two rules on denials.
- A direct run never collected the outcomes of late uploads, which had been finally refused in version 5.

## The runs

These ran on an AMD EPYC with IFMA, on one to three cores that servers and generator shared, while the machine's other cores and its disk were busy. So most workloads were scaled down, with noise at 15% of the
clients. Each ran once. "Before" is 3a81626d, on as many cores, and mostly at the same time. Latency is the worst round's 99.9th percentile, and "in" is the worst round's share of the on-time uploads. Only the first `flood` had violations.

| workload | clients, cores | commit | latency, s | in, % | before: latency, s | in, % |
|---|---|---|--:|--:|--:|--:|
| `moving` | 100,000, 2 | 948fdb16 | 3.19 | 100 | | |
| the same without moves | 100,000, 2 | 948fdb16 | 2.88 | 100 | | |
| `half-gateways-cut` | 20,000, 5 shared with tests | ca09f80f | 27.0 | 98.1 | | |
| `half-gateways-cut` | 20,000, 2 | 9aa6da0a | 29.7 | 98.8 | | |
| `flood`, with a tenth of the handshakes real | 100,000, 3 | da88695b | 32.5 | **71.7** | | |
| the same | 10,000, 1 | c134bb07 | **4.07** | 98.6 | 2.98 | 98.3 |
| `hostile`, with a tenth real | 100,000, 2 | da88695b | void: the generator fell 75 s behind | 86.2 | | |
| `hostile` | 10,000, 1 | 3f336039 | 4.69 | 98.6 | 6.26 | 97.9 |
| `failover` | 300,000, 3 | da88695b | 13.1 | 100 | | |
| `failover` | 20,000, 1 | c134bb07 | **3.69** | 100 | 3.01 | 100 |
| `storm`, without dedicated cores | 10,000, 1 | c134bb07 | **2.85** | 100 | 2.43 | 100 |
| `lossy` | 20,000, 1 | c134bb07 | 1.41 | 100 | 1.90 | 100 |
| `faults` | 10,000, 1 | 3f336039 | **8.19** | 100 | 7.33 | 99.99 |
| `zones`, with a tenth real | 30,000, 2 | 4a06df46 | 5.05 | **99.15** | | |
| the same | 30,000, 2 | 9aa6da0a | **21.1** | **91.5** | | |

- **Changing addresses added 0.31 s,** against a limit of 0.7. The three rounds differed by 0.31, 0.45 and 0.12 s.
- **With half the gateways cut, nobody was refused as *full*.** Uploads were left out when every repeat met a silent gateway. Some TLS clients needed 65 s to reach a live one.
- **The first `flood` found two bugs.** The generator was up to 15 s late, so its shares are unsound, but the record showed both. The loser of a draw heard only *entered*, and its late claims were dropped,
  which gave 1,252,228 violations. And one slow round made every client wary, so that it did not leave a gateway that was then killed. Now a loser's repeat gets *full*, and being wary thins no uploads. We did not repeat the run at full size.
  At a tenth of the size neither version reaches the workload's 99.9%, which we have not explained.
- **The first `zones` missed its 99.9% in round 9.** The clients of a lost zone skipped repeats, reached a live gateway about 1.2 s before the deadline, and lost its draw. That run was before the second of those fixes.
- **The second `zones` passed round 9, and failed round 5, for a reason that we have not found.** The zones of round 2 had just been repaired. Their replicas in positions 2 and 3 waited for over 20 s to join their ledgers, and position 1 told
  clients *stalled* at the deadline. Its first output came after 10 s, and only then did round 5's faults begin. All three positions were slow at once, so the shared disk or the two cores may be the cause.
- **TLS clients recover later than before** in `faults` and `storm`. In round 9 of `faults` their gateway was paused, and they first asked at 7 s, because earlier faults had raised its expected delivery time.
  That round took 8.2 s against 4.2, while 14 of the 18 rounds were faster than before. After `storm`, 99.9% had reconnected in 2.8 s against 1.9; we did not trace that. In the small `failover`, TLS clients took 3.7 s against 3.8.
  In the large one they were 4.4 and 7.5 s later than in a calm round, against a limit of 3, with three cores for 7,500 handshakes. Datagram clients lost at most 0.2 s.
- `launch` needs eight cores, so it is not among these runs.

The first runs of the tests with real processes failed in these ways. Five failures led to the changes above: the flood's refusals, the pinned clients, the issued clients' questions, the lost datagrams and the timetable's bound.
`TestChangeMachines`, `TestChangeRestart` and `TestChangeStolen` failed on both transports while nine networks shared five cores, and two of those made gateways lower the share. Gateways with small quotas no longer do.
`TestChangeMachines` and `TestChangeReplica` failed once each beside a run of 200,000 clients, with the generator 0.9 s late. All of them passed once their cores were not shared so heavily.

## The regressions, one by one

These runs followed, on the same machine. Each ran once, and all are listed. "Before" is from the table above, unless it says otherwise.

| workload | clients, cores | commit | latency, s | in, % | before: latency, s | in, % |
|---|---|---|--:|--:|--:|--:|
| `zones`, rounds 1 to 6 | 30,000, 2 | 9e802c99 | 5.67 | 100 | | |
| its first faults, with twelve busy loops for 25 s from the repair | 30,000, 2 | 9e802c99 | **aborted** | 9.0 | aborted, run next | 0.8 |
| `zones`, with builds and tests on its cores in rounds 1 to 3 | 30,000, 2 | 1a31093c | **two aborted, and one stalled** | 0 | | |
| rounds 4 to 11 of that run | | | 8.92 | 100 | | |
| `half-gateways-cut` | 20,000, 1 | 1a31093c | 32.4 | 98.9 | | 99.0 |
| `faults`, at times beside builds | 10,000, 1 | 1a31093c | **9.52** | 100 | 7.33 | 99.99 |
| `storm` | 10,000, 1 | 4a6c8e01 | **2.96** | 100 | 2.43 | 100 |
| `flood`, with a tenth real | 100,000, 3 | 1a31093c | void: the generator fell 54 s behind | | | |
| the same | 30,000, 3 | 4a6c8e01 | 1.89 | 100 | | |
| `failover` | 300,000, 3 | 4a6c8e01 | **11.1** | 100 | | |

### The stall in `zones`

We found no fault in the transport, the epochs or the ledger, and believe that the run lacked processor time. We cannot say what took it.

- Round 5 took 5.67 s in both later runs, with every upload in. In the first of them, the zones had been down as the workload prescribes.
- In the bad run the generator, which does not wait for a disk, dropped 32,313 datagrams. Another run used the same disk meanwhile, and its rounds took under 1 s. The servers used no more processor time than in a good run: 21.0 s a round, against 22.3 and 19.2.
- Twelve processes start just as the uploads begin. For 4 s the nodes and the generator then take three quarters of two cores, so there is little to spare.
- Busy loops at that moment gave the same warnings, the same late Answers and the same dials, and version 5 fared no better. Our own builds stalled a calm round in that way too, when we had pinned them wrongly.

Such a stall outlasts its cause: both versions aborted the round although the loops had ended 11 s after its deadline. In version 6, the 3,000 TLS clients went on dialling one gateway after another, with up to 500 handshakes a second, of which both ends ran on those two cores. The datagram clients that we traced did not dial.

### Silent gateways

The figures are from the crowd model in `core`. "Left out" is for round 6 of the slow round on a narrow link, of 2,000 clients, on eight seeds. Its test allows 20, on the first seed.

| change | gain | left out |
|---|---|---|
| None | | 1 to 32, 15 on average |
| A TLS client claims between E/4 and E/2, to see that its gateway is alive. Rejected. | | 36 on the first seed. The crowd's hedged claims delayed the responses, so that over half of those clients dialled in a calm round. |
| It does so between E/8 and E/4, unless it is wary. | With E = 7 s and a commit at 4 s, a silent gateway adds 0.04 s, and not 5.7. | 0 to 27, 18 on average |
| A wary client's first repeat goes to the next gateway. Rejected. | With half the gateways cut, the second round leaves out 9 of 4,000 datagram clients, and not 17. | 0 to 39, 22 |
| Instead, its last repeat goes to the gateway that last responded. | 5, and not 17 | 0 to 26, 17 |
| The three requests for keys are P/15 apart, and not P/18. | One burst of outcomes drops all three less often. P/16 left out 12 on average. | 0 to 20, 8 |
| A wary TLS client claims early too. Rejected. | | 1 to 33, 22 |
| It leaves that claim out for only two periods. | See below. | 0 to 20, 8 |

The early claim is sent only if E is over 4.5 s. We began with 3 s, but a large network's calm rounds take up to 4 s, and the session's tests rightly demand that those cost a TLS client no claim. Below that limit a silent gateway still costs up to E/4 and a second beyond E.

`half-gateways-cut` now left out 216 and 56 in its first two rounds. It was 230 and 172 with the sixth try alone, and 204 and 44 in version 5.
**The first form of the early claim did nothing for `faults`:** round 5 had made the clients wary, so in round 9 they still first asked after 8 to 9 s. Commit 4a6c8e01 corrects that, as `TestAWaryTLSClientSoonChecksItsGatewayAgain` shows. We did not run `faults` again.

**A TLS client whose next four gateways are silent too still needs over a minute.** Version 5 has the same timeouts: 3, 6, 12 and 24 s, with pauses. Doubling only from the second timeout, with shorter pauses, took the model's 66 s to 38. But a storm of 100,000 clients with a backlog of 4,096 then took 78 s in place of 48, so we kept the timeouts.

**`failover` still misses its 3 s for TLS clients.** The paused gateway added about 5.5 s, where it had added 7.5, and the killed one about 4.7 s, against 4.4. A reset needs no timeout, so we believe that
most of this is 7,500 handshakes, with both ends on the three cores that are mixing the round. We have no run of version 5 at this size on three cores.

**`storm`** is slower for TLS clients, at 2.96 s against 1.96, and faster for the others, at 1.22 against 2.43. We believe that this is because handshakes now rest while requests wait, and did not test that.

### The flood's own clients are not all told

The second `flood` at full size had 223,304 violations, all *unconfirmed* or *never told*. The record shows that each of the 100,000 regular clients that uploaded learnt its outcome, in every round. Those that did not belong to the flood.
Version 5's *full* was final. Now each of about 400,000 losers in a round must claim, and gateways drop most claims of busy prefixes on purpose. The generator was also late by tens of seconds, so we cannot say how much is its share.
At 30,000 clients on the same number of cores the generator kept up, every honest upload got in, and there was no violation.
The checker demands an outcome for a hostile client that claims. We left that rule as it is, so the workload fails at this size, on three cores. A gateway that could deny an onion without a lookup would close the gap.

### Editions behind a firewall

They do fall back: the second try, and every third after it, is inside TLS. `session.TestFollowingEditions` had a firewall that resets plain requests, and now has one that swallows them too, which costs 40 s more.

## The generator's cost

On crowded cores, 200,000 datagram clients took 53 µs and 4.2 KB each, of which 2.2 KB were live. That run's warm-up round took only 94,654 onions, and we did not keep its record. The kernel had 26% of the time, and wrapping
onions 13%. A third copy of each outcome had made the slice of parked outcomes grow, so they are now in pages, and a timer now takes 4 bytes in place of 16.
Then, on two cores with nothing else to do, they took 44 µs and 4.4 KB at the peak, the run started in 17 s, and every upload got in, in the warm-up too. So the pages showed no gain in that run.
The targets of 2 KB and 40 µs are still missed. A client's live memory is its machine (860 B), two parked outcomes (300), its onion (290), two rounds of reply keys (190) and its requests (160).
Opening responses one at a time leaves about 1 KB of garbage in each round.
