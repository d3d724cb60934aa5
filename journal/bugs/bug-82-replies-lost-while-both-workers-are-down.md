# Bug 82: replies expired while both of their workers were down

**Found by** a tester of the core on real processes, and separately by the independent audit of the promises in the simulator, at commit fa9b3e6.

**How it showed.** A round committed while some clients lacked their outcome. The two workers that stored their replies were then down for 24 later commits, which is 12 minutes, and came back with their disks intact.
The clients never stopped asking, and were told *expired*. With 300 audit lines that was 71 and 85 accepted onions in two runs, and none when the outage lasted 15 periods. The messenger sent the message again, but a program that uses `client` directly lost it.

**Cause.** Replies lapsed by later commits with onions ([bug 1](bug-01-replies-lost-to-a-stall.md), [bug 69](bug-69-replies-lost-while-gateways-are-down.md)), whether or not anyone could fetch them meanwhile. A line also gave up by itself after 26 later rounds that took its onions.

**Fix in the servers.** A commit does not count for a round while one of that round's tables waits for a worker.

- In each round, a replica asks every worker which of the kept rounds it can serve (`/servable`). A table waits if neither of its two workers can serve it, and one of them is silent. That also covers one worker that is down while the other has lost its disk.
  If both answer without it, as their replacements or successors would, it is lost for good, and lapses as before. Since [bug 189](bug-189-workers-that-missed-a-commit.md), the gateways must also reach both.
- The outcome record says how many commits have been skipped for which earlier rounds (`record.Pause`, `replica/pauses.go`). The list of commits carries the pauses of its last commit, so gateways, workers and the repair loop agree on them, even after a restart.
- The question is asked a period before the commit, which never waits for the answers. No claim causes it. Rounds that commit during the outage are stored on other workers, and lapse as usual.

The tests are `sim.TestAReplyOutlastsAnOutageOfBothItsWorkers`, `sim.TestAReplyOutlastsAnOutageOfItsOnlyCopy` and `sim.TestAReplyIsNotKeptForGoodForWorkersThatNeverReturn`, which all fail without the fix.
`sim.TestOtherFailuresOfWorkersDelayNoExpiry` and `record.TestPausesAreExactAndBounded` check that nothing else is kept.

**Fix in the line.** Once 26 later rounds have overtaken one, the line no longer gives up. It misses the following rounds, so that its backlog gets no more messages, until the outcome comes or a day has passed (`client.handleOvertaken`).
That depends only on which outcomes have come, and not on whether it talks. A program that repeats unacknowledged messages loses nothing by giving up. It sets `Config.Resends`, as the messenger does, and its line behaves as before.

The tests are `client.TestALineWaitsForAReplyWhileItsWorkersAreDown`, which also compares the line's traffic with an idle one's, `client.TestAWithheldOutcomeExpiresAfterADay` and `messenger.TestAReplyThatNeverComesHoldsUpAConversationOnlyBriefly`.
`client.TestAWithheldOutcomeExpires` demanded *expired* after 26 rounds of every line, which is this bug, since a line cannot tell withholding from an outage. It now demands that, with the same limits, of a line that has `Resends`.

**On real processes,** with the plan that showed the bug and one seed, 33 accepted onions and 51 results of real lines were only told *expired* before the fix, and none after it.
An outage of 72 periods lost no reply either, but showed a flaw in the first version: the missed rounds filled the backlog, and pushed out the result of an aborted round in which the line had talked. They now go first (`client.TestALineThatWaitsDropsOnlyTheRoundsThatItMissed`).
In that run the gateways also answered Claims that were over 40 periods old. The protocol allows that, but the audit's client has forgotten those requests, and reports the answers as stray datagrams.

**Cost.** A line without `Resends` that is owed a reply is out of service for the rest of the outage. Gateways that all withhold one outcome can stop it for a day in place of 13 minutes, as they can by taking none of its onions. They can also find out in that way whether a line has `Resends`.
Up to 48 more rounds' tables can be on the workers' disks, which makes 47 GB in place of 16 at full capacity, and `doctor` allows for that. A client whose reply is on workers that never return is told *expired* after a day, and not after 12 minutes, unless they are replaced or removed.
Each replica makes one more small call to each worker in a round. The outcome record and the answer of `/commits` each have a new optional field.

**What remains.** A pause ends when the ledger forgets the round, after a day's worth of commits. At most 48 rounds have one, which is enough for two outages at once. Disks are finite, so [some such limits must exist](../limits.md#still-true-and-why-no-fix-is-possible).

