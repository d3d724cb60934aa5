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

## The generator's cost

On crowded cores, 200,000 datagram clients took 53 µs and 4.2 KB each, of which 2.2 KB were live. That run's warm-up round took only 94,654 onions, and we did not keep its record. The kernel had 26% of the time, and wrapping
onions 13%. A third copy of each outcome had made the slice of parked outcomes grow, so they are now in pages, and a timer now takes 4 bytes in place of 16.
Then, on two cores with nothing else to do, they took 44 µs and 4.4 KB at the peak, the run started in 17 s, and every upload got in, in the warm-up too. So the pages showed no gain in that run.
The targets of 2 KB and 40 µs are still missed. A client's live memory is its machine (860 B), two parked outcomes (300), its onion (290), two rounds of reply keys (190) and its requests (160).
Opening responses one at a time leaves about 1 KB of garbage in each round.
