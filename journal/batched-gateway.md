# The gateway of version 6

Built in 9a0a2134. [Overload](overload-share.md) has its own page.

## The problem

A datagram client cost a gateway 31 to 37 µs a round, where a skeleton in C needed 12, and its first ticket cost about 1,100 µs. The targets were 0.45 and 0.25 of those.

## What was built

- The goroutine that reads 64 datagrams, or 64 messages from connections, runs them to completion. It sorts them by epoch and length, so that tickets and requests are opened sixteen at a time. Answers wait in an outbox until their tickets can be issued together.
- Rows, entrants and onions live in chunks of 1,024 without pointers, which are erased and used again. The indexes are Go maps without pointers. A batch for an intake log is a slice of a chunk. 12,000 requests made 884 allocations, all for batches, maps and calls.
- A Hello's cookie is checked by the reader. Its prefix then waits its turn, and may hold only as many places as are free, so nothing is ever evicted.
- A draw is sorted without the round's lock.
- After a revocation, an Answer has the bit *renew soon*. The paper's status *renew* could not also say *accepted*, so every client would have lost a round.

## Measurements

All are from a 32-core AMD EPYC machine that other work kept at a load of 35 to 250. The rounds had 80,000 datagram clients, a period of 8 s, and three gateways, with all nodes on three cores. The versions took turns. Other tests shared those cores during the later runs.

| | cadb7796 | now | ratio | target |
|---|---|---|---|---|
| gateway time for a client and round | 34.9, 34.2, 32.8 µs | 23.4, 24.0, 27.7 µs | **0.70** | 0.45: **missed** |
| the same without system calls and calls to workers (`BenchmarkClient`) | | 5.2 to 5.7 µs | | |
| a first ticket, without its six datagrams (`BenchmarkHandshake`) | about 1,100 µs over TLS, on another machine | 163 to 220 µs | about 0.2 | 0.25 |
| gateways' peak memory | 312 to 318 MB | 300 to 318 MB | | |

So datagram clients make their handshake by datagram. TLS was not timed again beside it. The parts of the request path were written together, and were not timed one by one.

**Why the target is missed.** A profile with 100,000 clients gave the kernel 73% of the gateways' time.

| | share |
|---|--:|
| `sendmmsg`, three datagrams a client, of which delivery on loopback is two fifths | 52% |
| `recvmmsg`, two datagrams | 11% |
| Go's scheduler and its monitor thread | 10% |
| all cryptography | about 7% |
| tables and packing | about 6% |

The two system calls alone are about 0.45 of the old total. The wrong guess was that the skeleton's 2.55 µs for a send would carry over; here it was 4.8. A socket that is bound to one address now skips `IP_PKTINFO`, which was not timed by itself.
Only fewer datagrams, or AF_XDP, would close the gap. An index of our own in place of the maps could gain 4% at most, and was not built.

## Refusals without a flood

The old refusals as *full* were **not reproduced:** one run of `half-gateways-cut` at cadb7796, with a period of 12 s, had none. These causes come from reading the code.

| case | cause | now |
|---|---|---|
| *full* after a restart, or with half the gateways silent | A client that hears nothing repeats its upload at other gateways, and it counts at each. Ten gateways' two quotas hold under three copies of everybody. | An upload for a round that has no logs yet is answered *entered* at once, so its client stays. **Logs that exist but are silent can still cause it.** Lending the connections' quota to the draw made room for four copies (4462dd37), but broke the simulator's rule that datagrams get two quotas, and was removed. `TestTheClientsOfHalfTheGatewaysFitInTheOthers` |
| *late*, or left out, at the start of a flood | Entrants were sorted under the round's lock, for a quarter of a second at full size, and the sockets overflowed meanwhile. | The lock is held for 1,024 entrants at a time. |

With version 6, one run of `half-gateways-cut` refused nobody as *full*. The audit's `standard` with seed 76698 was not run again.

In the first run of `flood`, most losers of a draw were never told so, because a repeat entered them again. Losers are now remembered, and those of the last draw get the Outcome that they have paid for (`TestEveryLoserOfADrawIsToldSo`).

## Tests that were replaced

| test | successor |
|---|---|
| `TestATicketLapsesByCommitsAndNotByTheClock`, `TestNoTicketLapsesAtAVerySlowGateway` | `TestATicketLastsAsLongAsItsChain` |
| `TestTheDatagramPathAllocatesOnlyCiphers` | `TestRequestsAllocateNothing` |
| `TestAStopAcrossTheDeadlineMakesAnUploadLateAndNotClosed` | `TestAStopAcrossTheDeadlineSendsNoClientElsewhere` |
| `TestTheWaitForAnOutcomeFollowsRoundsUpToHalfAPeriod`, `TestClientsAreToldToWaitUntilAllTheirClaimsWouldFitThePace` | `TestTheWaitForAnOutcomeFollowsTheSecondSlowestOfEightRounds`, `TestClientsSpreadTheirClaimsSoThatAllWouldFitThePace` |
| `TestAClientWhoseGatewayIsSilentGetsAnEarlyCopyToo` | None: that copy is gone, since everybody claims twice in a slow round. `TestARepeatedClaimGetsOneOutcome` |
| `TestAnEditionComesBeforeItsRounds` | `TestAnAnswerNamesTheNewestEdition`; editions are files now |
| `TestAGatewayThatCannotStoreBoardsSaysSo` | `TestAGatewayThatCannotStoreBoardsIsNotReady`, without the part about readers |
| `TestOnlyAClientThatStopsReadingIsClosed`, `TestARequestMayArriveAByteAtATime`, and the limit on frames | the tests of `streams` |
| `TestKeysExpireWhileNoReplicaAnswers`, keyring_test.go | the keyring is a package of its own |
| lost_reset_test.go, `udp.TestASocketCanKeepOnlyOneLength` | None: boards travel by HTTP, and the socket filter is gone |
| overload_test.go | load_test.go, estimate_test.go, listener_test.go and replica/throttle_test.go |

`TestANATDelaysNoOutcome` now allows fewer than two datagrams a round, because a quick first round needs no hedged claim.
