# The upgrade from the third release

## The problem

No run had mixed the programs of 6c501405 with later ones. `TestAnUpgradeLosesNothing` starts only new programs on old files.
The changelog had hints for the upgrade in over a dozen lines about other things, so an operator had to work out the order. They are now one ordered list, and this trial followed it.

## The network

Everything was a process on three cores of a shared machine, with data in memory, and was made by the programs of 6c501405.

- Position 1 had five replicas, six workers, three gateways and three table servers, in three zones. The others had three replicas, workers and table servers.
- Rounds took 2 s, with a noise of 1,000. `pace_mbit = 200` and a capacity of 200,000 made the new workers ask for [stripes](stripes.md).
- The load was 400 lines in pairs, a tenth of them on TLS, which talked in every round. A script checked each payload, and that both partners got theirs or neither did.
- A listed desk, an unlisted one and four sources left these behind: two unclaimed replies, an unread tip, two waiting answers and a half-sent file.

The real `deploy/position upgrade` restarted the nodes. Its SSH, `dpkg` and `systemctl` were small scripts that swapped a link and restarted a process.

## Runs

| run | interruption | result |
|---|---|---|
| 1 | | Void. The setup script wrote `pace_mbit` twice, so no worker started. |
| 2, to 600e514c | After four workers of position 1, the script, a whole zone and one more worker were killed. They came back with the new program, so one gateway and two replicas were upgraded out of order. | Nothing was lost. One round aborted, at the kill. Of 109,768 payloads in 287 rounds, none was wrong or delivered to only one side. It found [bug 810](bugs/bug-810-status-calls-an-upgrade-a-stall.md). |
| 3, to de260080 with that fix | After two of position 1's replicas, the script and all 17 nodes were killed. Two new and three old replicas then restarted the ledger together. | Nothing was lost. Clients had no reply for the six rounds after the kill. Of 81,956 payloads in 228 rounds, none was wrong or one-sided. |

In both runs, the listed desk was killed five or six times in its first seconds under the new program, and in run 2 the unlisted one was too. The replies, the tip, the answers and the file all arrived, and the file was identical.
One answer was read from a block of the old desk, and the other after the new desk had published again. In run 2, that source first ran the old program once more, which showed no answer and lost nothing.

No restart of a single node aborted a round. Two things did cost clients rounds:

- From the last gateway's restart until their own, they were offline, because of version 7 of the protocol. They said "it does not speak deaddrop/6; upgrade this program, or wait until the gateway is upgraded".
- In some rounds up to 59 lines idled, with and without a restart under way. `Compose` has 0.1 s at this period, and the cores were busy. In one such round of run 3, one line missed the round, and the cause was not looked for.

Not tried: real systemd or Kubernetes, real disks, a heavy load, an edition with WebSockets, and going back to the old programs.

## Code for old programs

The rule is to refuse an old wire format, to convert old stored data once, and to carry nothing else. These went:

- `rpc.ErrOldRelease`, the server's answer in HTTP/1.1, and the line of `status` about them. They served the first release, which cannot be mixed with any other.
- The ledger folders `from-N` and `v3-from-N`, and boards in format 1, which no release wrote. The files of 4cd39cd are still refused with advice.

Two fallbacks were to go too, and stay, because P73 promises that an upgrade of one node at a time costs no round. Before run 3's upgrade, each was removed from a build, by itself:

| without | result |
|---|---|
| asking in the ordinary way when a peer knows no stripes (`rpc/stripes.go`) | All 13 rounds aborted, from the first new worker of position 2 until the old ones were back. No order helps, since pieces cross between positions in both directions. |
| accepting a replica that has no `/probe` (`node/links.go`) | The new worker was still not ready after 20 s, so the script would have stopped at the first node. |

Each is one case of a `switch`, and can go once no upgrade begins at 6c501405. Both went after the fourth release, through which an upgrade from the third must now pass.
A search for more to delete found little: `deadcode` reported nothing in `internal/server`, and an analysis of uses found one method that only tests called.

One deletion was wrong. `export` ignored a failure to log itself, for the sake of an old running desk. Returning that error withheld the transcript after the lifetimes of disappearing messages had begun. It is now a notice.

## The test data

The archive of 6c501405 in `test/released` had stores, backups, cards, lines' files, operator folders, configurations, and the folders of all four kinds of node. It had no spool, file or note, and no unlisted desk.
`make.sh` now adds those, and the archive was made again. It grew from 12 to 24 MB, since the two new stores take 10 MB of ciphertext.
One new test opens the desk without a network, on a fake clock, and finds a tip whose last pieces are only in the spool. `TestAnUpgradeLosesNothing` also finishes the half-sent file.
