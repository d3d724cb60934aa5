# The client's timetable

The code was added in c289904b and f01d0a67.

[Version 6](protocol-6.md) replaces polls, probes, the retry budget and the handover with fixed moments. This page says what a model did to the moments on paper.
Unless it says otherwise, a figure comes from `go test -tags full -v ./internal/device/session/core`. That is a deterministic discrete-event model: real state machines and real sealing, with TCP and the gateways reduced to their packets.

## What the timetable gives

| case | result |
|---|---|
| Calm, over six hours with their handshakes | 1,485 bytes a round with IPv4 headers. A real line against real gateways used 1,470 by datagram and 1,333 over TLS, or 128 and 116 MB a month (`TestTrafficPerMonth`) |
| 1% loss, 10,000 clients, commits by 1.5 s | all get in, 99.9% by 1.50 s, 1,485 bytes |
| 10% loss | all get in, 99.9% by 2.80 s, 1,645 bytes. At periods of 4 s and 1 s, at least 99.99% get in |
| One client in a hundred changes address in each round | 99.9% by 1.78 s, with the moves and without |
| A round is 0, 1, 3 or 12 s slower than expected | 0.01, 1.8, 3.1 and 7.2 claims for each client, and no dial |
| A zone falls silent at the deadline | the last datagram client has its reply 0.04 s after the commit, and the last TLS client 1.4 s after it |
| Three of six gateways are silent | all get in, with 2.2 long requests each in the first round |
| UDP is blocked for 250 of 500 clients | with S = 0 nobody loses a round. With S = 0.2 s, 213 lose one and 32 two; with S = 2 s, 229 and 98. That wait spreads the handshakes |
| The share is a fifth | 20.5% get in, for 0.44 long requests and 0.0007 dials a client-round. The slowest outcome, at the onset, took 19 s |
| Bug 187's schedule | the worst client loses 1 of 30 rounds. It was 25 |
| 60 outages of two periods | 2 handshakes |
| Size | 893 bytes a client among 30 gateways. The machine allocates nothing in a calm round, but the ciphers do when they get one message at a time |

**A slow round still makes everyone ask,** at doubling intervals, since a client cannot tell it from two lost copies. Moves cost nothing because the hedged claim now follows the deadline: only 1% × 0.9 s / 30 s of the clients move between it and the commit, which is under the 0.1% that the number ignores.

**The package did not shrink by half.** It has 2,375 lines, and had 2,486. About 400 of them are new work: the handshake by datagram, the fetching of files, the share, and the way home for datagram clients.
The rest stayed because each of version 5's tests stood for a fault that the plain timetable has too, as the next section shows.

## The timetable on paper collapses under congestion

`TestACrowdRecoversFromCongestion` puts 2,000 clients behind one link. It needs 99% of the replies in the first round after the trouble. Commit eca6888d has the first design. Each row adds one change to those above it.

| change | a squeeze | a squeeze on a narrow link | a slow round on a narrow link |
|---|--:|--:|--:|
| The paper's moments | 42.3% | 21.1% | 40.4%, and no better three rounds later |
| A client that has seen congestion is slow to dial; a dial that times out is not repeated for two periods; W is at least E/4 | 93.7% | 59.4% | 99.2% |
| After silence, ask for keys once more, between the line's own requests | 99.3% | 70.2% | |
| Claims for an onion that had no Answer wait for the next round's first half, even after one denial | | 84.0% | |
| Skip every second repeat of an upload | 100% | 82.9% | 100% |
| Suspect the ticket after 20 silences, not 10 | | 87.7% | |
| Do not try home while wary | | 92.7% | |
| Those claims also wait until an Answer has come | | 98.4% | |
| They go in the round's first fifth | 100% | 99.3% | 100% |

Dials were the main cause: one costs 12 packets, and the narrow link has 9 for each client in a period. We first blamed the repeats of uploads, and thinning them gained nothing.
It also did harm: in `flood`, one slow round made everybody wary, and only 72% left a gateway that was killed in the next. Commit 7ce55371 removes it, except under a share.

Later fixes left the narrow link at 98.8%, so we compared the rules for keys on four seeds, by the replies of 2,000 clients:

