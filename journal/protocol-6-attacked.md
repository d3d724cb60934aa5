# Version 6, attacked

Someone who wrote none of [version 6](protocol-6.md) read its code, and tried to break it. Each finding below has a test, which was seen to fail first, except for those about editions and statements. Most attacks ran against the real gateway
on a fake clock, or against the real client in `core`'s model of a crowd. Only the floods ran against real processes. What was only read is marked so.

## Two wrong answers

Both were in the code that divides a round's table into lookups, and both gave a false *not included* from an honest gateway. The gateway's tests had missed them because their scripted workers find an onion in any shard.

| finding | cause | test |
|---|---|---|
| A stolen gateway could end a wait (P81). It knows the onion's ID, and claims it at the client's second gateway twice, the second time in another shard. That gateway then denied the client's hedged claim, and the thief's own denial made two. | Rows with one ID shared one lookup, and copies were attached to the last one made. Lookups are now shared by ID and shard. | `gateway.TestClaimsThatNameAnotherShardDenyNobodyElsesOnion` |
| A claim for an onion of version 5 could be denied, which loses a reply at the upgrade. So could a claim for a shard of an edition that the gateway lacks. | A row that came before the outcome record was known was looked up in its shard's number modulo the shards. The first claim for an old round creates that round's state, so it nearly always comes before. Such rows now wait for the record. | `gateway.TestAClaimIsNotLookedUpInAGuessedShard` |

## A stolen gateway could keep a client silent for good

The existing test tried one excuse at a time, each of which the client already counted. These are the ways round those counts, from `core.TestAStolenGatewayCannotKeepItsClientsSilent`.
The thief is every client's home, so they go back to it and lose rounds again. The figures are the most rounds that any client lost of 119, with three gateways or eight. The fifth and sixth rows were measured with the earlier fixes in place.

| what the thief does | before: datagrams, TLS | after | the fix |
|---|---|---|---|
| It says *other round* to each request for keys. | 118, 118 | 0, 7 | Any Answer that lacks the open round's keys puts the client off. One without a ticket used to please it. |
| It says *renew*, and welcomes the client without keys. | 118, 118 | 0, 7 | The same. |
| It says *other round*, with a share of zero. | 25, 23 | 12, 24 | The share is judged by the request's round, and not by one that the gateway chooses. |
| It sends a good Answer, and then one with a share of zero. | 12, 118 | 12, 24 | On a connection, only *accepted* ends the count. |
| It sends keys just too late, with a share of 254, which lengthens the timeouts. | 0, 118 | 0, 22 | A request for wanted keys starts the count, as an upload does. |
| It accepts and drops each onion, and says *pending*. | 4, 118 | 4, 13 | The proof came on the spare connection, and counted against nobody. It now counts against the gateway that accepted the onion. |
| It issues tickets that only it can read. | 118, over 100 | 21, 7 | See below. |

**Private tickets, by datagram.** The other gateways are silent, and the thief's Answers reset every count of misses. A client now makes a handshake with the next gateway when only one has responded six times, and no round has brought a reply or an abort.
Counting unanswered requests would have made everybody shake hands after an outage. The first version still lost 118 rounds with eight gateways: the denials of seven old rounds each moved the client on by one gateway, which led back to the thief.
A denial now counts only against the gateway that was sent the onion.

**Private tickets, over TLS.** The model first said that this held, with 7 rounds lost. But a real gateway resets a connection at a ticket that it cannot read, and on some systems a reset discards a Welcome that has not been read.
With that in the model, the client never got away. Waiting for the Welcome on the next connection was not enough, because each of the thief's Welcomes replaced the ticket on the honest connection too. So each connection now has its own chain.

**The cost of few dials.** Under overload, a TLS client doubts the share only after 16 to 48 periods ([timetable.md](timetable.md)). That let three of these thefts take 45 rounds. It now also does so after 16 to 24 periods with no onion accepted.
By calculation, a third of the clients then dial within those eight periods at a share of 20%, and a twentieth at 45%. That was not measured on real gateways.

**What remains,** by reading. A thief that serves a client now and then keeps it: one round in four is enough, and under a false share one in 16, for up to 48 periods. A client also goes home again after 32 to 64 periods.

## Editions and statements

| finding | fix | test |
|---|---|---|
| Anyone on the path, such as a Tor exit, could withhold editions for good, by answering 204. That counted as a success, so the client never tried TLS. | Every third fetch that leaves the client behind goes inside TLS. Someone who blocks TCP can still do it, until the configuration expires. | `core.TestForgedResponsesWithholdNoEdition` |
| From edition 129 on, one forged 204 ended all fetches of a run, since the low bytes were compared as signed numbers. | The client keeps the whole number, and takes a gateway to lag by eight editions at most. | the same |
| A signing key that an edition has replaced still verifies for earlier rounds, and a Welcome over TLS had no limit on its statement's age. With that key and a gateway, a thief could name a list that revokes the honest gateways, or an epoch that none overtakes. | A statement whose first round is over 13 hours old is ignored. | `core.TestAStatementAboutAnOldRoundIsIgnored` |

## A claim in a long stall was dropped

