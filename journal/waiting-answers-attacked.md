# Attacking waiting answers as built

Someone who wrote none of [waiting answers](waiting-answers.md) read the protocol, server, device and messenger code, and tried it for about half an hour on two cores. The page was only read, and not driven in a browser.

## What was fixed

Each test failed before its fix.

| fault | effect | fix | test |
|---|---|---|---|
| Additions take places in a desk's log. Nobody can decline one, and none expires while a full log holds the boards back | 101,000 free knocks and 9,000 paid ones kept every new source out for ever | A full log drops additions to nothing, and all but 16 unfinished ones of each conversation. Refusing them on arrival would lose honest ones when boards come out of order | `TestAFloodOfAdditionsDoesNotFillTheLogForEver`, with a log of 24 |
| A source could add to a tip whose knock had failed three times | It gave up the tip, lost its warning, and showed *posted*. The desk discarded the addition | It must knock again first | `TestNothingIsAddedToATipWhoseKnockIsOnNoBoard` |
| An empty server counted as caught up once any peer had answered, even another empty one | A position that lost both disks logged an empty manifest, and nothing could be read for that issue | It needs both other positions | `TestTwoEmptyServersDoNotCatchUpWithEachOther` |
| Reads followed a timer, which stands still while a laptop is suspended | A laptop that is open for half an hour a day would read once in eight days, and the guide forbids restarting to look | A read whose date has passed is made on waking, with a new phase | `TestAClientThatSleptThroughItsReadMakesItOnWaking`, on a fake clock |
| A read with no common block counted as good | One position with an empty manifest silenced every desk, with no retry and no warning | It fails, unless all three are empty. That depends only on the manifests | `TestAReadFailsIfThePositionsHaveNoBlockInCommon` |
| A server that started before its peers asked them again only at the next step | Up to 50 s without reads | It asks after 0.25 s, and backs off | `TestAServerThatStartsBeforeItsPeersDoesNotWaitAWholeStep` |

## What found nothing new

| run | result |
|---|---|
| Real commands on `deaddrop-lab dev`, with 1 s rounds: a tip in Arabic and Hebrew, an addition, an answer of 8,000 Arabic characters, a cancelled one, one too long for a row, and a disappearing one. Both sides were killed five times, in the middle of an addition and of a post too. A zone of table servers was paused, and each side was restored | Every text came once, or was marked as waiting for a line. The cancelled one never came. The answer that the restore lost was marked |
| 36 random histories of a real desk and source, each of 70 sends, posts, renewals, cancellations, parkings and restarts | Nothing was lost, doubled, stuck or falsely delivered. `TestRandomUseWithoutALineLosesAndDoublesNothing` keeps two |
| A desk that was off for three days, and one that was taken off the list | The missed post was offered again, and *published* became *queued* |
| A declined tip and addition, a second knock, and an answer | The tip stayed *posted* although the desk lacked it. Its author was fixing that already, in `TestATipThatTheDeskLacksCanBePosted` |
| Real servers: a whole position killed, and back with old disks and after `ledger replace`; then all six disks emptied; then a revocation | No stale cell. Reads worked 21 s after the restart, of which 18 were the wait for the new ledger's first round, and 8 s after the emptying |
| A source's disk writes beside an idle client's, when its row confirms a long post or eight short ones, brings a disappearing answer, or has been removed | The same. Confirming a disappearing message causes a write when it disappears, as [messenger.md](../docs/messenger.md) says |
| A source's record during posts of 7,900 characters | At most 12,850 bytes, within its padding of 19,900 |
| Unpacking eight texts of 10,000 characters, of seven awkward kinds | At most 19 ms, within the gate's 60 |

**Two corrupt positions and a seized desk** were attacked by reading, and with the existing mock servers. The only new mock served an empty manifest. We looked for a way to fail only one row's readers, through the order or sizes in the manifests, the heads, hedged connections and the end of an issue, and found none.
No row starts or changes a knock, its payment or a post. No box assigns a line. The servers' logs and counters hold nothing about a share. Files and stores of cadb7796 were left to the existing tests.

## The tests

**The fixture's move from 2 s to 30 s rounds.** That test was at fault. It needs a server that starts alone to propose within one issue, but such a server waits 10 s, and the issue lasted 8. The table works with short periods.
But the move took short periods away from every other test, and so hid the fault of the two empty servers: at 2 s, `TestAServerWithAnEmptyOrDamagedDisk…` failed in three runs of ten, once servers asked their peers sooner.
A full run now uses both periods. `TestPositionsThatCannotCopyDifferForOnlyThatIssue` makes positions differ by a partition, which works at either.

**`TestAFloodOfReadsCostsNoRoundAndNoHonestRead`** passed once on two nearly idle cores, and twice beside five busy test programs. Its one failure was not reproduced, and left no log.
The test bed does not wait for the table before it starts its rounds, and the slow start above could take 13 s of a run of 25 s, or twice that. That cause is gone. Rounds that starve on a crowded machine would still fail it.

`TestASourceReconnectsAfterARestoreFromBeforeARenewal` could stop its source during a second, scheduled read, and so waste a turn. We estimate one run in a thousand. Its schedule is now fixed.
`TestADeskHearsSourcesThatHoldNoLine` has a limit of 4 s of wall time, which is the requirement. The slowest of its 20 sources took 0.49 s.

**`TestNetworkScripts/answers` depends on the machine's speed.** It failed twice while a second network shared its two cores, and then passed alone. Its rounds last 1 s, and a knock has only three tries. The other network had 58 and 66 rounds abort in those runs. We did not change it.
That other network repeated the real commands above after the last fix, in part. Its addition failed, and stayed *queued*, and every later text came. The real servers' own fault test passed again too.

The lookup tests passed 12 times each, and five of the servers' tests 25 times after the fix. The conversation's random histories passed 1,500 cases. Two longer runs of those with restores were stopped at our time limit, with no failure.

## What is left

[known-issues.md](../docs/known-issues.md) has the limits that users meet. These are smaller, and were found by reading:

- An answer that is written in the moment when a build begins can be in that block under a later key. The source is then asked for a confirmation that it does not need. The next block brings the answer.
- A desk erases its offers' private keys only when it builds, so one that is taken off the list keeps its last four or so.
- The pieces of a post that was cancelled stay in the desk's encrypted log for two days.
