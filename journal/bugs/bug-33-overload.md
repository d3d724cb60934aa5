# Bug 33: gateways that fell behind collapsed, and stayed so

**Found by** the independent reviews of overload and of the promises at commit 4cd39cd.

**This bug is fixed only in part;** [a section below](#what-is-still-open) says what is still open.

**How it showed.** With 20,000 clients and two thirds of the processor time that they need, three gateways left up to 1,168 accepted onions without a reply for good, and about 100,000 other uploads without an outcome. With half as much again as they need, one slow round left them at a tenth to a fifth of the uploads, and they did not recover.

**Cause.** This was congestion collapse. A client that is left out by chance costs far more than one that is served: it repeats its upload, claims, polls, probes, and then makes a handshake. Nothing told a client to stay away, and the sockets held seconds of a slow gateway's work, so most answers came too late. [Bug 2](bug-02-slow-lookups.md) made it worse.

**Fix.** A gateway that does not keep up [sheds whole clients](../../docs/protocol.md#overload) before they upload, by withholding the announcement, and tells them that it is *busy*. They then spare it. The code is in `gateway/overload.go` and `core/busy.go`.

- **Who is let in follows from a hash of the serial,** and not from who asks first. So a flood has no allowance to use up, and TLS clients are shed like any others.
- **The share has a floor that a flood cannot move.** It follows from the rate at which the gateway reads while it is behind, and from its quota. At the reference size, a gateway that reads 46,000 to 95,000 requests a second (with 30 or 15 gateways) never sheds anyone.
- Nothing in it depends on whether a client talks.

**Tests.** In `bench`, with real processes: `TestEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts`, `TestGatewaysThatAreALittleShortStillCarryManyUploads` and `TestGatewaysRecoverFromOneSlowRound`. They measure what the gateways need in two free rounds, and then pause each whenever it has used more than its part of that.
Each rule has a test on a fake clock, in `gateway/overload_test.go` and `core/busy_test.go`.

| the gateways get | before | after the first fix |
|---|---|---|
| two thirds of their need | replies lost, as above | In one of two runs, every uploader learnt its outcome, every board was read, and about a tenth of the uploads got in. **In the other, 214 accepted onions had no reply,** 5,466 other uploads no outcome, and two boards were not read. |
| 1.14 times their need | 10% of the uploads got in | about half, in a run that includes one collapse |
| 1.56 times, and 0.61 for one round | 22%, 13 to 20 rounds later | every upload from the tenth round on |

The first two figures for before are from the tests' earlier form, which used a busy loop.

**Cost.**

- The protocol has a fourth state of Waiting, in version 4.
- Shedding is coarse. After a collapse the share is near its floor for a few rounds, and everyone is back about ten rounds later if the gateways have little to spare.
- Partners talk only in the rounds that both are in, which is the square of the share.
- A busy gateway drops hedged Claims. For eight rounds after *busy*, a client that loses its Outcome claims it half a period after the deadline, and a TLS client takes up to two periods to leave a dead gateway.
- The TLS clients of one slow gateway stay there for up to 16 rounds, although another might have room.

**Floods.** Three workloads were scaled to 5,000 clients and a 10 s period, and run once before and once after, with no violation. The honest uploads that got in were 100% and 100% for `flood`, 30.1% and 30.4% for `flood-wide`, and 41.6% and 41.5% for `flood-neighbours`.
A gateway that is too slow for its quota can be held at its floor by a flood that keeps it behind for a part of each round. While it is busy, connections wait in the kernel's queue, which is not fair among prefixes.

**A review found** three faults in that fix, by counting what each gateway did in each period.

- **Claims were read, and not looked up.** Each batch of late Claims is for one round and class, and was followed by two waits. On a starved gateway each wait took hundreds of milliseconds, so it read up to 15,000 Claims in a period and answered about 2,000. Time that is lost now counts towards the next pauses (`claimPace`), and likewise for handshakes. The lasting limit on the workers' load is unchanged.
- **The share rose in the middle of a collapse.** Hundreds of TLS connections kept the readers from running for seconds, which was taken for a pause. One gateway's share reached 1 while its datagrams waited for 28 s. Once a gateway is busy, such waits now lower the share to the floor that was last measured. It also drops Uploads and Polls that have waited for a period.
- **Clients came back seven to ten rounds after an overload,** where the audit allows four. The first fix caused that. The share is now 1 after one whole period in which no datagram has waited for 200 ms.

The tests are `TestAStarvedGatewayMakesUpForLostPauses`, `TestTheShareDoesNotRiseWhileTheReaderIsStarved`, `TestABusyGatewayAnswersOnlyClaimsAfterAPeriodInItsQueue`, `TestAnOverloadEndsWithTheFirstPeriodWithoutLag` and `TestAGatewayLetsEveryoneInSoonAfterAnOverload`. All five fail with the changes switched off.
It has two costs. A gateway that is still short also passes the test for lag once its share is small, so at two thirds of the need the share swings between its floor and 1 about every seven rounds. And a gateway that was paused may start 80 batches of lookups at once.

These are all the review's runs with real processes.

| code | the gateways get | result |
|---|---|---|
| the first fix | 2/3 | Stopped after a minute, to add counters. |
| the first fix | 2/3, for 10 rounds | 151 accepted onions still had no reply at the end, and the queues of Claims were full. |
| with `claimPace` and the quick recovery only | 2/3, for 10 rounds | **Worse:** 209 still had none. The gateways hardly shed for eight rounds. |
| the same, with a profile | 2/3, for 6 rounds | The share stayed high again. The readers had 14% of the time, TLS clients' requests 24%, and new connections to other servers 20% ([bug 36](bug-36-dials-to-a-silent-peer.md)). |
| final | 2/3 | Passed three times, with slowest replies of 11.2, 6.8 and 10.8 periods. **The fourth run failed:** 27 accepted onions had no reply, 157 others no outcome, and boards went unread. The measured need was lowest in that run. |
| final | 1.14 | Passed twice in two, with 62% and 76% of the uploads. |
| final | 1.56, and 0.61 for one round | Passed twice in two, with everyone in from the fifth round after the slow one. In one run the gateways also collapsed before it, when their work became over half as costly again on a shared machine. |
| final | 0.1; and 2/3 with only TLS | Each failed twice in two, as expected. |
| final | the audit's plan `long`, seed 9613, with 2,000 clients | **No violation,** in one run, and so everyone was back in time. |

## The third fix: what is owed comes first

**Tracing the lost replies** showed that the share was not the trouble. Nearly all of their clients had had no answer at all: they had given up the connection, or the gateway could not fetch them.

- **The gateway starved its own calls.** Go gives every goroutine a turn, and thousands of TLS connections and the readers of datagrams were always ready. The calls to replicas and workers timed out, and each retry cost a handshake.
- **It then said that it was cut off,** so all its TLS clients hung up. With only TLS clients, 4,000 connections fell to 18 in four periods, and the gateway then completed about 30 handshakes in a period.
- **Only datagrams showed it that it was behind.**

**Fix.**

- TLS input that stands makes a gateway busy too (`streamwatch.go`). The signal is how long the gateway's own poller waits for the connections that it has woken.
- A busy gateway wakes few connections at a time. After each batch of datagrams, of connections, or each accepted connection, its other goroutines get 16 turns (`giveWay`). It looks up Claims in fewer, larger batches.
- A busy gateway never says *cut off* or *stalled*. It lets nobody in while it cannot reach its position, or is behind and cannot read one request for each client in a period. Empty rounds make no reply expire, so that stops the clock.
- Accepted says *busy* in place of an announcement that is withheld. A client that has heard *busy* keeps a connection on which it is owed an outcome, waits before it dials, and puts off renewals. A gateway closes no connection as idle while its input waits.
- Work that is no request, such as tiny TLS records, could lower the floor. The floor now also follows from the processor time that the gateway gets, which a flood can only raise.
- Each client's four-round turns began in rounds that two bits of its serial chose. An observer could read those bits from the lengths of answers, for as long as the serial lasted. All turns now begin together.

No frame changes, so the protocol's version stays.

**Tests.** `bench.TestEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts` is the original case of two thirds, and CI runs it again. `TestEveryTLSUploaderLearnsItsOutcomeWhileAnOverloadLasts` has only TLS clients. `TestADeepOverloadDelaysOutcomesAndLosesNone` gives the gateways a tenth for longer than replies are usually kept.
Each rule has a test of its own, in `gateway/streamwatch_test.go`, `gateway/overload_test.go` and `core/busy_test.go`.

**Cost.** A TLS client that has heard *busy* takes up to four periods to leave a dead gateway. The clients of a busy gateway are not told of a stall. A gateway that is over 16 times too slow for its quota can be kept closed by a flood, which could already keep out 15 clients in 16.

## The fourth fix: starved gateways, and two attacks

**Found by** a tester who attacked the third fix with floods (the two attacks), and by profiling the open case.

With a tenth of their need, gateways told 3% of the uploaders their outcomes in 15 periods. A profile gave 44% of their time to requests over TLS, and 10% to their own dials.

- **TLS connections bypassed the poller.** Each always had more input, so about 650 were ready to run at all times, and each step of a call to a worker waited a period for them. Connections with a backlog now wait at a turnstile (`gateway/turnstile.go`).
- **With that alone, dials took 29% of the time.** Late answers made the gateway cancel calls, which closes their connections, and ping and ask more nodes. A gateway whose floor is under 1/32 is now *starved*. Its calls run to their end, go to one node at a time, and share few connections (`rpc/starved.go`).
- **Tickets lapsed after 24 rounds,** even empty ones. Their clients could then claim nothing, and a gateway that heard no Claims took onions again. A gateway that is this slow now honours such tickets.
- **One junk onion in each round made replies expire.** The gateways only withheld announcements, which a junk onion does not need. In 54 rounds with a fifth of the need, 70 accepted onions were lost in one run and 3 in another. Such a gateway now takes no new upload either.
- **One address made a fast gateway turn away half of its clients.** It sent requests in TLS records of one byte, which took the whole core and counted as almost no reads. Surplus records, segments and frames now count (`gateway/surplus.go`).

No frame changes, so the protocol's version stays. These are all the runs with 20,000 clients, or with 12,000 where all use TLS.

| code | the gateways get | result |
|---|---|---|
| before | 0.1, for 14 rounds | 85 accepted onions had no reply, and 19,311 other uploads no outcome. |
| a turnstile for all connections of a busy gateway | 0.1, for 16 rounds | 0 and 14,239. |
| also calls that run to their end, and no pings | the same | 0 and 11,131. Two gateways in three went on dialling. |
| the same | 2/3, only TLS | Passed, but **no upload got in for 18 rounds.** Before, the same test carried about a quarter. |
| also one node at a time, and few dials | 0.1, for 16 rounds | 0 and 6,207. |
| also honouring lapsed tickets | 0.1, for 36 rounds | 0 and 1,654. No board was read. |
| also the turnstile only for backlogs | 0.1 for 28 rounds, then plenty | Passed. |
| final | 0.1, for 36 rounds | 0 and 1,215 in one run, and 0 and 757 in another. No board was read. |
| final | 0.1 for 28 rounds, then plenty | Passed. Nearly everyone was back in the second round afterwards. |
| final | 0.2 for 54 rounds, then plenty, with the junk onions | **Nothing was lost.** The junk got into two of the 53 later rounds, and the slowest reply took 41 periods. |
| final | 0.4, likewise | Nothing was lost, and every accepted onion had its reply within a period. |
| final | 2/3 | Passed twice in two. |
| final | 2/3, only TLS | Passed twice in two, with about 15% and 30% of the uploads. |
| final | 1.14; and 1.56 with one slow round | Each passed, in one run. |

The flood of tiny records was repeated against one gateway on one core, with 400 honest clients. All of them got in.
With a quota 16 times as large, for which that gateway is too slow, about half got in on each transport, with the turnstile and without it.

**Tests.** In `gateway`: `TestCostlyRequestsOverTLSDoNotMakeAGatewayShedClients`, `TestConnectionsWithABacklogDoNotHoldUpABusyGateway`, `TestNoTicketLapsesAtAVerySlowGateway` and `TestAVerySlowGatewayTakesNoOnionWhileItOwesOldOutcomes`.
In `rpc`: `TestAStarvedNodesCallsOutlastTheirCallersAndKeepTheirConnection`, `TestAStarvedNodesCallsShareFewConnections` and `TestAStarvedNodeAsksOneNodeAtATime`.

**Cost.** With a fifth of their need or less, gateways carry no uploads at all. A starved gateway takes 10 s to get past a silent replica or worker, and revives tickets that had lapsed, within their chains' six hours.

## The fifth fix: lookups that outlast their connections

**Found by** the audit's plan `long`, in which the gateways run for 0.5% of the time for 32 periods, and go on taking onions.

Every accepted onion had its outcome. But four others, none of which had seen Accepted, were only told *expired*, after about 100 Claims each.
They were of three TLS clients that close their connections after each upload, which is about once in a period of 5 s.

**Cause.** A batch of lookups is for one round, and the older rounds take turns. With some twenty rounds claimed, and a gateway that ran about twice a second, the record shows Claims for old rounds answered up to 26 s after they were made.
An outcome whose connection had closed by then was dropped, and the client's next Claim began the same wait. Such a client was answered only if a round's turn came just after its Claim.
The queue and the dropping are both older than the fourth fix. We do not know whether that fix made the waits longer, since the record of the earlier run was not kept.

**Fix.** A gateway caches the outcomes that it looks up for Claims over TLS, and answers a repeated Claim from the cache at once (`gateway/found.go`). No frame changes.

**Tests.** `gateway.TestAClientWithShortConnectionsLearnsItsOutcomeFromASlowGateway` fails without the cache. `gateway.TestAFullCacheOfOutcomesTakesNewOnesAndDoesNotGrow` checks its limit.
These are the latest runs of `long`, one for each version, all with seed 9613.

| code | result |
|---|---|
| just before the fourth fix (b0c33314) | No violation. |
| the fourth fix (61be0686) | **Four onions had no outcome.** |
| with the cache | No violation. Outcomes of Claims over five rounds later, *expired* aside, fell from 13,773 to 5,871. |

**Cost and limits.** The cache holds at most 4,096 outcomes, or about a megabyte, for each round whose replies are kept. It holds onions' digests and encrypted replies, and nothing about who asked.
Someone who knows an onion's digest can tell from a quick answer that it has been claimed over TLS at that gateway. A flood of invented Claims can evict entries, and a client then waits as it did before.

## The sixth fix: TLS clients that gave up their connections

With a tenth of their need, gateways left 757 to 1,215 uploaders without an outcome. The record of another such run showed that all of them used TLS, and had stopped asking within about eight periods.
Each had closed its own connection, and could get no other. There were three causes.

- **A silent connection was closed after four periods,** unless the client had heard *busy*. Such a gateway takes longer than that to say anything. A client now keeps it for up to 48 periods while an outcome is owed on it, and goes on dialling meanwhile.
  It also probes every four periods, in case the connection is dead and datagrams have begun to work.
- **Rounds that closed while the gateway was silent counted as unannounced,** so the client left just after the first answer. That count now begins again when the gateway answers.
- **A gateway said *cut off*,** in one run eight periods before it found that it was busy. By reading, a gateway that is stopped for over 1.5 s at a time took each stop for a pause. A second stop before it has caught up now counts as being behind.

No frame changes, and nothing depends on whether a client talks. These are the runs with a tenth of the need, each for 36 rounds. No board was read in any. The figures count the uploaders that had no outcome at the end.

| code | TLS uploaders that had stopped asking | datagram uploaders that were still asking |
|---|---|---|
| before | 1,083 | 0 |
| keeping a silent connection | 62 | 0 |
| the same, with a profiler | about 600, most of them told *cut off* | 1,935 |
| also the second stop | 18 | 0 |
| final, with a short queue of connections (below) | 0 | 0 |
| final | 0 | 948 |
| final | 0 | 12 |

**Both runs of the final code left outcomes missing.** There was a third, but neither its result nor the reason for leaving it out was recorded, so these two may not be representative.
The test of two thirds and the test of recovery each passed three times in three. The test of two thirds with only TLS, that of 1.14, and that of a tenth followed by plenty each passed in one run.

**Tests.** In `core`: `TestATLSClientKeepsASilentConnectionOnWhichItsOutcomeIsOwed`, `TestATLSClientDoesNotLeaveAGatewayForRoundsThatClosedWhileItWasSilent` and `TestAClientThatKeepsASilentConnectionStillTriesDatagrams`.
In `gateway`: `TestAGatewayThatIsStoppedAgainAndAgainBecomesBusy`. Each fails without its rule.
`session.TestAHandoverLeavesNoConnectionBehind` demanded the hang-up after four periods while an outcome was owed, which is this bug. It now demands that when none is owed, and the hang-up after 48 periods otherwise.

**Cost.** The TLS clients that stay take some of the gateways' time, so datagram clients waited longer, and some beyond the end of the run. The seventh fix is for that. A client whose gateway is dead, and that can reach no other, holds a useless connection for longer.

## The seventh fix: Claims that were crowded out

**Found by** a reviewer of the sixth fix, after which datagram uploaders were still waiting at the end.

**Cause.** We counted what each gateway handled, in one run. These figures are for the 27 ms that it gets in a period.

| | requests over TLS | datagrams opened | Claims among the datagrams read |
|---|---|---|---|
| 14 to 22 periods after the deadline, when every TLS uploader had its outcome | 388 | 799 | 337 of 1,251 |
| 26 to 32 periods after it, when nearly all requests over TLS had ceased | 36 | 1,446 | 190 of 1,642 |

The TLS clients that now keep their connections go on sending Claims and Polls, and those took nearly half of the gateways' time for about 23 periods. So the sixth fix did slow the datagram clients.
The larger waste was older. A full queue takes a random sample of what is sent, and two datagrams in three were Polls, which such a gateway can only turn away. That share grows as the Claims get fewer, so the last ones took longest.

**Fix.** While a starved gateway takes no onions and a socket's queue is standing, a socket filter drops every datagram that does not have the length of a Claim (`keepOnlyClaims` in `gateway/overload.go`). The filter goes as soon as the queue is empty.
The gateways then read about 750 Claims in a period, in place of 337. No frame changes, and a request's length does not depend on whether its client talks.

These are the runs with a tenth of the need, each for 36 rounds. The record ends about 38 periods after the deadline of the first round of the overload, from which the periods are counted. No board of the overload was read in any.
Two more runs were stopped within about a minute, to free their processors, and were not evaluated.

| code | the last outcome by datagram | the last over TLS | missing at the end |
|---|---|---|---|
| before the sixth fix | in period 33 | 10 | **619 over TLS,** which had stopped asking |
| the sixth fix | 37 | 10 | 0 |
| the same, with counters; stopped in period 33 | | 13 | 66 by datagram, when it was stopped |
| a filter that keeps one other datagram in 16 | 30 | 17 | 0 |
| one in 1,024 | 23 | **38**, by [bug 152](bug-152-stop-across-a-deadline.md) | 0 |
| the same, and no answer to Polls over TLS | 25 | 11 | 0 |
| final, with the fix of bug 152; seven runs | 22, 24, 25, 25, 26, 27 and 27 | 9 to 12 | 0 in each |

The final code also had unrelated changes to the client, such as those of bugs 148 and 151, which the other rows lack.
With it, the tests of two thirds and of recovery each passed three times in three, and that of a tenth followed by plenty twice in two. The tests of two thirds with only TLS, and of 1.14, each passed in one run.

**Tests.** `gateway.TestAStarvedGatewayKeepsItsQueueForClaims` fails without the rule, and `udp.TestASocketCanKeepOnlyOneLength` checks the filter.

**Cost.** While Claims fill the queue, no datagram client hears *busy*, gets a new ticket, or has a probe answered. A flood of datagrams of that length can prolong this, but only at a gateway that lets nobody in anyway.
Other systems than Linux have no filter. What it drops counts among the gateway's dropped datagrams.

## The eighth fix: TLS clients that left a gateway which still answered

**Found by** the deep overload's test, which fails if an uploader stops asking for its outcome. It failed in two of three runs on a busy machine, with 3 and 15 such uploaders.
None had seen Accepted, but their onions were probably in the round, and so were owed real replies. For a while we counted them under the expected failure. A reviewer rejected that, and the check is as strict as before.

**Cause.** We traced every TLS client in another run, in which 109 stopped asking. Each had been told *cut off* by a starved gateway that did not yet know that it was busy.
It hung up at once, and no gateway granted it another handshake. By reading, a client did the same after *closed*, after repeated *stalled*, after four unannounced rounds, after being turned away eight times, and when a renewal could wait no longer.

**Fix.** In all those cases a client now keeps the connection while an outcome is owed on it, and goes on claiming there until another gateway greets it (`leave` in `core/handover.go`).
It dials when it did before, and the old gateway's answers cannot call that off, so a gateway that really is cut off holds nobody for longer. No frame changes, and nothing depends on whether a client talks.

**Tests.** In `core`: `TestATLSClientGoesOnClaimingAtAGatewayThatItLeaves` and `TestATLSClientKeepsAConnectionThatSaysCutOffAfterASilence` fail without the fix.
`TestATLSClientThatIsOwedAnOutcomeLeavesOnceItIsGreeted` checks that the client still leaves.

The deep overload's test passed in all five runs with the fix, and no outcome was missing at the end. In four of them no TLS client was told *cut off*, so they say little about the fix.
For the fifth, the gateways were altered to say *cut off* early in the overload. They told 97 TLS clients so, and each had its outcome. All five ran with a trace of the TLS clients.

Clients that lose their connections in other ways still need a handshake; see [bug 158](bug-158-replies-expire-without-a-handshake.md).

**Cost.** Such a client has two connections until the handshake ends. An onion that falls due meanwhile goes to the old gateway first, so a later refusal of it is not final, and the client has to claim its outcome.

**The tester of this fix found** a regression, on real processes. A client that kept such a connection sent no Claim by datagram. If its path lost only long datagrams, its gateway was really cut off, and the others granted no connection, it asked only that gateway:
32 of 74 onions were told *expired*, and none before the fix. Such a client now also sends each Claim to another gateway by datagram, unless it uses only TLS, and the same run lost none.
That costs one datagram for each Claim on such a connection, whoever talks. `core.TestAClientThatKeepsAConnectionAlsoClaimsElsewhereByDatagram` fails without it.

## A stolen gateway

Only a gateway that is itself too slow refuses onions. A stolen one can take an onion in every round, and answer no Claim. If all the others are overloaded for 24 rounds, replies then expire before they are fetched.

We count that as a limit, and not as a bug. A stolen machine is outside [the fault model](../../docs/promises.md), and [one of position 1 can lie about outcomes](../../docs/privacy.md#stolen-machines) until it is revoked.
Keeping the replies for longer would not help either. A client that gets no answer asks each gateway in turn, and so reaches the thief, which can say *expired* at once. The client takes that as final (`core.TestOneGatewaysWordThatAReplyHasExpiredIsFinal`).
Only outcomes that position 1 signs would prevent that, which would be a new protocol. The messenger sends a message again after *expired*.

## The cold start: handshakes displaced claims

**Found by** runs of 2,000,000 clients that [started cold](../thirty-machines.md#16-cores-a-position), and by an independent stress test on one machine.
That has 30,000 clients, a period of 4 s and three gateways, which get 0.06 of a core each from their start. Of 4,400 to 7,900 uploaders, 1,349 to 2,790 were never told their outcome.

**Cause.** It was not the cost of denials. We counted what each gateway read, and over nine datagrams in ten were key queries and Hellos, from the clients that had no ticket yet.
Those kept the sockets full, so the kernel dropped about nine uploads and claims in ten with them. The answers to queries came seconds too late to count, and for three periods a gateway got no Hello at all.

**Fix.** No message changes.

- Handshakes have sockets of their own. A program for `SO_REUSEPORT` steers datagrams by their length (`gateway/udp/steer_linux.go`).
- A key query that its client has given up is not answered.
- An overloaded gateway gives a quarter of its time to reading those sockets, and a quarter to Hellos. The lobby then keeps up, so desks get in.
- A client whose key query was answered, and whose dial times out, waits two to four periods before the next dial, as one with a ticket did.
- A starved gateway does not probe for cores while it has a queue. That took about 6% of its time.

| code | runs | accepted onions | never told | boards unread |
|---|--:|--:|--:|--:|
| before | 2 | 968, 1,616 | 1,349, 2,790 | 3, 0 |
| the first two changes | 2 | 5,972, 10,015 | 0 | 1 |
| also a lobby that makes up for lost time; rejected, since readers waited for the end of its longer passes | 2 | 5,359, 8,272 | 0 | 1 |
| all but the limit on Hellos | 1 | 9,053 | 0 | 0, and the last took 22 s |
| all | 3 | 5,827 to 8,012 | 0 | 0, and the last took 6 to 12 s |
| all, with bug 311's watch on the link, on a crowded machine | 1 | 1,630 | 0 | **1** |
| all, with the later fixes, on six cores of its own | 1 | 6,065 | 0 | 0, and the last took 15 s |

**Tests.** `udp.TestAStormOfHandshakesDisplacesNoClaim`, and in `gateway`, `TestAQueryThatItsClientHasGivenUpIsNotAnswered` and `TestHandshakesTakeOnlyAPartOfAnOverloadedGatewaysTime`. The last two changes have no test of their own.

**Cost.** A gateway has up to four more sockets, with 8 MB of the kernel's memory each in a storm. Only Linux has them. We have not repeated the cold start at full size.

## Three more attempts at a tenth of the need

Here the overload begins at once, so all clients upload in one round and hardly any get in. All three attempts failed, and none was kept.

| attempt | result |
|---|---|
| Batches begin one at a time with a rest between them, so that the process is never stopped for seconds and its calls end sooner. | The gateway woke more often, and its timers, polls and scheduler then took nearly all of its time. No board was read. It sent a quarter as many denials, in one run in which it also misjudged its cores for four periods. |
| A desk keeps a connection that answers 404 until another gateway responds, and the lobby gets half of the time while few claims wait. | The desk kept its connection, but the gateway's own calls for the board timed out. No board was read. |
| As well as keeping that connection, those calls may take four periods, and all readers pause while a new board is copied. | The first board had not come after nine periods. No board was read, and 3,413 outcomes were missing after 36 periods, against 552. |

**No order of work can send these outcomes in time.** A healthy gateway spent 34 µs on each client in a period, for two requests and three responses. A tenth of that is 3.4 µs, and sending one outcome takes about 8 µs.
So the test's limit of one period is short by a factor of over two, even if a gateway read no claim and did nothing else. The stress test gives 14 µs for each client before it ends. Reading a claim and answering it take 11 µs, and about three times that over TLS, which leaves nothing for the gateway's own calls.
Only clients that are shed before they upload cost less, or outcomes that do not pass through the gateways.

**Accepted onions without an outcome at the end of such a run are only late.** That test ends about six periods after the first overloaded round, and in one of our runs 200 were left then.
In three runs of 36 periods, each of 1,851 to 2,319 accepted onions had its reply, within 4.1, 6.6 and 10.2 periods. The last two had the attempts above.
A short run on a crowded machine, whose generator lagged by 1.9 s, ended with 26,283 accepted onions waiting. We did not follow those.

With the code that was kept, 1,509 other outcomes were missing after 36 periods, in one run. Earlier runs left from 45 to a fifth of the clients, and we made no run of the old code beside it.

Two later runs of the stress test, on six cores of their own, ended with 28,663 and 26,456 uploaders never told, and three and four boards unread. The second release left 27,991. The generator lagged by under 0.9 s.

## What is still open

With a tenth of their need, two things still go wrong. `bench.TestBugADeepOverloadDelaysNoBoardAndNoOutcome` marks each as an expected failure of its own, and fails once either is fixed.

- **Desks read no board while that lasts** (the subtest `boards`). The gateways cannot copy a board in time, and accept no connection.
- **Outcomes come tens of periods late** (the subtest `outcomes`, which allows one period). An outcome that its sender is still asking for at the end of the run counts as late, unless the onion was accepted.
  There was none in seven runs. But the margin is only about ten periods, and the gateways' time follows from a measurement of two rounds, so a check of that alone could fail by chance.

Nothing else is expected to fail. The test turns CI red if an accepted onion has no reply at the end, if anyone is told *expired*, if an uploader without an outcome has not asked for six periods, or if the checker finds any other violation.
`bench.TestTheOpenBugsOfADeepOverloadHideNoLoss` checks the first three on made-up records.

On the code before the sixth fix, 855 uploaders had stopped asking.

The outcomes alone would fit. In that test a gateway has about 30 ms in a period, of which its own calls, timers and garbage collection take about half. A datagram costs it about 7 µs, an outcome 10 µs more, a request over TLS 40 µs, and a handshake 650 µs.
One Claim from each of 6,000 datagram clients, and three requests from each of 667 TLS clients, come to 180 ms, or 12 periods.

What clients send besides does not fit. Turning each away once in two periods would take 34 ms in a period.
Thousands of unanswered clients also dial, and keep the kernel's queue of 4,096 connections full. The gateway takes about 50 from it in a period, and all have been given up by then. A desk waits in the same queue, and cannot be told from them before its handshake.
A fix would need clients that stay away for tens of periods without having been told to, or a separate way in for desks. We have tried neither.

One limit remains as well. Handshakes and ordinary requests over TLS count as 32 and 2 datagrams, which is a little less than they cost. A flood from 8,000 connections made the gateway on one core turn away up to 14% of its clients. No flood can do so to a gateway with 1.9 cores for the reference size's quota.

**The tester of the fourth fix found** that a flood could make a gateway count a silence as part of a backlog, which took its share from 0.87 to 0.20 for a period. A sample began only when the poller woke a connection, and requests can queue at the turnstile without that.
It now begins whenever the gateway falls behind (`gateway.TestIdleTimeBeforeABacklogLowersNoShare`).

## Attempts that failed

- Turning away all but a fixed number of Polls once a queue has stood. It recovers, but a flood of half a second in each period would keep honest clients out of any gateway.
- Calling a queue standing only if it never empties. A shortened queue empties often while the kernel drops most datagrams, so the share rose in the middle of a collapse.
- Dropping datagrams that had waited for 2 s. The readers were so starved that for four periods this dropped every Claim.
- Yielding after every batch, or never. With the first, hundreds of TLS connections starved the readers. With the second, Claims were read and not looked up.
- A turnstile for every TLS connection of a busy gateway. It made uploads late at two thirds of the need.
- Leaving Polls over TLS unanswered at a starved gateway, so that clients that are owed nothing would leave. The last outcome came no sooner, in one run.
- Shortening a starved gateway's queue of connections to four, so that it would accept only fresh ones. The queue was full by then, and the kernel keeps what it has. Three gateways completed one handshake in 36 periods.

For a while, before the sixth fix, the deep overload's expected failure accepted either missing outcomes or unread boards as its reason. Its reviewer found that looser than before, so that was undone.
The sixth fix then made the unread boards its only reason. No board is ever read, so the test passed however many outcomes were missing. A reviewer rejected that too, and the test now marks each check by itself.

## Open cases with no test in CI

- **[Overloaded gateways leave out more clients than they must](../overload-margins.md#the-goodput)** (bug 33). With all, two thirds or a third of the processor time that they need, about 70%, 45% or 10% of the uploads get in. As an overload begins, outcomes can take eight periods, and almost nothing gets in for five rounds if all clients use TLS. `bench.BenchmarkGoodputUnderOverload` shows it. The late claims of a surge were [bug 1101](bug-1101-accepted-claims-wait-behind-a-crowd.md), whose fix also replaced the seventh fix's filter.
- In [overloaded runs](../thirty-machines.md#16-cores-a-position), many clients that were left out had not learnt that a minute after the last round (bug 33). The fix for cold starts has not been tried at that size, and a desk can still wait several periods for a board during one.

A crowd on thirty real machines also [kept accepted onions from their replies](bug-793-replies-wait-for-a-jammed-tunnel.md) while it lasted.