**Rejected.** A third copy only changes the number of machines that must fail. Not counting a commit for any round while some worker is down would keep every later round's tables.
Having the ledger spare a paused round's record would lift the limit of a day, but the ledger would then keep every later commit too.
Reporting a line's late reply out of order would break the promise that results come in order, and reporting it after *expired* would give a round two results. A larger backlog only changes the length of the outage.
A gateway could say that a reply is still kept, but a line could not check that, and an honest gateway says *expired* as soon as it is not.

**The tester of this fix found** [bug 119](bug-119-zero-claim-waits-for-other-workers.md), and that `client.TestTheWireDoesNotShowWhenASaveEnds` no longer reached the moment at which its line gives up. That line now has `Resends`, with which the tester saw it catch a planted leak again.

## Workers that only the replicas reach

The first fix let the replicas judge whether a worker is down. If they reached a table's workers while no gateway did, commits counted as before, and the reply expired. Each later round also stored more tables on the same two workers, so pauses alone would have run out after 24 more rounds.

**Fix.** In each round, every gateway pings all the workers and reports the result to the replicas (`/reached`, `replica/reach.go`). A table also waits if no serving gateway has reached a worker that can serve it. A lack of reports counts in the same way, since that can only keep replies for longer.
A worker gets no intake logs if every gateway that reports has missed it twice, while it answered the replica in between. A busy gateway's failed pings, and those of one that has just started, are no evidence for that.

**Tests.** `sim.TestAReplyOutlastsACutBetweenItsWorkersAndAllGateways` fails without the fix, for the first reply and for the later ones. `replica.TestOnlyALastingCutCountsAsABrokenLink` guards against false verdicts.
One gateway that reaches the table is enough for commits to count, and `sim.TestAClientFindsTheOneGatewayThatReachesItsReply` shows that clients find it.
A tester of the core showed this bug on real processes, with a cut of 30 periods: 190 accepted onions and 86 results of real lines were only told *expired*. With the fix, the same run lost none.

**Cost.** In each round, a gateway sends one ping to each worker and one small call to each replica. There is one new endpoint. While only the replicas have been upgraded, they get no reports, and keep up to 48 more rounds' tables.

## Rounds from before a ledger was replaced

A new ledger gave those rounds no pause, and dropped the pauses that they had. It also lists only the last 25 of them, and only for its own first 25 commits.

**Fix.** Two periods before each commit, a replica reads the earlier ledger's latest commits and any that have a pause (`recallEarlier`), and then treats them like its own. If another replica is down, it goes by what the rest know after a short wait.
An answer of `/commits` lists each paused round for as long as the ledger can give its record.

**Tests.** `sim.TestAReplyOutlastsAnOutageOfItsWorkersAndANewLedger`, and `e2e.TestANewLedgerKeepsRepliesWhoseWorkersAreDown` with the real ledger. Both fail without the fix.
Two testers showed this on real processes, with the outage before the replacement and after it: up to 39 accepted onions and 16 real lines were told *expired*. With the fix, the same three runs lost no reply.

**Cost.** A replica that has only just started may propose a commit up to 4 s late, in a new ledger's first day and while another replica is down.
The earlier ledger's commits that are no longer listed stop counting, so a paused reply can be kept for longer than it need be, within the same limits of a day and 48 rounds.

## Rounds whose edition has been left out

An edition leaves out those that ended over a day ago, but a reply can be older than that. `record.Holders` then took a removed worker for one that it had yet to hear of, and no longer named its successor. If both of a table's workers had been removed, nobody was asked for the reply.

**Fix.** For such a round, successors are chosen from the oldest edition that is known. They may differ from the earlier ones, which nobody can compute any more, so gateways and repairs then ask every worker in turn (`record.Sources`). A repair also no longer limits the table's size by the wrong edition.

**Test.** `sim.TestAReplyOutlastsTheEditionsThatListedItsWorkers`.

**Cost.** Such a table may be copied once more. Its new holder is not ready while the only workers that could have it are down.

## Workers whose reads hang or fail

**Found by** a tester of the core, by reading, and then shown in the simulator. A worker listed a round as servable until a read of it had failed, and a read that hangs never fails. If the table's other worker was down or hung too, commits went on counting, and the reply expired.
It also expired if its reads failed for a while, and the other worker had the same fault or an empty disk. Both then answered without the round, which counted as lost for good.

**Fix.** A worker refuses `/servable` while any read of a table, or a check of a page, has been waiting for over half a period, and for two periods after the disk has failed a check of a table. The replicas then count it as silent.

