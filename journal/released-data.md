# Files of the first release, and the upgrade from it

Whatever commit cadb7796 stored must open whole, and an upgrade must keep an unclaimed reply, an unread tip and a half-sent message.
Tests that make their own files cannot show that, because the writer changes with the reader. So `test/released` keeps files that the released programs made.

## What the archive holds

`testdata/make.sh` runs 21 nodes, a desk and a source for 110 rounds of one second. The network has two editions, a revoked worker, and a ledger that was replaced at round 66 and inherits the commits before it.
The stores have a conversation, a request, a disappearing message, two journalists, an unread tip, a tip with 8 of 25 pieces posted, and a message with 3 of 15 pieces received. Two lines of the `client` package exit at the deadline of round 109, before their replies exist.
The expected values are what the released programs printed: `inbox --json` for each store, and a digest of each of 87 boards.

The first archive had six stores in a zip file, and took 15.2 MB, because each store is 2 MiB of ciphertext. With one source that has five lines, and zstd's long window for the copies of logs and boards, it takes 5.4 MB.

## Passing on any date

Certificates last a week, a desk's dated keys and its boards a day, and an edition a year.

| option | verdict |
|---|---|
| Open each folder through its package, on a fake clock. | Used for stores, backups, cards, configurations and operator folders: 7 s in all. It cannot show that a reply or a tip arrives, because etcd and sockets do not run on that clock. |
| Real processes at the real date, after the documented renewal. | Not built. A day later, the desk rightly gives up the unread tip. |
| Build the released commit in CI, and make new files each time. | Not built. It needs the history, which a source archive lacks, and two more minutes. |
| Real processes, built with an overlay that shifts `time.Now`. | Used. The first build takes about a minute on three cores, and the product gains no option to set its clock. |

The overlay must also shift the kernel's arrival times of datagrams, and change the boot's ID, from which a messenger would otherwise measure the real time on the machine that made the files.
Go refuses an overlay inside the module cache, so this one test needs an installed toolchain, and not one that `go` downloaded.
No test uses the real date, except to compute the shift, so the programs see the same date in any year. One test moves the fake clock two years on, where the operators make new issuers, renew, and sign an edition with zones.

## Runs

All were on three cores, with every node a process.

| run | result |
|---|---|
| Making the archive and a live upgrade at once, beside a compiler | Void. Two released networks with rounds of 1 s overloaded the cores, and no tip was posted. No new code had run. |
| A live upgrade to fa275b73, with a revocation in force, a replaced ledger and `board_mib` in the nodes' files | Nothing was lost. Seven rounds aborted. Both lines got their replies 83 rounds later. Released messengers ran on throughout, and finished a message from 400 of 1,949 bytes and a tip from 2 of 45 pieces. The upgraded desk read that tip and the unread one. |
| The same network, with messengers of both releases | Messages passed both ways, and a released desk read a new source's tip. |
| The same network, given zones with eight lines running | Rounds went on. A released messenger stayed on edition 2 without a warning or extra connections, and still talked after a restart. The released program refused a new card, and stores that had adopted the edition. |
| The same network: one zone stopped, then `ledger replace --stolen replica1` | `status` named the risks correctly. Seven wrong forms of the command, and one beside a running replica, were refused. Rounds resumed, and 163 boards from the two earlier ledgers could be read. |
| A second network with five replicas and no clients | It stalled with only position 1 upgraded, and ran again when that was put back. Upgraded with one replica dead, it ran. The released programs also ran again after that. With shared zones, four replicas waited after a kill, until `ledger resume`. |
| `TestAnUpgradeLosesNothing`, first run | Its first case passed. The rest was void, because a rebase removed the archive for a moment. |
| The same test, second run | All three cases passed, in 67 s. |
| The same test, at 2836cb5e | All three cases passed, in 52 s. One attempt before it did not compile. |

The help of 55 commands, and the JSON and TOML tags and the metrics' names in the source, lost nothing since cadb7796. The Go API lost only `client.ErrProbablyExpired`.
Only its own comment described it, and it told of evicted boards, which no longer exist. It stays removed, with a step in the changelog.

## What the runs found

- The changelog's steps had no order, and did not say to stop the nodes or the messenger. A new `send` through an old running `chat` fails, and a new `inbox` shows no state for a message. It also omitted that cards and stores carry the edition with zones.
- A gateway hung up on a reader of round 0, which the first release called expired, so a program that reads from 0 would ask for ever. That is fixed.
- The new `status` said that a healthy released position had no majority, and told the operator to bring back the replicas. It now names the other release.
- Two suspicions were wrong. The upgraded desk's warning of missed boards was the released desk's own, from the rounds that `ledger replace` skipped. And a restored store holds even a posted tip, since it may be sent again in the conversation; the manual said otherwise.

Not tried: systemd, Kubernetes, over 256 revocations, and an upgrade under heavy load.
