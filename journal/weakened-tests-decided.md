# Verdicts on the tests that became weaker

**The problem.** Several tests were loosened after they had failed, or lost in the port to protocol version 6. [The first review](changed-tests-reviewed.md) accepted most of those changes "with a cost".
Someone who made none of them has now decided on each. A verdict rests on reading, unless it names a run.

## Made strict again

| change | what it could miss | now |
|---|---|---|
| b7e63a99 kept four packages' files in memory in CI. | Any fault that needs a real sync. | They are on the disk. In a sample of 140 tests, that took 6% longer for `messenger`, 26% for `operator`, and no longer for `store`. |
| The raw clients of `e2e` took any Outcome that was no denial for a reply. | Garbage. With one bit of every reply flipped, `TestAReplayDoesNotFindAClientsPreviousAddress` passed. | The honest clients in attacks send real onions, and open all three layers. That planted fault fails the test. `TestBadUploads` and the test of tickets still send junk, whose reply has no key. |
| `FuzzGatewayStream` allowed 192 messages of any kind. | Three times as many uploads and claims. | It has the old limits: 64 of those, and 128 others. |
| eb08bf63 let one punctual onion make the audit's flood count as tested. | A flood that tested almost nothing. | It needs a tenth of one load process's lines, which is 400. Recorded runs had over 7,500. We did not run the audit with this rule. |
| `TestLookupsAskForEachIDOnceAndAnswerForEveryCopy` had no successor. | A copy of a claim getting another claim's reply. | `gateway.TestALookupAsksForEachIDOnceAndAnswersEveryCopy`. |
| 3c5d91b3 dropped the case in which another gateway's client is kept out. | A gateway that serves such clients although its link is full and its logs are late. | `gateway.TestLateLogsBehindAFullLinkKeepOutOnlyOtherGatewaysClients` fails on that planted fault. |
| 3c5d91b3 made the simulation believe the list of silent gateways. | Quotas that are lent without need. | The list is a violation while enough gateways are left. `replica.TestOnlyGatewaysThatStoppedPollingAreSilent` fails on that planted fault, and on listing a gateway that polls. |
| After 39a884fb no line took a signed expiry from one gateway. | A line that never takes one. | `session.TestOneGatewaysSignedExpiryEndsTheWaitOnlyAfterADay` fails on that planted fault. |
| 39a884fb let the audit take any signed loss. | One that has lapsed. | It must hold when the request is made. `TestALapsedLossProvesNothing` fails without that rule. We did not run the whole audit with it. |
| 7ecb6f13 moved the unlock by a command, without its draft. | A page that opens the draft while the user types the passphrase. | `web.TestThePageOpensNoConversationByItself` has the draft. |
| 01a3575b counted the drops of the sockets for handshakes, once df2ee94f had added those. | A lost upload, whose repeat those drops excused. They could also fail the test by chance. | Only the sockets for requests count. |

## As strict, or the old test was wrong

| change | why |
|---|---|
| d2fa9d7b retries the set-up of `TestAReplyIsKeptForADay`. | The promise begins with a commit, and no fault or check is retried. The test still needs 200 commits in 480 rounds. |
| b8649966 believes the gateways' count of lost draws. | The clients' record cannot tell a lost draw from late logs. `TestAGatewayReportsItsAdmissions` checks that count exactly, and any refusal as *full* is still a violation. |
| b0f320fb excuses a hedged claim up to two thirds of the last round's time. | It lowers only the lower bound on bytes, and tightens the upper one. `core.TestTheHedgedClaim` checks when the claim is sent. |
| 56dbd806 lets the generator's clients claim sooner. | A real client never waits for other clients' outcomes to be opened, so the old figures were wrong. No limit changed. |
| A client may take 1,000 bytes. | That is with 30 gateways. The test already checks the old 900 with three again. |
| `rpc.TestManyHedgedRequestsShareTheirProbes` is gone. | It limited pings because each cost a handshake. `TestHedgedRequestsCostNoHandshake` has the same 200 requests, and allows none. |
| The audit's rule *ticket kept* is gone. | Tickets now end after six hours, which no audit lasts. `gateway.TestATicketLastsAsLongAsItsChain` checks the last good round and the first bad one. |
| The audit has no backup that is too old. | `messenger.TestABackupFromBeforeARenewalEndsTheConversation` and `TestAMessageInAVeryOldBackupFails` cover it, though not independently. |
| 198 tests left `go test ./...`. | CI runs them all, and fails on a skip that is not listed. |
| `TestThreeOperators` has six cores under the race detector. | That job looks for races. The plain job runs the same script and deadlines on three cores. |

