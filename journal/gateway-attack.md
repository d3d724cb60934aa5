# An attack on the second gateway

A reviewer who had written none of it read the new gateway, the client's state machine, the prefetch and the reserve logs, and tried to break them.
Nothing was found that gives a wrong or duplicate answer, sends a reply before the commit, amplifies traffic, or makes a client's traffic depend on its conversation.
Seven ways to deny service or to outlive a revocation were found. Each has a test in `internal/server/gateway` that failed before its fix.
The tests use real gateways on a fake clock, so the figures for full size are calculated, and not measured.

## Fixed, worst first

| | the attack | before the fix | the fix | test |
|---|---|---|---|---|
| 1 | Accounts whose hashes collided shared a bucket of the budget, and one ticket has an account for each port. | With 50,000 ports, 96 of 1,000 first uploads were dropped in silence. Keeping that up takes 160 Mbit/s, and the loss grows with the rate. | A bucket holds 16 bits of its owner's hash, and another owner replaces it. One array now serves senders and prefixes. b4fed86 | `TestOneTicketDoesNotSpendAClientsBudget` |
| 2 | A connection can claim under another ticket in each of its 64 frames. Every such row took a turn at the pace of TLS, ahead of later uploaders, even once the connection had closed. | 20 connections kept 10 clients' outcomes back. At full size, 2,800 handshakes a round would add 13 s. | Only the first row of an open connection is urgent. 66d274e | `TestConnectionsWithManyTicketsDelayNoOutcome` |
| 3 | Protected slots went to whoever uploaded first, for good. | One address kept 75 of 100 slots, and 25 of 70 clients kept a connection. It could do so after any restart, or within four hours as clients renewed. | Protected slots are shared fairly between prefixes. 1df3d2b | `TestOneAddressCannotKeepTheProtectedSlots` |
| 4 | A client that reconnects or restarts has a ticket with no accepted round, so its claims shared their space with a stranger's. That is every TLS client of a failed gateway. | One ticket filled the table and the queue, and the client got no outcome. | Prefixes that are not busy have their own space. ae1a676 | `TestOneAddressCrowdsOutNoClaimWithANewTicket` |
| 5 | A gateway that is behind spares uploads, and each port has its own budget. | 5,000 of 5,000 replays of one Upload were answered. | What is spared shares one bucket for each serial. f497b50 | `TestAReplayFromManyPortsIsShedWhenTheGatewayIsBehind` |
| 6 | Lookups take one round at a time, oldest claim first. | One invented claim for each kept round put 23 batches before an honest one. That is longer than a TLS client waits. | Every other pass takes the latest round. 274d722 | `TestClaimsForOldRoundsDoNotDelayTheLatest` |
| 7 | A stolen replica lists a key one round after its replacement was made, to a gateway that has not yet heard of the revocation. | That key's grace did not end until a later key was made. | Any key that follows the revocation counts as the replacement. db20ac5 | `TestAKeyThatIsPlantedAfterItsReplacementLosesItsGrace` |

The third fix has a price. A gateway cannot tell an attacker who came first from a Tor exit that did. So when uploading connections fill it, the most crowded prefix now loses its newest
connections, where before it lost none until they were renewed. A fixed limit for each prefix was considered instead: at a sixteenth of the slots, twelve prefixes would again keep them all.
For the first, two hashed buckets for each account were considered. That only squares the attacker's part of the array.

## Recorded, and not fixed

