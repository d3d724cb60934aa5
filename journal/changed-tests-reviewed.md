# A review of the changed tests

**The problem.** Many tests were changed between ace36617 and 4d1b9c0f so that they would stop failing by chance. Such a change can also hide a fault.
So someone who wrote none of them asked two questions of each: was the old test wrong, and is the new one as strict of its promise?

**Method.** The reviewer read the changes, the code around them and the authors' journal pages, and ran nothing. Figures from runs are the authors'. The verdicts are for 4d1b9c0f.

## Rejected in part

**01dfa79a fixes a seed that used to vary.** The property tests were not wrong. They assert invariants, and [their past failures were real defects](early-scatter-attacked.md#chance-failures).
Each run still tries as many cases, but now always the same ones, so CI can no longer find a new one. No failing case is known to be hidden, and [13,200 new histories passed](flaky-tests.md#a-second-search-of-the-unit-and-simulator-tests).
The change is accepted for the tests of pure functions. It is rejected for those that inject crashes, losses and restores, as in `convo` and `intake`.
The remedy is for `property.Check` to draw a seed when none is given, and to log it. Seeding `crypto/rand` from it, and the additions to `.ci/explore`, are gains and should stay.

**c0e1f3ba eases the timing of seven fault tests,** because a sync in memory takes no time. It is accepted for the three that count the uploads which a given processor time lets in. Another program's load on the disk does make that count meaningless.
It is rejected for the four that demand outcomes and boards, since those are promised on a slow disk too. [The one that failed on such a disk was right](overload-margins.md#the-margins): it had found the fault that e64b4513 fixes.
No run since has had an aborted round, so that fix has only its unit test. The remedy is to put these tests' folders back on the disk:

- `TestEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts`
- `TestEveryTLSUploaderLearnsItsOutcomeWhileAnOverloadLasts`
- `TestADeepOverloadDelaysOutcomesAndLosesNone`
- `TestBugADeepOverloadDelaysNoBoardAndNoOutcome`

Both remedies make a failure in CI more likely. With the second, a saturated disk can also fail the tests' precondition, which shows no fault.

**Both remedies were applied afterwards.**

## Accepted with a cost

| commit | what was wrong before | the cost |
|---|---|---|
| 9cb8f3aa | The honest peer shared a scheduler with the attacker, so the test stalled it. | **This eases the peer's timing.** The flood and the limits are the same. The failures did show that a flooded node drops an honest peer which stalls for 0.5 s. |
| d2fa9d7b | The test assumed that one chosen round commits. Its promise begins with a commit. | **The set-up is now retried** for two minutes, so this test would not notice that most rounds abort. The faults and their checks are not retried. |
| aa3db391 | A stall's warnings were reported as a leak. | Six more messages are left out of the comparison, and only their attributes' names are checked. Two follow a node's load, so a leak through load would not show there. |
| eb08bf63 | The audit called uploads punctual that had left late. | A punctual upload is excused if its goroutine is delayed just after the write. One punctual onion is enough for a flood to count as tested, so read that tally. Run 117's 49 silent lines are still not traced. |
| b8649966 | Late intake logs were reported as a lost draw. | The rule now trusts the gateways' own counter. An upload that late logs leave out no longer breaks it, and shows only in figures such as `stranded`. |
| b0f320fb | The lower bound demanded a hedged claim that was not always due. | It excuses replies up to two thirds of the last round's time, where the timetable says half. The upper bound became tighter. |
| 56dbd806 | The generator delayed claims, and charged that to the servers. | **Measured latency falls with no change to the product,** in fault tests too. Compare versions only with the same generator. |
| d9216e0a | The tests raced the browser's encryption. | **This eases their timing.** They no longer try to close a page before its last keystroke is sealed. The check that the tunnel sees no text is the same. |
| b7e63a99 | Nothing is known to have been: [its stated cause was disproved](chance-failures-on-real-processes.md#four-minutes-of-a-slow-disk-and-a-wrong-guess). | The fault tests stay on the disk, but have quieter neighbours. In CI, four packages' slower unit tests no longer use a real disk. |
| ba4cb140, c6134b52 | A first `go test ./...` took too long. | That command now skips 198 more tests. CI runs them all, at the same sizes: it builds with the tag `full`, finds tests by itself, and fails on any skip outside `.ci/skips.txt`, which is unchanged. |

## Accepted

| commit | why |
|---|---|
| 374e1b67 | The result depended on the machine's free disk. The assertions are the same. |
| 37dba7cd | An "unpaid" knock could pay by chance. Now none can, so the test is more exact. |
| 52b740ab | The certificates could end before the measured rounds began. The gaps between their ends are the same. |
| 80a1b1f0 | The generator ended a client's wait without recording why. The client now asks again, so a gateway that never answers is still caught. |
| cf1ec051 | A late *pending* was recorded as another request's reply. A new test shows that a real second outcome is still recorded. |

## The changes to the product

The review found no loss, no wrong answer, and no traffic that depends on who talks.

- **9949e277 makes silent gateways dearer.** A dial's first timeout was 3 s at a period of 30 s, and is now at least 5 S. With an S of 2 s, four silent gateways in a row take 10 + 20 + 40 + 60 = 130 s of timeouts, where they took 45 s.
  A stolen gateway can announce the largest S and then fall silent, which makes the client's next dial wait up to 18.75 s. That costs nothing if the next gateway answers.
- **4d1b9c0f guesses the load only until a gateway's first committed round with a client.** If a few clients come a round before the crowd, S is too short again.
  The later claim gives a thief nothing, since P/5 + P/8 is under the P/2 that it could already announce as E.
- **e64b4513 makes an overloaded gateway silent about an abort that it cannot prove.** Parcels do not share a call for the proof, and all calls share a limit of ten a second. So some clients must claim again, which costs only time.
- **93288150 advises a post that renews the keys.** A hostile desk can provoke that advice by not confirming an addition, and a renewal has enough boxes [to find its sender](../docs/privacy.md). It could already do so with a tip, and only the user starts a post.
- In 7511b26f, 59063fa2 and dcb8c474 we found nothing.

## Two later changes to the audit

Another reader accepted both. In b46ea595, the wait for an unmount comes after the file system is shut down, so it saves no write. fcffe42d only adds checks, but none of them has been seen to fail on a planted fault.

## The changes from e9b45b2a to 14639eac

This review is a language model's, which wrote none of the changes. It read the changes to every existing test and to `.ci`, and ran only the tests that it repaired.

**Weaker, and repaired.**

| commit | what was lost | the repair |
|---|---|---|
| 8898ad65 | A deleted test demanded that one aborted round on busy links halves the share. Its successor allows five rounds, and two thirds. | `TestBusyLinksThatMayHaveCostARoundShedAtOnce` is back. It also has the case of an unchanged load, which had been an expected failure and was dropped. |
| b3a9a33b | `TestALostPostIsNoticedAfterManyCancelledOnes` gained an earlier delivery, and lost its first history. | It runs both. |

**Weaker, and not repaired.**

- **98555bc6 takes the race detector from 29 of the simulator's 143 tests,** to save time. `.ci/run` still makes all their assertions. It keeps the detector for the schedules, the shorter stories, and the same tests as before in all other packages.
  But a race that shows only when boards and replies lapse, after a long stall, with hung reads or in a half-finished upgrade may now pass CI. Only `.ci/explore` would find it, and nothing enforces that run. We did not measure which lines lost the detector.
- **b805e2d4 derives the property tests' seed from one package,** so a change to code that it imports meets only old cases. Hashing the whole module was tried and not merged, because any change would then bring new cases to every package. `.ci/explore` draws new seeds.
- **b8b38eff gives a spare to the five `workloads/zone*.toml` that have 9 or 15 machines,** as it does to operators. Their results no longer compare with earlier ones unless `shards` is set. CI only parses these files, and its own fault tests keep their shards.

**As strict, or stricter.**

- `deliversExactlyOnce` has the assertions that it had at 6c501405, and its excuses for bugs 364 and 391 are gone. The kept history of bug 364 no longer checks that it still reaches that bug's state.
- `TestThePageOpensNoConversationByItself` follows the behaviour that [bug 439](bugs/bug-439-unlocking-closes-the-conversation.md) chose. It still fails if the page picks a conversation, and a new test demands that a tab returns to its own.
- `TestAnOutageShedsNobody` covers the other three tests that 8898ad65 deleted. 98d379a0 changes no existing test, and the simulator's budgets charge nothing in a test that has none.
- Idle priority changes no assertion. A hang in that lane now fails after an hour, or 30 minutes of processor time. The new lines of `.ci/skips.txt` match only new tests.

**The lists of what may be seen.** `/up` has an empty request and answer, and is called while a round is overdue, which is public. The claims' jitter in 98d379a0 does not depend on an onion's content.
`slow`, `speeds`, `cores_s` and `link_s` time public work, but **the probe is not wholly apart from secret steps.** We found two paths by reading, and showed no leak through either:

- A part of the probe is skipped or cut short while noise is being made, or while a round's mixing has not stopped. So the probe's traffic and result show whether such a step was running then.
- `probe.time` notes how late it woke before it checks for such a step. A delay of over 1/160 of a period is added to `cores_s`, even if a shuffle caused it. *Later:* it checks first. A step that ends between the due time and the waking can still add its delay.

## The tests and promises of the third release that changed

This review is a language model's, which wrote none of the changes. It compared each test of 6c501405 that [no earlier review](weakened-tests-decided.md) had judged with its successor.

| test | verdict |
|---|---|
| `site.TestLongNoRoundGetsTwoOnions` (d4f4cc73) | It is as strict. The real run keeps its 200 steps, its seed and its demand, and gains five quiet rounds. Only the planted run changed, which had too few rounds to show its fault. It now has no kills, so it shows that the count works, and not that a fault in a restart would be caught. |
| The site's comparison of a reader and a source (d4f4cc73) | It is as strict. It lists the storage from another page of the same origin, and compares the same things. |
| `site.TestLongAFullStoreAndAnOldSiteAreExplained` | Firefox's quota grew by 540 KiB, for its own index. The test still waits for the page to say that the storage is full, so a quota that was too large would fail it. |
| `sim.TestAWorkerThatCannotCallSaysSoWithinThreeSeconds` | **It loses only the time before a network's first roll call.** We ran the old form with 20 faults in place of five, over about eight periods. Only the first failed, which began 10 s after the genesis, when no replica had yet watched a worker. The other 19 met the limit of 3 s. We also wrote a test of faults that begin 4 to 28 s before a roll call. It passed, but so did a planted fault, so we did not keep it. |
| `messenger.TestABackupUnderAClockThatIsAheadSaysWhatItLeavesOut` | **It is weaker than the test that it replaced, and no test can be as strict.** That one demanded a live message in a backup under a fast clock. The new `TestABackupHoldsNoMessageThatDisappearedWhileTheMachineWasOff` demands the opposite in a state that an offline store cannot tell from it. The successor keeps the old assertions for a backup that is made once the clock is right, and demands that the user is told. So the product changed, in favour of P62, and the known issues list the cost. |
| `overload.TestTheShareSettlesJustBelowWhatMakesUploadsWait`, `TestAFloodCannotPushTheShareBelowItsFloor` | They have the cases and the limits of `TestTheEstimateSettlesJustBelowWhatMakesUploadsWait` and `TestAFloodCannotPushTheEstimateBelowItsFloor`, and are as strict. The second now also tries a flood that makes the logs late. |
| `gateway.TestLateLogsAreCongestionOnlyIfTheyFallBehindUnderLoad` | `TestLateLogsAreCongestionOnlyUnderLoad` demanded [bug 331](bugs/bug-331-a-slow-disk-passes-for-congestion.md). Its three successors keep its cases with the opposite demand, still demand congestion and its end with slower logs, and add a full link. They are as strict. |
| The honest peer in `test/flood`, and `rpc.TestACallerOfAnotherProtocolGetsNoAnswer` | The peer now makes a real call within the same limit, which is stricter. `TestNodesOfAnEarlierReleaseAreRefusedClearly` and `TestNodesOfAnEarlierReleaseAreNotTakenForALostMajority` tested messages for the first release, which are deleted. The review missed that `flood.TestListeners` still spoke HTTP, and failed. With the calls' own greeting (2c9706ba) it has the same limits, and its abuses reach the code that they are for. |
| `core.TestClaimsAddLittleToASlowRoundOnAFullMachine` (8046ed9e) | Three of its limits are tighter, but hold for a mean of twelve seeds. **Its third case is weaker:** the old test fails at that commit, with 13.05 s against 12.66, and the limit became 13.2. Its author measured the same mean before the change, so the old limit was met only by luck. The change was later taken out, and **the old test is back.** |
| `sim.TestOneNarrowLinkHardlySlowsARound` (88f3edb1) | It follows a change of the design: a slow gateway now keeps its TLS clients. Its limits on time are the same. |
| `gateway.TestClaimsForAllShardsMakeFewCallsAndWaitLittle` (de260080) | It has the same limit, and counts the calls of the two seconds that the limit is for. It no longer counts those of the last 0.2 s. |
| `quiet.TestKeepAliveProbesBeginAfterAMinute` | It follows a change of the product, and still allows no probe in a round of 30 s. |

Six promises have other words than at 6c501405. None is weaker, so nothing was restored.

| promise | what changed | against the code |
|---|---|---|
| P33 | It lost "a ticket lasts for six hours instead". | That was an exception, so the promise is stronger. The product does not keep it, which is an open bug with a test. Tickets still last six hours. |
| P49 | It lost "a datagram that fails position 1's tag is no reply". | That narrowed the word *reply*. [The promise holds without it](promises-not-kept.md#a-reply-that-is-not-authentic). |
| P52 | It gained proxies in the environment. | It is stronger. |
| P62 | It lost two sentences that let hidden text stay in stores and backups. | It is stronger. Backups now keep it, and stores do not (bug 43). |
| P85 | It lost the exception for two gateways. | `core.believes` lost that exception too. As at 6c501405, it believes a network's only gateway, and counts a refusal as a second gateway's word. |
| P97 | "Tips" became "ordinary tips". | Every tip of 6c501405 is an ordinary one. A file sends no piece under the first keys, so it is covered after a brief tip too. P114 has what a brief tip gives up. |

## The changes after 358ee502

This review is by an independent reviewer, a model, which wrote none of the changes. A verdict rests on reading unless it names a run. The reviewer's own three changes only add demands.

### The simulator's excuse for a late client

73841e36 excuses a client that is later than 15 s if the simulator has spoiled four of its requests ([bug 834](bugs/bug-834-a-long-wait-after-lost-claims.md)). The old check was wrong, since no timetable meets a limit against random loss.
**The new one was weaker.** Its twin in `core` shows that a client sends further claims, but not that a gateway answers them, or that the client takes the answers.

`sim.TestAClientThatLosesManyOutcomesStillMeetsTheLimit` now loses every outcome for 11 s after a deadline, or for 9 s with a dead gateway, and excuses nobody. It passed 40 runs of 40, and its latest reply came after 13.03 s.
We planted four faults, and ran each once through the 112 committed schedules that are tolerable and lose 10%.

| planted fault | late clients, which the old check refused | of those, now excused | schedules that fail, on any check | the new test |
|---|--:|--:|--:|---|
| A gateway answers only the first claim for an onion. | 2 | 1 | 77 | fails |
| It answers only the first two. | 0 | 0 | 19 | fails |
| It ignores claims from 9 to 16 s after the deadline. | 0 | 0 | 0 | fails |
| A client ignores outcomes from its fifth claim until half a period has passed. | 10 | 2 | 4 | fails |

So the excuse hid 3 of 12 late clients, but no whole fault. With the new test, the checks catch each of these faults without luck, and one that the old check missed.

### Other tests that failed by chance

| test | verdict |
|---|---|
| `table.TestRealServersOutlastALostZoneAnEmptyDiskAndARevocation` (2997a5a4) | It is stricter, since a read must show the confirmed block. `Upload` fails only when its window ends, so no issue gets two blocks. The test now always begins with an upload that has 100 ms, and accepts any result of that. |
| `messenger.TestADeskHearsSourcesThatHoldNoLine` (8abb3169) | It is as strict, and fails sooner if a post gives up. It passed our one run. Many aborted rounds can still fail it. |

### Tests that had been loosened, or never reviewed

| test | verdict |
|---|---|
| The site's comparison of a reader and a source | Keeping a visit within one issue is fair, and `observer.TestASourceLooksLikeAReader` compares reads across issues. **Leaving out the first five rounds left a gap:** no test compared the start of a visit with a used vault. A reader that began 50 ms later with one passed the observer's tests of readers. That test now has a second visit, and fails on it. The browser's own part of those rounds is still not compared. Its limit of 2 ms can still be missed by chance, and CI does not run it. |
| `privacy.TestLinksAndLogsAreAlikeWhoeverTalks` | **It is still weaker.** We planted an excused warning that an upload causes, and the second network failed on it. But a warning that comes in only a share p of the runs is caught in p² of them. Only a fake clock could tell it from a stall. |
| `sim.TestAWorkerThatCannotCallSaysSoWithinThreeSeconds` | It loses only the time before the first roll call, as found above. A hundred faults at other phases took 1.8 to 2.7 s. That is near the limit, so we added no more faults to the test. |
| `e2e.TestAReplyIsKeptForADay` | It is as strict. Only the set-up is retried, and the promise begins after that. |
| The two tests of the gateways' old estimate | They do have successors, which are named above. |
| The 14 changes under load, without `--timed` | **They are still weaker,** and we planted nothing. A fault that only TLS, etcd or real signals show, and that costs up to a quarter of the replies, passes CI as "late". A slow host has cost [up to 15%](twins.md), so we found no much tighter limit that is safe. Only `.ci/run --timed` on an idle machine demands all. |

### Tests that followed the product

| test | verdict |
|---|---|
| `e2e.TestNodeSaysWhyItCannotStart`, and the tests of old boards and ledgers | They are as strict for the one old format that is still recognised, that of 4cd39cd. Every release since cadb7796 writes `pages3` and `v4-from-N`. Files of the other old formats are no longer refused. |
| `sizing.TestPlansAgreeWithTheRuns` | It follows [the new figures](sizing.md), each of which asks for more machines, and has three demands in place of one. It no longer checks position 1's spares, and checks position 3's. |
| The two tests of nodes of an earlier release, and `TestTheRunnableThreadsAreReadFromTheLoadAverage` | The code that they tested is deleted. A caller of another protocol must still get no answer. |
| `TestOneGatewayCannotHideABoardThatSeemsADayOld`, and the other tests of a board's day | They have the same demands after a week. `TestASignedExpiryHidesNoBoardOfTheLastWeek` covers the days between. |
| `TestAPostedTipsTimeIsCloseUnderAShortRetention`, `TestATipIsKeptOnlyAsLongAsItsShortestLivedPiece`, and the expected failure on retention | A short retention no longer shortens a board's life. `TestAShortRetentionTakesNoTimeFromATip` and `gateway.TestABoardIsKeptForAWeekOrOnAFullDiskForADay` demand that. |
| `messenger.TestWithheldKeysCannotHideTheTimeThatADeskWasStopped`, and the tests of withheld boards | **They allow more, because the product does.** A desk that was stopped must have erased its first key after nine days, where it was three, since it now keeps keys to catch up. A desk that was running has the old limit. |
| The tests of `client` and `reader` that restart a line | They expect it to skip the round in which it starts. Their other demands are the same. |
| `extract.TestOnlyAPageWithoutShadesIsSentInBlackAndWhite` | It demanded a JPEG for pale print and for a photograph, and now demands their pixels in whatever format. It failed when we made the converter drop the colours. |
| `extract.TestBugExactlyWhatALayoutWouldShowIsSent` | Four of its five cases became ordinary tests. The Hebrew one now accepts that the whole cell is left out, so nothing tracks that its visible words are not sent. |
| `messenger.TestARestrictedConversationDoesNotExistForOthers`, and the tests of reconnections | A request is now hidden from colleagues while its tip arrives, so the first ends its tips beforehand. The others are stricter. |

We read the other changes to existing tests up to 8c6073fa, and found no weaker assertion.

## From 9dc7ef3f to 4f2e3327

An independent tester, a model, read every change to an existing test, and planted faults in a copy of the source. Each planted fault was run once.

### The model of a crowd

Its `commit` now sends each client's first copy before any further one, as a gateway does.

**The change broke another test.** `core.TestAClientLeavesAGatewayThatKeepsPuttingItOff/entered/by_datagram` failed in 100 runs of 100, with the old client too: a client lost five rounds, where four are allowed.
That test has no bottleneck, so the new order only changed its random draws. The model now reorders only where there is a bottleneck, which gives every other test its old draws back.
That limit depends on the seed. Of 100 other seeds, two exceeded it with either client and either model, and the worst client lost nine rounds. We did not find out why.

**It made `TestClaimsAddLittleToASlowRoundOnAFullMachine` easier, and the new client needs that.** These are the times by which 99.9% had their replies, in its second and third cases.

| client | old model | new model |
|---|---|---|
| old | 14.1 s, 12.4 s | 13.4 s, 12.4 s |
| new | **20.7 s, 13.1 s** | 14.1 s, 12.5 s |
| the limit | 15.2 s, 12.7 s | the same |

We accept it. Hedged claims now come among the uploads, so the old model would mix the two copies, which no gateway does. In the new model, the new client is still a little slower than the old one in these cases.
We planted five faults in the old client: no `crowdWindow`, one that is S shorter, hedged claims after the deadline, claims in a random order, and no doubling of the gaps. Each failed the same tests in both models.

### The other changed tests

| test | verdict |
|---|---|
| `rpc.TestNoBackupIsAskedThatCannotWin` | Its mechanism was deleted on purpose. **Its successor allows more, because the product does:** an answer that has not begun gets its backup after `Cost.Time`, where it was 0.3 s. It demands exact times, and failed without that delay. |
| `rpc.TestCostlyBackupsStayWithinTheBudgetInBytes` | Two limits grew, from 1 to 4 s and from 6.3 to 9 s, by that same delay. The counts of backups are unchanged. It failed without the overdraft, and when a node's own pings never counted. |
| `rpc.TestAnEarlierReleaseIsAskedWithoutStripes` | The fallback was deleted on purpose. `TestAMissingStripedAnswerIsReportedAsMissing` failed when a missing answer became an empty one. It also passes with the fallback. |
| `site.TestLongASourceLooksLikeAReader` | We read it, and did not run it. Its comparisons and planted leaks are unchanged, and it stops if the replaced expression moves. It cannot see a phase that depends on a vault, and could not before. |
| `extract.TestBugPrintUnderCorrectionTapeIsNotSent` | It became an ordinary test with generated pages. That excuses a page that is not sent at `PageScale`. We planted nothing. |
| `workload.TestMachinesGetProxiesOnlyIfTheyNeedThem` | It follows the test bed: only the power loss of less than a machine still needs proxies. |
| The tests of `boardstore`, of a worker's arrivals, of the site's bundle and of the vault's locators, the count of handshakes, and the observer's fixture | They are as strict or stricter. We only read them. |

### The new tests

| what we took out | what failed |
|---|---|
| The whole change to the client | Three of the four tests in `packed_test.go`. The fourth bounds a cost. |
| In turn: the packed hedge, the omitted check, the later first claim, the window over TLS, and the shorter timeout | At least one of those four each time |
| The shrinking room; the end of a fetch before the pace | `TestOutcomesKeepASlowLinksQueueShort`; `TestAnOutcomeThatWaitsAtThePaceIsCalledPending` |
| Stable backup workers | `TestAWorkerKeepsItsBackupWhileThatWorks` |
| The difference between a confirmed silence and another, either way | `TestOnlyAConfirmedSilenceMovesMuchWork` |
| The cancelling of a prefetch | `TestAPrefetchIsWaitedForWhileItArrives` |
| The budget for lookups | **Nothing** in package `relay` |
| `2*h.Cost.Time` in `HedgeGroup`; the new rule in `linkIsNeeded` | **Nothing** among the related tests of their packages |

The existing tests also missed three regressions. A cut between two machines could abort a round at a large capacity, lookups waited in turn behind a hung disk, and a standing queue of 200 datagrams slowed the outcomes.

Another independent reviewer, a model, read three later changes and ran nothing. It accepted all three: the browser test of [bug 1060](bugs/bug-1060-a-test-replied-before-the-page-knew-of-a-taken-line.md), the waits in `rpc/backup_test.go` (92be5e06), and the data race in `TestAnOutcomeThatWaitsAtThePaceIsCalledPending` (b8903ee3).