**Tests.** `sim.TestAReplyOutlastsHungReads` and `sim.TestAReplyOutlastsFailingReads`.

**Cost.** The one or two commits before the hang is noticed still count. One read that never returns makes the worker count as silent for all its tables, which pauses their rounds only if their other worker cannot serve them either.
A client whose reply stays unreadable on both workers is told *expired* after a day, and not after 12 minutes.

## Pauses that ran out

**Found by** a tester of the fix for workers that only the replicas reach, on real processes. The gateways missed one replica of three for 55 rounds. Both workers of a table were then down for 30 rounds, and 4 of 14 lines were told *expired*.

**Cause.** There were two. A replica without reports paused every round, new ones too, so nothing lapsed. And once 48 rounds had a pause, no other got one, however long those 48 had been fetchable in between.
The second needs no cut replica: several outages in a row have the same effect.

**Fix.** Each replica asks the others for a summary of their reports (`/reach`), and uses it for pauses and for intake logs. If no replica has a report, as while only the replicas have been upgraded, the workers' own answers decide. This replaces the rule above that a lack of reports pauses every round.

The limit of 48 now applies only to rounds that are kept besides the latest 24, because only those take more disk. When it is exceeded, the round for which the most commits have counted lapses.
Up to two counted commits are treated as none, since it takes that long to notice an outage. Of equal rounds the newest lapses, so one that has waited ever since its commit never gives way to a later one.

**Tests.** `sim.TestAReplicaThatNoGatewayReachesPausesTheRightRounds` and `record.TestAnOutageFindsRoomAfterEarlierOnes` fail without the fix. The former's second case fails if the replicas do not share their reports. `record.TestLaterPausesDoNotCrowdOutAnUnfetchedRound` guards the order.
`record.TestPausesAreExactAndBounded` allowed a round to be denied a pause for lack of room. It now lets only an overdue round lose one, only when 48 others are overdue, and only if none of those has had more commits counted. A reviewer asked for the first and the last of those checks. Its limit on the rounds that are kept is the same.

**Cost.** There is one new endpoint, and in each round one small call from each replica to each other. An outcome record can list 72 pauses in place of 48, and a node that has not been upgraded heeds only the oldest 48. The workers need no more disk.
At the limit, an old round can lapse before 24 commits have counted for it, where before a new one did. If all the replicas restart at once while no gateway reaches a table, a commit or two may count for it.

**Rejected.** Treating a lack of reports as no evidence, without sharing them, loses replies when the gateways miss both a replica and two workers. Always giving up the oldest round would let false pauses push out a real one.

## A gateway that no client reaches

**Found by** the same tester, on real processes. Nothing could connect to one of two gateways, and the other was cut off from two workers for 32 rounds. Lines were told *expired* for 9 rounds.

**Cause.** The first gateway's own calls worked, so it reported that it reached those workers. That made commits count, and kept intake logs on them.

**Fix.** A gateway marks its report if it has admitted no upload in the open round or the one before. A marked report shows that a worker is reached only if every gateway's says the same.

**Test.** `sim.TestAGatewayThatNoClientReachesMakesNoReplyExpire` fails without the fix.

**Cost.** The report has one new value, which an older replica takes for *unknown*. It shows the replicas whether a gateway has had any upload, which anyone who watches its links can see.
In a network with very few clients, one gateway's broken links can pause rounds and move intake logs although clients could have used an idle gateway.

**What this cannot tell.** A gateway that some clients reach counts for all, so a client that reaches no working gateway for 24 commits is like one that stays away. A stolen gateway's report is believed until it is revoked or drained.

## One good gateway among many

**Found by** the same tester, on real processes with periods of 2 and 5 s. When 29 of 30 gateways were cut off from two workers, up to 3 replies expired. With 15 gateways none did.

**Cause.** One gateway that reached a table made commits count. Going by the timings, the slowest lines tried about one gateway in each period, and did not get to that one in time.

**Fix.** A worker also counts as unreached if more than 8 gateways have a broken link to it, and they outnumber those that reach it. Gateways that reach no worker are not counted, or a cut of those alone would pause every round.

**Test.** `replica.TestAWorkerThatMostOfManyGatewaysMissIsNotReached` fails without the fix.

**Cost.** Such a worker gets no intake logs, although some gateways could use it.

**Versions.** The new reports and the longer list of pauses must be understood by every node of position 1. So the configuration sync message became version 6, a node refuses peers of an earlier release with a clear error,
and [all three positions upgrade together](../../docs/operating.md#when-two-releases-cannot-be-mixed). No stored file needs converting.