## Still weaker

| change | verdict |
|---|---|
| `TestAClientLeavesAGatewayThatKeepsPuttingItOff` allowed ten dials, where it had allowed one. | A datagram client may now make none. A TLS client still makes up to ten, because in version 6 it tries its home again, with backoff. One dial cannot be restored without dropping that. |
| The checker allows 16 requests of each kind in a period, and the retry after lost claims is slower. | These are changes to the protocol's [timetable](timetable.md), which the tests follow. Version 5's limits are not met. |
| 9cb8f3aa gave the flood's honest peer its own process. | The old test was wrong, since no attacker shares a peer's scheduler. But a node whose queue is full does drop a peer that stalls for 0.5 s. It cannot tell that peer from an attacker at the same address, and a longer grace slows the queue for all. |
| c0e1f3ba keeps three tests of goodput in memory. | It is fair for their counts of uploads. They also demand outcomes and boards, which only the four other tests of overload demand on a disk. |
| 2caf6edf made the targets for goodput a benchmark. | Rejected, because an open bug needs an expected failure. It should be shown on a fake clock, where the machine's speed cannot meet the targets by chance. |
| aa3db391 left five more warnings out of the comparison of logs. Since 090ad246, if one appears, a second network runs, in which none is excused. | That is a retry. A warning that depends on who talks, and appears in only some runs, is missed more often than before aa3db391. |
| The audit takes a signed expiry for a round of the last day, which the protocol tells clients not to believe. | The audit calls every proof that fails a violation, and an honest gateway sends that expiry if it cannot get the loss signed. Taking the signature excuses no answer, because the checks *expired early* and *wrongly expired* ignore proofs. The audit misses only that a client could not have used this proof. |
| 5bc1a342 lets `TestCostOfStayingOnline` excuse aborted rounds. | It now fails if more than one aborts, but one still allows a message two more rounds. It has passed in CI with this limit. |
| 0540f309 and c8df286d let a thirtieth of the honest onions of `TestHostileClients` be late. | That now applies only if a timer in the generator saw a pause, and a slow handshake no longer counts as the generator's delay ([bug 345](bugs/bug-345-generators-pause-blamed-on-product.md)). One pause still allows the thirtieth for the whole run. |
| 103 tests of version 5's `session` and gateway no longer exist by name. | The journal names 40 of them. Of the other 63 we read six, on revocations, floods and lookups. One lacked a successor, and has one now. The two on floods over TLS that make a gateway shed clients have only indirect ones, such as `TestAFloodCannotPushTheEstimateBelowItsFloor`. **The strictness of the rest is still not confirmed.** |

## The tests of the second release that are gone

Eleven tests of 0695a79b no longer exist by name. Someone who wrote none of their successors compared them by reading.

