# Bug 315: clients believed some denials without proof, and missed some revocations

**Fixed.** What this page leaves open was closed with [bug 870](bug-870-a-weekend-loses-tips.md).

**Found by** reading the code while bugs 209, 237, 238 and 272 were fixed. Only the last case was shown on real processes.

| how it showed, and why | fix | test |
|---|---|---|
| With two gateways, a third unproved denial was believed if the other gateway was silent. So a stolen one could end a wait falsely. | The rule is gone, from the client and from the test bed's checker. An honest gateway now proves every kind of denial. | `session.TestDenialsInANetworkOfTwoGateways` |
| *Expired* had no proof if a reply's copies or its ledger were lost. With one gateway left, the line waited. | Replicas sign a *loss* for the round and shard, after asking the ledger and the workers themselves. | `sim.TestOneGatewayEndsTheWaitForALostReply`, `sim.TestOneGatewayEndsTheWaitForARoundOfALostLedger`, `replica.TestOnlyRepliesThatNoWorkerHasAreLost` |
| A signed expiry covers aborted rounds too. Under a short retention, a stolen gateway could call one *expired* within its day. | A line takes that signature only for a round that is a day old. For a younger one, gateways send a signed loss, which an aborted round never gets. | `session.TestASignedExpiryHidesNoAbortOfTheLastDay`, `session.TestOneGatewaysSignedExpiryEndsTheWaitOnlyAfterADay` |
| A reader believed one gateway's refusal of a board that was a day old by the device's clock. | It needs two gateways, or the signed expiry. | `fetch.TestOneGatewayCannotHideABoardThatSeemsADayOld` |
| A `client.Boards` with no line running learnt of no revocation. | Before it skips a board on gateways' word, it gets the statement and its list as a line does, and asks again. | `client.TestAReaderWithoutALineLearnsOfRevocations` |
| Clients get no list of revoked keys for positions 2 and 3, so a revoked table server could confirm a desk's upload. | The desk then asks the same key for its permit, which a revoked server lacks from the next issue on. Without one, a server of another position must confirm too. | `lookup.TestARevokedServerCannotConfirmAnUpload` |
| Behind a proxy that takes 22 s to connect, a client fetched nothing from a gateway that had moved. The new address had only half of 40 s. | The first dial goes on while the old address is tried. | `session.TestAMovedGatewayIsFoundBeforeItsEditionBegins` |

The first fix was made before the second, and alone it caused a regression. An independent test replaced a ledger while one of two gateways was down, and no line reported any further result. With the signed loss, the same test passes.

**What was rejected.** A loss that holds for good could be replayed after a lost disk had come back, so it holds for 24 rounds (`session.TestTheLossOfOtherRepliesEndsNoWait`).
Ending the signed expiry at the day's first abort would protect old clients too, but would leave all later boards without it. Refusing servers that have no permit would stop uploads while a position's replicas are down.

**Cost.** Replicas have one more call, and no message changes its form, so nodes can upgrade in any order. Clients must follow position 1 ([bug 376](bug-376-clients-upgrade-after-position-1.md)). While only one side is upgraded, *expired* for a round under a day old needs two gateways.
Each of a desk's hourly uploads takes one more connection. A reader without a line may wait up to 24 periods for the list before it skips a lost board.

**What is left.** A reader of boards still takes a signed expiry for any round. So under a short retention, a stolen gateway can make a desk warn of an aborted round's board, which was empty. No tip is lost.
`fetch.TestBugOneGatewayCannotCallAnAbortedRoundsBoardExpired` shows it. We tried the line's rule, which takes that signature only for a round that is a day old. That failed `fetch.TestASignedExpiryNeedsOneGatewayAndNoHandshake`. Each board that had really expired would need the word of both its homes, so one dead gateway would hold readers up for a day, which is worse than the false warning.
A safe fix needs a new signed message, such as an expiry that lists the day's aborts. We have not built that. The signed loss does not fit. A reader's request may cause no call, so gateways would have to fetch a signed loss for each of a day's rounds in advance, and keep renewing them.

**A regression.** With the proof of a loss, a gateway could serve a cached reply after its round had expired, which failed `sim.TestAReplyOutlastsAnOutageOfBothItsWorkers`. It now passes over that cache.