The first four are in [what a flood can still do](../docs/protocol.md#what-a-flood-can-still-do). Only the pause was measured; the others come from reading.

- A new chain in a busy prefix still shares its space for claims with strangers. Telling them apart needs a credential.
- One address can use up the share for open connections, if the gateway has that many slots.
- One Upload from a share of ports gets a share of urgent outcomes: 1.4 s at 130,000 a second, for 44 Mbit/s. A flood of uploads does the same.
- The draw sorts under the round's lock. With a share of 178,572 and 256 prefixes, on busy cores, each sort took 220 to 305 ms, and one growth of the list of entrants took 674 ms.
  The sockets hold about 14,000 datagrams. Sorting a copy outside the lock would cure it, but entrants that arrive meanwhile would need a second list.
- A network with one gateway sends each outcome once, since the hedged Claim finds the Upload's row. A lost outcome then came 1.6 to 4.5 s late, where the first design took at most 0.3 s.
  Behind a NAT that has a mapping for each gateway, the hedged Claim does not refresh the first gateway's, so only one copy passes if that mapping has expired.

## What failed

| tried | why it fails |
|---|---|
| A reply before the commit | Only `relay.Answer` reads a prefetch, and only with a committed `Ending` that has the same shard key. |
| Closing a prefetched table's channel twice | A worker's step runs once, and its error is final. |
| An onion in a reserve log that is not frozen, or in a second shard | The reserve is logged before the input and belongs to the same shard. The check for rollbacks covers its log numbers. |
| Amplification by mixing Claims, repeats and draws | A row gets Accepted only if an Upload came from its own address. |
| Biasing the draw by entering again, or by watching early refusals | The rank is a keyed hash of the serial, so a loser loses again. 6to4 gives an IPv4 /24 one more prefix, and no more. |
| Skipping the draw twice on one connection, by naming other rounds | The connection's last round only rises. |
| Getting a successor for a forged ticket after a revocation | No successor is issued once the key is known to be stolen. |
| Diverting an outcome, or making a refusal final, by replays | Every source has its own row, and a refusal by datagram is never final. |
| A conversation showing in what a client sends | The state machine sees no reply's content. A backstop Claim shows the next round's ticket, which docs/privacy.md already says. |
| Races and deadlocks | The tests of the gateway, the session and `connlimit` pass under `-race`. No lock is taken in two orders. |

## The tests that the rewrite replaced

These are the tests of a4e442c that no longer exist under their names, and those that kept a name but not their limits. The prefix `Test` is left out.
**Kept** means that the promise is tested as strictly. **Dropped** means that the design gave it up. **Lost** means that it had no test, and has one again.

| old test | verdict | now |
|---|---|---|
| `AFloodDisplacesNobody`, `sim.FloodSchedules` | kept, and covers newcomers. The bound on a round's size rose on purpose | the same names |
| `TheLotteryGivesLatecomersAChance`, `ThePrefixCapCoversReservedPlaces`, `AReplayEntersTheLotteryOnce` | kept | `AFloodDisplacesNobody`, `TheDrawWithinAPrefixIsFair` |
| `ALotteryWinnerGetsItsReplyElsewhereDuringAFloodOfClaims` | kept | `AHedgedClaimBringsTheOutcomeFromASecondGateway`, `ClaimsCannotOverloadWorkers` |
| `AForgedPlaceDoesNotSurviveARevocation`, `RepeatingAnUploadDoesNotBringARevokedPlaceBack`, `AnOldTicketHoldsNoPlaceDuringItsGrace` | kept for tickets. A forged prefix counts in the draw during the grace | `AForgedTicketDoesNotSurviveARevocation`, `AfterARevocationOldTicketsBuyOnlyAHandshake` |
| `APlaceIsHonouredAtOneGatewayAtATime`, `AnUnusedPlaceLapses`, `AClientThatStaysAwayFromHomeMovesItsPlace`, `ARestartDoesNotDrawTheLotteryAgain`, `OldTicketsDoNotCloseTheLottery`, `ARestartKeepsPlacesIfOneReplicaHasForgottenThem`, `AThiefsReportDoesNotDisableTheReplacement`, `ARepeatOnTLSKeepsThePlace`, `sim.ReplicasKeepGatewaysReportsThroughARestart`, `core.ATLSClientLeavesItsBackupOnceHomeIsBack` | dropped with places | `sim.NobodyIsRefusedWithoutAFlood` tests what they were for |
| `AStallDoesNotFillTheGateway`, `ARestartWithinARoundDisplacesNobody` | **lost** | the same names |
| `AGatewayReportsItsPlaces` | kept | `AGatewayReportsItsAdmissions` |
| `AnUnprovedAddressGetsNoMoreThanItSent` | kept, for every address | `AnAddressGetsNoMoreThanItSent` |
| `ANATDelaysNoOutcome` | **lost** | the same name and limit of 300 ms, with two gateways and exactly two datagrams. With one gateway it fails, as recorded above |
| `DatagramOutcomesArePacedAndRepeatsComeLast` | kept | `DatagramOutcomesArePacedAndHedgesComeLast` |
| `IdlePeersKeepNoClientOut` | **lost** in part: one client stood for 280 in 320 slots | `IdlePeersDisplaceNoClientOfACrowdedPrefix`, at the design's three quarters |
| `ASlotLapses` | kept, at four periods in place of 1.25 | `AnIdleConnectionLosesItsSlot` |
| `AStormIsTakenInNoFasterThanItIsAnswered` | the rate of answers is kept. The limit on waiting hellos is dropped: they now wait in slots | `OnlyLiveHandshakesTakeATurn` |
| `AHelloThatWasReadAheadTakesATurn` | **lost** | the same name, in `connlimit` |
| event loop: `EchoAndHangUp`, `Deadline`, `AgeIsThatOfTheLastByteDespiteABacklog` | kept | the tests of `tcp` |
| `FloodDoesNotStarveOthers` | kept | `e2e.PollsOnManyConnectionsCostNoClientItsRound` |
| `RecordArrivesAByteAtATime`, `ConcurrentSendsStayWhole`, `CloseInterruptsAHandshake` | **lost** | `ARequestMayArriveAByteAtATime`, `ConcurrentResponsesStayWhole`, `AGatewayThatStopsWaitsForNoHandshake` |
| `ForgedRecordClosesTheConnection`, `CloseAfterFlushWritesEverythingInOrder` | **lost**. Records are now left to `crypto/tls` | `AForgedRequestEndsItsConnection` |
| `PeerThatDoesNotReadTimesOut`, `SlowPeerThatKeepsReadingIsKept`, `FullQueueClosesTheConnection` | **lost**. The limit on frames now ends a connection before its queue is full | `OnlyAClientThatStopsReadingIsClosed` |
| `IdleConnectionsHoldNoGoroutineAndLeakNoDescriptor` | the goroutine is dropped; descriptors were **lost** | `tcp.CloseLeavesNoDescriptor` |
| the loop's tests of `Start`, `Detach`, `Sync`, `Closed`, shared slices and the poller's lag | dropped with those functions | |
| `core.AnUploadAlternatesBetweenHomeAndBackupBeforeOthers`, `core.AConnectionMadeInAStormIsKeptUntilItIsOver` | kept, for the new rules | `AnUploadIsRepeatedOnceAndThenTriesEveryHostInTurn`, `AWorkingConnectionIsKeptForHours` |
| all of `test/flood` | kept; only a frame's type and the build tag changed | |
