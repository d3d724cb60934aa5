# Keep every reply and board as long as its commit record

## The problem

A reply lasted for 24 commits. Pauses extended that while the servers believed that nobody could fetch it: because its workers were down, because their reads hung or failed,
because no gateway reached them, or because the gateways were too busy for handshakes. Bugs 1, 2, 5, 31, 69, 77, 82, 119, 158, 189 and 191 were each a case in which replies were deleted or not looked up
at the wrong time, and 158 and 191 stayed open. Boards had a similar fault. A flood evicted them within three hours, while their sources saw *posted*.

Both took a step that cannot be undone on a guess. A pause ended at the latest with the round's commit record, so a day was the best that all the guessing could achieve.

## The rule

A reply table and a board are kept exactly as long as the round's commit record. The ledger's own rule is unchanged: a day of commits and 27 more, and the latest 25 commits with onions besides.
`record.Commits.Lapsed` is the one test that workers and gateways apply. It also requires that the retention has passed by the clock. That costs nothing normally, because at most one round commits in a period,
and it keeps the gateways' boards when a ledger is lost with all its records.

What went: pauses, `/servable`, `/reach`, one of the four values of `/reached`, the tracking of hung and failed reads, and the gateway's *swamped*, *closed*, *owed* and *withheld* states.
The Claim with an ID of zeros stays, because version 5 of the protocol promises it.

The cost is disk. These are `doctor`'s figures, for 30 s rounds in which every admitted upload is a knock.

| capacity, machines | most uploads | each worker | each gateway | a worker warns under | and refuses under |
|---|--:|--:|--:|--:|--:|
| 10,000, 5 | 37,500 | 12.3 GB | 7.2 GB | 0.7 GB | 0.5 GB |
| 2,000,000, 30 | 6.2 million | 315 GB | 123 GB | 7.4 GB | 1.0 GB |
| the same, in three zones | 9 million | 457 GB | 177 GB | 10.6 GB | 1.4 GB |

## The choices inside it

The options that lost were rejected by argument or arithmetic, and were not built.

**A shorter retention.** The replicas could compute how many records to keep from the editions that they know. But one that came back with an old configuration would then delete what a newer edition had promised.
So each commit record says for how many commits it is kept, and only the oldest record is ever deleted. A shorter retention therefore frees no space until the longer one's rounds have lapsed.

**Boards on gateways.** A day's flood is 1.7 TB of boards, so not every gateway can keep every board. If only the two homes ever copied a board, two gateways would serve every desk, and two failures would hide even a calm day's board.
So the homes and the workers follow the rule, and the other gateways keep extra copies within `board_mib`. One that has no room hangs up, and never says *expired*.

**Gateways' memory.** A round in memory has goroutines, a table, queues and a cache, up to 8 MB. Raising the constant would have allowed 23 GB. A small cache of such rounds would be thrashed by invented Claims, with a call to the replicas for each miss.
So a cold round is only the list of its workers, and all cold rounds share one queue. My first plan called every round cold after 25 periods. That would have slowed the recovery from an outage,
when all clients claim the same old round: 67,000 Claims a gateway take over a minute at the cold rate. So the latest 24 commits with onions stay on the fast path.

**Full disks.** A disk that is really full commits nothing, so nothing lapses, and it stays full. A worker therefore stops taking uploads while it has room for the rounds in flight and a whole retention of empty rounds. Two things were not obvious.

- Refusing every upload does not always recover. If fewer than 25 rounds fill the disk, all of them are spared, and no number of empty commits deletes them. Counting such empty commits would delete replies during an outage of the gateways.
  Instead each gateway takes one onion a round. That costs about as much disk as an empty round, and a commit then counts exactly when some client can reach the position.
- At a period of 2 s, a day of empty rounds takes hundreds of megabytes or more, so that reserve could stop a trial on a laptop. The reserve is at most a quarter of the node's room. `doctor` demands enough room for that cap not to apply.

**Lost files.** The repair loop used to call a file repaired if nobody had it. Now the worker logs it, counts it and keeps looking. Its client is told *expired*, which claims nothing about the onion.
One worker's verdict can be out of date, so the gateway first asks every possible holder once more. Records of the first release have no `Kept`, which tells the files that it deleted on purpose from lost ones. Without that, every upgrade would page for a day.

**Reading it all again.** Scrubbing hourly would read each file 30 times in a day. Each is now read whenever its age doubles, which is 11 times. A worker that starts only opens its cold tables, and a pass of the repair loop is limited to half a period, so that new rounds go before a backlog.

## Two deletions that were wrong

