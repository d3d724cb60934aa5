# Installing, upgrading and timing the commands

These trials used the programs of ace36617 to a51fba4b, on two cores of a busy AMD EPYC machine, with every node a process.

## The manual in the packages

Units, 26 alerts, `--help` and `doctor` name files such as `docs/alerts.md`, and no archive or package had them. An operator without Debian was told to take units from a folder that its archive lacked.

| option | result |
|---|---|
| Only the guides for each program's users | Not built. They link to most of the other pages. |
| The guides, and all that their links lead to | A draft of the script took in the journal and stray Go and Python files, 1 MB compressed. It was not committed. |
| The manual and the files for deploying, with other links changed to the repository's address at that commit | Used, in `deploy/manual`. It adds 40 files. Links to the journal and the code need a network, and a repository that has been published. |

`TestTheShippedManualHasAllThatIsReferredTo` follows the references of the pages, units, alerts and the programs' strings. `deploy/try-rebuild` compares the real archives and packages with the manual.
It passed with the targets cut to Linux on amd64, and with one build of GoReleaser for both clones. The other 12 files were not built.

## A new user

| trial | result |
|---|---|
| `go run ./cmd/deaddrop-lab dev` in a fresh clone, with the modules cached and an empty build cache | It was ready in 93 s. Both pages answered, and Ctrl-C removed its folder. |
| `go install` of the module, which git fetched from a `file:` address | That messenger delivered a tip on the same network. The eleven scripts from the users' review of the first release all passed with it. |
| Both packages unpacked into a folder, and a source from the archive | Three operators set up 21 nodes. A tip and its answer arrived. |
| `deploy/try-systemd` | It passed, but `doctor` wanted 41 GB for a day of 2 s rounds, and 44 were free. It now sets a retention of an hour, and so does `TestRunningNetwork`, which by the same rule wanted half of that. |

## The upgrade from cadb7796

`TestAnUpgradeLosesNothing` begins with [stopped programs' files](released-data.md), and does the operators' steps 4 and 5 and the users' step 2. The rest was done by hand, on new files from `make.sh` with three more sources.
The first attempt was void: a synced write to the shared disk took 112 ms, and the released programs aborted their 1 s rounds. The new ones stalled on those files too, until the disk recovered. The second used a folder in memory.

The new `doctor` beside old nodes failed only its `peers` lines. All nodes were ready 5 s after the start. All 98 boards were unchanged, and both unclaimed replies, the unread tip, the half-posted tip and the message with 3 of 15 pieces arrived.
One edition then added zones, nine table servers and the desk's listing, with issues of 12 rounds.

| conversation, as the first release left it | waiting answer | post |
|---|---|---|
| active, and parked by the desk, with a text queued on each side | arrived | arrived |
| the same, parked on both sides | arrived | arrived |
| accepted and parked while the source was away, with two of its tip's knocks unsent | arrived | refused until the tip was finished, and then arrived |
| a request without a tip, accepted after the upgrade | arrived | arrived |
| the one with the half-sent message, parked after the upgrade | arrived | arrived |
| the unread and the half-posted tip, accepted after the upgrade | arrived | not tried |

Each text was shown once. A new source reached the desk with the old card. Two conversations were given lines again, and carried their first text after about 40 rounds, when their keys turned.

A copy of `deploy/try-systemd` began with packages of the old programs and units, and followed the changelog's commands for systemd. The desk's socket took over its port, and a queued answer arrived.
Not tried: chrony, Kubernetes, over 256 revocations, and an upgrade under load.

All 62 commands keep their flags, and the source keeps all 284 JSON names, 145 TOML names and 7 environment variables, and every alert. That compares names, and not meanings.
Beside types that became aliases, `apidiff` finds two breaks: `ErrProbablyExpired`, and that `messenger.Contact` is no longer comparable. The changelog lacked the second, and did not warn that old queued answers to parked sources go out once a desk is listed.

## The commands' times

Each is the range of three whole commands in a row, with output to a pipe, on a fresh copy of a store on disk. The large desk is [`BenchmarkBigDesk`'s](big-desk.md), with 5,000 conversations and 108,000 messages. The small one has 10 conversations.
The running desks were offline, behind a proxy that never answered.

| seconds | small, stopped | small, running | large, stopped | large, running |
|---|---|---|---|---|
| `inbox` | 0.31 to 0.37 | 0.03 to 0.36 | 2.0 to 2.1 | 2.5 to 3.5 |
| `inbox --json` | 0.31 to 0.35 | 0.03 | 2.3 to 2.6 | 3.0 to 3.2 |
| `inbox --requests` | 0.29 to 0.30 | 0.02 | 1.1 to 1.2 | 0.11 to 0.15 |
| `search`, with no match | 0.32 to 0.38 | 0.02 | 1.3 to 1.5 | 0.18 to 0.20 |
| `export` of the longest conversation | 0.33 to 0.36 | 0.02 to 0.03 | 1.4 to 1.6 | 0.15 to 0.17 |
| `backup` | 0.62 to 0.83 | 0.21 to 0.36 | 3.1 to 3.5 | 1.1 to 1.6 |

The large desk's `inbox` prints 27 MB, or 41 MB of JSON. No gap was worth a change.

`status` on 100 machines could not be timed again. In two attempts, the 225 servers starved each other and the command, which took 17 to 22 s with at most 0.2 s of processor time. About 40 idle machines' nodes already filled both cores.
[On six cores](wide-networks.md#the-operators-commands) it took 0.30 and 0.36 s, or 2.2 and 2.3 s with a silent zone.