| rule | replies |
|---|---|
| Two requests, at T − 0.3 P and T − 0.2 P | 1,961 to 1,983 |
| Three requests, P/18 apart | 1,981 to 1,992 |
| Two, and the one after silence in the next round's first quarter | 1,972 to 1,993 |
| Both. Chosen, and later [spread to P/15](test-bed-6.md#silent-gateways) | 1,984 to 1,995 |

The paper also thinned a silent client's requests down to one in four periods. We did not build that. A client without keys cannot upload, so it already sends little, and the thinning would break P26's recovery in three rounds.

## Other things that went wrong

- **Blocked datagrams looked like congestion.** A block between the upload and the outcome causes a third claim, which made the client wary, and cost it three rounds. The wait before a dial now applies only if a datagram has come since.
- **Going home cost 15 of 23 rounds** at a gateway that answers but never serves. After leaving such a gateway, a client now waits 32 to 64 periods.
- **An entrant in a flood lost its round** if its gateway died in the last 5 s. Its last two repeats now follow the last draw.
- **After slow rounds a client waited for E,** although a gateway had already denied the round or refused the upload. The simulator found that.
- **Doubling left five claims in the half period that the simulator allows for a reply.** At 10% loss that would fail about every second full run, by calculation. An accepted onion's claims are now at most P/15 apart until then. That raised the claims of a round that is 12 s late from 4.9 to 7.2, and the bound from 12 to 16.
- **Five tries reach only four gateways.** With five of ten cut, `half-gateways-cut` left out 448 and 864 of 20,000 in two rounds, against 204 and 44 before. A sixth try should cut that sixfold, by calculation. It took the slow round on a narrow link to 98.8%, so a wary client skips it, which gives 99.3%.
- **TLS clients that the share left out dialled again and again,** since only being served ended their search. With 12,000 of them, real gateways never recovered. Such a client now tries one other gateway after 16 to 48 periods, and then one in 32 to 64.
  The cost is that a stolen gateway's false share can keep a TLS client out for up to 48 rounds, where version 5 left after 16. A share under a sixteenth is doubted within 14.
- **A fetch went first to gateways that had been removed,** while the one that had named the edition was in reach.

## A TLS client that is left out

No refusal is final, and *not included* had no proof, so such a client needed a second gateway. It must learn its outcome within three periods, also under overload.

| option | result |
|---|---|
| Every TLS client keeps two connections. | It would make both transports alike, but doubles the memory, the open files and the handshakes. Not built. |
| Dial a second gateway after the denial, and keep it while the share is low. | Built, and enough in the model. But at a real gateway in a sudden overload, a handshake cost as much as 15 rounds of that client. It remains as the fallback. |
| A Merkle tree over each reply table. | Every round would pay for it, and a path does not fit in an Outcome. Not built. |
| A replica looks the ID up at the workers, and signs that it is absent. | Chosen, in commit 3d6a09eb. It fits in the Outcome's proof, and costs one signature for each such client. A replica signs at most 10,000 a second. |

The signature names the shard, or a stolen gateway could ask about an onion in a shard that never had it. The gateways' cache of outcomes had that very flaw, and now goes by shard too.
A line reports a refused onion as *not included* when its round commits. Over TLS it used to report *missed* at the deadline.

## Proxies, and a real Tor

With `Proxied`, a dial may take 30 s and a response 5 s. On a modelled path with round trips of 1.8 to 3.6 s, that takes a client from up to 6 handshakes in 20 rounds to 1. Neither kind lost a round. `--socks5` sets it.

We ran two messengers through Debian's Tor 0.4.9.8, on a private network on loopback: three authorities that were also the relays and exits, against `deaddrop-lab dev --period 4s`.
They met by invitation, and an answer was delivered in 9 s. When the Tor client was stopped, the messenger said *offline*, and a message that was sent as Tor restarted was delivered in 12 s. Each messenger's only connection went to Tor, and it had no connected UDP socket.
Loopback has none of the public network's delays, so this shows that the SOCKS login and the protocol work, and not that the timeouts are right.
An exit whose policy accepts only 127.0.0.0/8 counts as no exit. Accept a range of ports at any address, and set `OutboundBindAddressExit 127.0.0.1`.

## Tests that were replaced

A test that is not listed kept its name and its limits, apart from counts of messages that version 6 does not have.

| version 5 | successor |
|---|---|
| `core`: `TestGatewaysOnAFailedHostAreAvoided`, `TestAFreshFailureOutweighsOldOnes`, `TestTheOnlyGatewayWithRoomIsSoonFound`, `TestAnUploadIsRepeatedOnceAndThenTriesEveryHostInTurn` | `TestAClientGoesRoundTheGatewaysZoneByZone` |
| `TestTheHedgedClaimGoesToAnotherZone`, `TestALateUploadIsHedgedAfterTheDeadline` | `TestTheHedgedClaimLeavesADeadBackup`, `TestTheHedgedClaim` |
| `TestClientsFillAGatewayThatHasComeBack` | `TestClientsGoBackToAGatewayThatHasRecovered` |
| `TestAWorkingConnectionIsKeptForHours` | `TestAChainAndAConnectionAreRenewedEveryTwoToFourHours` |
| `TestClientsDoNotAllLeaveAtOnceForLackOfAnnouncements`, `TestAnEditionThatOnlyNamesZonesMovesNoTLSClient` | `TestClientsDoNotAllLeaveAtOnceForLackOfKeys`, `TestAnEditionThatOnlyNamesZonesMovesNoClient` |
| the tests of *busy*, in busy_test.go | `TestUnderOverloadSilentClientsCostLittleAndEveryUploaderLearnsItsOutcome`, `TestAClientLeavesAGatewayThatKeepsPuttingItOff`, `TestALateOrReplayedAnswerReplacesNoNewerTicketOrShare` |
| the tests of the handover, in leave_test.go, slow_connection_test.go and busy_test.go | `TestATLSClientKeepsASilentConnectionOnWhichItsOutcomeIsOwed`, `TestCopiesOfAClaimReachTheOneGatewayThatAnswers` |
| the tests of the retry budget, in claim_test.go, and `TestLostClaimsAreRepeatedInTimeAfterManyUploads` | `TestLossCostsFewRoundsAndLittleTime`, `TestASlowRoundCostsFewClaims`. **Weaker:** after ten lost claims the next comes within about one period, or three where rounds take long, and not within half of one |
| `TestAClientThatHearsNothingSendsLittle` | `TestAClientThatHearsLittleSendsLittle`. Its limit is 16 datagrams a period, and was 14 |
| `TestADatagramClientClaimsAsLateAsItIsToldUpToHalfAPeriod` | `TestAClientClaimsAsLateAsItIsToldUpToHalfAPeriod` |
| `TestAnOutcomeMayComeUnderTheKeyOfAnyRecentRequest` | `TestAnOutcomeMayAnswerAnyRecentRequest`, for one period's 12 requests, and not 24 |
| `TestAnOutcomeEndsARequestOnceAndOnlyIfAuthentic`, `TestALateOrReplayedTicketReplacesNoNewerOne` | `TestAnOutcomeEndsARoundOnceAndOnlyIfAuthentic`, `TestALateOrReplayedAnswerReplacesNoNewerTicketOrShare` |
| `TestAnAnswerToAnOlderTicketDoesNotVouchForTheNewest`, `TestAHandshakeRestartsTheCountOfSilences` | `TestAClientWhoseTicketIsIgnoredGetsAnother` |
| `TestAClientThatIsOwedAReplyDialsAGatewayAtMostOnceInTwelvePeriods` | part of `TestAClientThatIsOwedAReplyTriesEveryGatewayInTime` |
| `TestAKeyIsGivenUpIfNoHandshakeRenewsIt` | the same name. The thief can now also offer its handshake key for seven hours, so the limit counts from the last handshake |
| `TestBugAClientSoonUsesAGatewayThatAnswersItsDatagramsAgain` | `TestAClientSoonUsesAGatewayThatAnswersItsDatagramsAgain`, with a limit of 3 rounds, and not 15 |
| `TestARefusalThatComesAfterTheDeadlineIsStillFinal`; `session`: `TestARefusalIsFinalOnlyForAnOnionSentNowhereElse`, `TestARefusalByDatagramIsNeverFinal` | `session.TestARefusedOnionIsSoonReportedAsNotIncluded`, `TestAFalseRefusalEndsNoWait` |
| `TestBugAFalseAbortOverTLSEndsNoWait`, `TestBugAFalseRefusalOverTLSEndsNoWait`, `TestATrueAbortCostsADatagramClientNoTime` | `TestAFalseAbortEndsNoWait`, `TestAFalseRefusalEndsNoWait`, `TestAProvedDenialCostsNoTimeAndNoHandshake` |
| `TestAHandoverLeavesNoConnectionBehind` | `TestASpareConnectionIsNotLeftBehind`. A silent connection is now kept until another works, so its two cases about giving one up are gone |
| `TestARevokedTicketIsRenewedInTimeAlthoughRoundsAreSlow` | `core.TestEverybodyRenewsWithinTheTimeThatARevocationAllows` |
| `TestAWrongClockIsNoticedByDatagram` | `TestAWrongClockIsNoticed` |
| `TestABadEditionChangesNothing`, and the boards in `TestFollowingEditions` | the tests of package `fetch` |
| `client.TestACrashNeverResumesAnOnionThatWasReportedMissed` | `TestACrashNeverResumesAnOnionThatWasReportedLeftOut` |

These cases changed with the design:

- A round with no outcome after two or three periods makes a TLS client dial once (`TestASlowRoundMakesNobodyReconnect`, with 24 claims for three rounds in place of 20).
- An upload that gets no Answer at all is a reason to dial, since a gateway with slow logs says *entered* (`TestAnOutcomeThroughFaults`, `TestDatagramsThroughFaults`).
- *Elsewhere* by datagram is followed at the next moment, and not at once. After a long outage, an old round's claim comes within half a period, and not a fifth.
- A TLS client needs 4 s, and not 3, to be refused by all of nine gateways. `TestNoTightLoop` asks for at least 5 handshakes in ten rounds, and not 10.
- `TestClientsSpreadOverAnEditionsGateways` no longer confines a move to a quiet part of the round, because the old connection now stays open meanwhile.

## The refinements of our client

While you expect two copies of the outcome, the first claim's window and each later gap are at least 3 S − 2 s. In such a longer window, claim after the fraction [place](../docs/protocol.md#claim)/65,536 of it. If S is over 2.5 s, the links are [packed](slow-hosts.md). The first window then begins S/2 after E, and lasts 7/5 S, or S over TLS, whose later gaps are also 3 S − 2 s.
If E is 0, hedge in the max(P/20, 4 S) before D, and claim in the W after D + P/5 + S.

Over TLS, send the same requests except for the hedged claim, and repeat none within a period while the connection owes a response. If E + S is over 4.5 s, or S is over 1 s, also claim in the E/8 before D + E/4, to find out whether the gateway is alive. Skip that claim on a packed link, in an overload, and for two periods after congestion.

Keep at most two connections. Dial the second if the first owes a response for about a second more than S, if its gateway keeps putting you off, or if a round has one unproved denial, or no outcome after two or three periods.
Use both until the reason is gone, because a silent gateway may be only busy. Back off between dials, with jitter. Give the first dial the greatest of 2 s, P/10 and 5 S, and double that after each timeout. Avoid a silent connection's zone for four dials.
Unless you are overloaded, you may [hedge a slow dial](../internal/device/session/core/hedge.go) at up to four more gateways, one at a time.

Begin with a handshake by datagram, and repeat its Hello after P/15, and then half as often each time, down to once in 2 P. Also dial a TLS connection while nothing has answered after 1.25 s, if no Welcome has come after four to eight periods, or later if four long datagrams in a row go unanswered. While you use TLS, ask for keys by datagram, half as often each time, and go back to datagrams at the first Answer.

A client sends less in two states. The second includes the rules of the first.

| state | when | rules |
|---|---|---|
| congested | for four periods after a round's third claim | Skip the first repeat, and do not try home. If any datagram has come, wait one or two periods before you dial. Claim an unanswered upload only in the first quarter of each round. |
| overloaded | while the share is under 255, or Answers say *congested* or [are late](late-answers.md) | Skip every second repeat, and the hedged claim. Take W to be P/4. Dial only after four silent periods, or over TLS after 16 to 24 rounds without service. While left out, ask for keys every two to six periods, in a round's first 45%. |

Uploaders get their Outcomes in rising order of their **place**, `u16(SHA-256("deaddrop/7 place" ‖ u64(serial) ‖ u64(round))[0:2])`. Hedged claims then get theirs in falling order, so the second copies relieve a slow gateway.