| old test | successor | verdict |
|---|---|---|
| `TestAJournalistsPageThatOpensADraftReadsNothing` | `TestAJournalistsPageReadsOnlyWhenTheJournalistActs` | It is stricter. It keeps every step, and adds a message that arrives in the open conversation. |
| `TestOneGatewayOfTwoIsBelievedInTheEnd` | `TestOneGatewayIsNeverBelievedWithoutAProof` | It is stricter. The old test made the checker excuse what P85 forbids. |
| `TestNewlyNamedZonesDoNotProtectWhatWasStoredBefore` | `TestNewlyNamedZonesProtectNothingUntilTheWorkersHaveCopied` | The old demand, a warning for a day, is wrong now that workers make a third copy. But the successor did not check `AnyMachine` or `AnyZone` once the edition had begun. `TestAPositionStillSurvivesAnyMachineOnceItsZonesAreNamed` restores that. |
| `TestASuccessorStaysAHolderUntilItIsRemoved` | `TestADrainedSuccessorIsReplacedAndStaysASource` | It is as strict. The drained workers must still be asked for their copies. |
| `TestABackupUnderAClockThatIsAheadHoldsEveryLiveMessage` | `TestABackupUnderAClockThatIsAheadSaysWhatItLeavesOut` | **It is weaker.** A backup under a fast clock may lack a live message, if the user is told. The old demand cannot be restored, because it [conflicts with leaving out expired messages](bugs/bug-44-backup-holds-expired-messages.md). |
| `TestBugARestoredDeskMayTakeTheFirstOfFiveLapsedRenewals` | `TestARestoredDeskMayTakeTheFirstOfManyLapsedRenewals` | It demands the same result after twice as many posts. It no longer forces a fifth renewal, which the fix postpones. |
| `TestBugTextThatOnlyALayoutWouldHideIsLeftOut` | `TestTextThatAShapeMayCoverIsLeftOut` | It is stricter. It has both of the old files, and demands an exact text or a refusal. |
| Two expected failures with zeroed databases, and two with silent gateways | The same names without `Bug` | Their fixes kept the faults and limits, and they must now pass. |

## Fixes that were undone to check their tests

The tests that bugs 380, 385, 388, 390 and 392 name, and those of c491a06a, passed with their fixes and failed without them.

The tests of d703beb4 and 16db9dbc also failed once their rules were disabled, but neither shows that the server uses the rule. The first passed when `handlerFor` did not call `limitVersionRequests`, and the second when the repair pass did not call `isSource`.

## The changes that came with protocol 7

An independent reviewer, a model, compared each replaced test with its successor. The tests of the client are as strict. These were not, and only the second has been made so.

| test | what it now allows |
|---|---|
| `sim.TestOneNarrowLinkHardlySlowsARound` | It has a spare and 1.5 s more, and ignores the first round. It took the best of three rounds, and now takes their median. It cannot be as strict as before, because the product misses that limit: in 23 runs the second round took over 1.15 times the calm one in 11, and up to 1.30 times. The old test, with no spare, missed it too. |
| `sim.TestALostZoneDelaysNoClientOnALossyLink` | It pooled all the rounds of two runs, so the fault's round could have four times its share of late replies. Each round must now meet the limit again, counted over eight runs. One run cannot decide that: 2 of 144 rounds had two late replies, where one is allowed, although only 0.01% of all were late. With four runs a round once had 6 of the 7 that are allowed. With eight, the most in 14 tests was 7 of 15. |
| the simulator's expected failures of overload | They run at a load of 10, so nothing tracks the goodput at a load of 3 on cores. |
| `TestSheddingEndsAfterCongestionEvenIfRoundsStaySlow` | Up to ten aborts may pass before the share is a quarter, where one had to be enough. Two other tests of the controller check a cut later than they did. |
| the changes under load, without `--timed` | A quarter of the replies may be missing. Their [twins](twins.md) demand all, but have 90 clients, and no TLS or etcd. |

`gateway.TestNothingThatAGatewaySeesStopsItsOutcomes` replaced a test of the old pauses, and was not as strict. It ends within 3 s, before the rate has settled. It passed with the floor under a ceiling a tenth lower, with the lowest rate a fifth lower, and with no floor for the quota.
`TestEndlessDropsLeaveThePaceItsFloor` runs for the old test's 20 s, bounds the rate from both sides as that did, and fails on all three. The promise itself is weaker without a ceiling: endless drops used to leave half of the time, and now leave the floor.

## With the late roster and narrow links

A model that wrote none of these changes read them.

| test | verdict |
|---|---|
| `sim.TestSlowMachinesGiveWayToSpares`, `TestALostZoneDelaysNoClientOnALossyLink`, `TestOneNarrowLinkHardlySlowsARound`, and the expected failure on cores at a load of 3 | Each is stricter than the version before it. |
| `sim.TestAWorkerThatCannotCallSaysSoWithinThreeSeconds` | It has the same limit, but **covers less,** because the replicas now watch for a shorter part of each period. |
| `overload.TestSheddingEndsAfterCongestionEvenIfRoundsStaySlow` | It is stricter. It checks each of three cuts, and must recover from an eighth and not a quarter. |