Commit 5abc838b also deleted two mechanisms that seemed to serve only pauses. Both are back.

- **The socket filter,** which gives a starved gateway's queue to Claims. With a tenth of the processor time that gateways need, the last outcome used to come after 22 to 27 periods ([bug 33](bugs/bug-33-overload.md)). Without the filter, 62 of 20,000 were still missing after 38.
  Once clients asked two gateways about each denial, 9,572 were. With the filter again, 14 of the datagram clients' were.
- **The mark on a report from a gateway that has no uploads.** Without it, a worker that only an unused gateway reaches went on getting intake logs, so each round's replies waited for the repair of the link.

## Fault runs

| run | result |
|---|---|
| The simulator's tests of replies, after pauses were deleted | Two failed. In one, the stand-in for a new ledger listed only 25 earlier commits, so the ledger must import them all. In the other, a replica that heard from no gateway gave intake logs to workers that no gateway reached. I had wrongly thought that `/reach` served only pauses. Such a replica now waits a fiftieth of a period, so that an informed one logs its choice first. |
| `TestBugADeepOverloadDelaysNoBoardAndNoOutcome`, at the same point | It passed, with the figures above. |
| `TestAReplyIsKeptForADay`, first version | The reply came, but the test failed its own check that the gateways had been overloaded: pauses of 180 ms in every 200 were too short for a queue to count as standing. They are now 480 ms in 500. Resident memory went from 87 to 96 MB, which did not tell a leak from the collector's timing, so the test now measures the live heap. |
| `TestAReplyIsKeptForADay` | It passed. 4,330 invented Claims were answered, and the live heap of the two gateways went from 30.9 to 32.4 MB. |
| All the simulator's scenarios | One failed. It watched later tables lapse before an earlier one, which can no longer happen. It is now two runs, with and without rounds that lapse. |
| Real processes, with each worker on a file system of 2.8 MB, a retention of 42 commits, and 700 knocks in each round | Rounds 1 to 16 took everyone, and rounds 17 to 49 two onions each. Free space fell to 340 kB, and round 50 took everyone again. None of 70 rounds aborted. |
| `TestADeepOverloadDelaysOutcomesAndLosesNone`, and `TestNoGrowth` | Both passed. |
| `TestBugADeepOverloadDelaysNoBoardAndNoOutcome`, once clients asked two gateways about each denial | It failed: 1,418 senders had stopped asking. |
| The same, with the socket filter | It failed with 1,530. All were TLS clients that held one denial, and waited for a handshake at a second gateway. |

## Keeping, repairing and scrubbing today

The ledger deletes a round's records about 26 rounds later, except for the record of a commit. It keeps as many of those as there are rounds in a day, and 27 more. An edition may set a shorter `retention` for later rounds (`ledger/commits.go`).
Empty rounds commit even while no client can reach the position, so the latest 25 commits with onions are always spared.

Only a later commit deletes a commit's record. So however long the network stalls, the ledger knows the outcome of every round since the last commit that it deleted.
It also keeps the numbers of earlier aborted rounds for a day, whatever the retention. Any other earlier round may have committed, and is never called aborted.
A new ledger imports the old one's commits, except from replicas that the operator names as stolen. If none is named, it also imports the aborts that a surviving disk shows (`ledger/import.go`).

**Each reply table and each board is kept exactly as long as its round's commit record,** whatever any node thinks of another's health. Nothing is deleted to make room.
A worker whose disk has room only for a day of empty rounds gets no intake logs. If too many are in that state, gateways refuse uploads as *full* until old rounds lapse. Each still takes one onion a round, because the spared commits would otherwise never lapse.

A **drained** worker gets no new rounds, but serves what it stores until that has lapsed. If an edition removes a worker sooner, or puts both copies in one zone, a **successor** in another zone makes a further copy (`record.Holders`).
An edition never deletes a copy, and may change the successors. So once an edition has followed a round's, a file counts as lost only if every worker denies having it, except those that were drained before the round (`record.Sources`).

A server checks everything that it reads from its disk: files by CRC-32C, and shares of secrets by the hash in the ledger. A damaged copy counts as a missing one, so the same loop repairs it.
A read that fails proves no damage, so that file is never overwritten. The other copy is stored beside it, under a name that ends in `.spare`. A gateway instead sends its readers elsewhere, and fetches the file again once an operator has deleted it.
Workers and gateways also **scrub** their files, by reading them whole: when they start, each time a round's age doubles, and at least every 120 rounds.
A worker is not ready until it has read them all, nor while one is overdue or awaits repair.