`sim.TestLongStallIsReportedAsAborted` failed once during this work. It gives a datagram client 15 s to learn of a new ledger, and the client asks every 15 s. A gateway dropped claims for a cold round that had no outcome yet,
although the protocol says that it answers them at the round's end. In five runs the client learnt after 2.5, 2.7, 6.8, 11.8 and 15.3 s. A gateway now holds the latest 4,096 such claims, and all five runs took 1.1 s.
With more waiting clients than that, the others still wait for their next claim. The test is `gateway.TestAClaimThatComesInALongStallIsAnsweredAtItsEnd`.

## Floods without a ticket

`e2e.TestFloodsWithoutATicketCostNoClientItsRound` floods one gateway from one address. The whole network and the attacker shared four cores. A hundred clients each sent one upload and no repeat, and a newcomer started during the flood. Each figure is from one run.

| flood | uploads that got in at 100,000 datagrams a second | at 400,000 |
|---|--:|--:|
| KeyQuerys | 100 | 96 |
| Hellos with a good cookie, all different | 100 | 71 |
| forged tickets of the present epoch | 100 | 100 |

The newcomer always got its reply, and never heard a share under 255. At the higher rate of Hellos it joined at the other gateway. Those rates are 0.9 and 3.7 Gbit/s of Hellos.
One address can keep up to four cores busy with Hellos, at about 65 Mbit/s a core by calculation, and a worker on the same machine would feel that. A limit for each prefix would stop it, but would slow a carrier's NAT after a revocation. We left it.

## What held

Existing tests cover the first four. The others were only read.

- **Amplification.** Every sequence of five requests, at five moments, gets no more bytes than it sent. A KeyHalf and a Welcome are shorter than their requests. An Outcome has the length of a padded claim, but a gateway answers only what authenticates.
- **The reply's mask.** One claim gets the same bytes from every address and after a restart. A row's key, and the cache's, hold the ID and the shard, so one nonce never meets two replies. A denial has a nonce of its own.
- **Replays** divert no outcome, and only the first response to a datagram steers a client.
- **A flood that names one shard,** invented claims, and Hellos from many prefixes have fixed limits.
- **Signed denials.** A committed round always has a page, so its summary cannot pass for an abort. An exclusion names the shard, and the replica asks the workers itself. An expiry needs both the ledger and the clock.
  A stolen worker can get a false exclusion signed, but it could as well leave the onion out of its table.
- **The share.** It takes the median of the gateways and a majority of the replicas, and has a floor that strangers cannot move.
- **Buffers.** An outbox seals before any write, an Answer's fields are cleared first, and tables are erased before they are used again.
- **Linking.** The state machine sees only position 1's tag. Fetches use the line's own dial function, and whether one is repeated does not depend on the stored edition. A round that is outstanding for long keeps its ticket, which links the addresses that it is claimed from.

Half-open connections and floods of Greetings or of file requests were only read, beyond the tests in `test/flood`, `streams` and `files`. Nothing here measured timing on a wire.

## Are the ported tests as strict?

We compared `test/sim`, `test/e2e`, `test/flood`, `internal/lab/bench`, `internal/lab/check` and the audit's checks with commit 3a81626d, and most of the port of `messenger`. No seed changed. These are all the loosenings that we found.

| where | what is looser | verdict |
|---|---|---|
| `bench`, overload | Version 5's tests had given way to three, with other workloads. A draft then lowered the new limits from 65, 45 and 20% to 33, 17 and 1%. | Not as strict. The old tests are back with their limits, and the target is an expected failure. They also excuse *unconfirmed* in the last rounds, as they did *never told*. |
| `check`, the timetable | The bound rose from 8 and 10 requests to 12 and 12, when the timetable gained moments. | The rule is new, but its bound now follows the client. Gateways must be provisioned for the larger one. |
| `check` and `sim` | *Refused yet included* is gone. | It follows the protocol, in which no refusal is final. *Hasty denial* and *unconfirmed* are new, and a refused client must now be told. |
| `check` | A lost draw that was never told *full* counts only in a run without faults. | Looser in runs with faults, where *entered* has a second meaning. |
| `sim` | Two copies of an outcome may differ in their proofs. A Welcome is checked only for its length. | Fair: a gateway may lack a proof. The simulator verifies none. |
| `e2e`, floods | *Entered* and a reply count as *accepted*, and *entered* without one as *full*. | It follows the protocol. The replies are still required. |
| `e2e.TestBadUploads` | A bad message gets a hang-up and no reason. The flood has 129 messages, where 65 were enough. | The first follows the protocol. The second no longer pins the limit of 64, since the flood may span two periods. |
| `e2e`, raw clients | Any Outcome that is no denial counts as a reply. | Looser: random onions have no reply key, so garbage would pass. `TestBadUploads` still compares copies. |
| `e2e`, hostile readers | They use plain HTTP, and one attack asks for a range past the end. | It follows the protocol. Nothing attacks files inside TLS there. |
| audit | *Ticket kept* is gone, and *busy* is excused near faults. | Tickets no longer lapse by commits. No audit run lasts for a chain's six hours, which only `gateway.TestATicketLastsAsLongAsItsChain` checks. |
| `messenger` | Stray old keys now come in a second Answer to one request. | By datagram that is verified, but cannot dispute the clock. So `TestOldKeysOnWakingDoNotBlameTheClock` bites only over TLS. |
