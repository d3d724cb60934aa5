# Planting the known bugs again after merging the fixtures

**The problem.** Tests started a network in six ways, and had several forms of the mailbox and noise checks. Merging them could have weakened
a test without making any test fail. So we planted the bugs that this journal lists again, one at a time, and ran the test that should catch each.

**Result.** We planted 89 bugs, and 86 were caught. We then strengthened the tests, and the other three are now caught too.

## What was merged

| | now | what became stricter |
|---|---|---|
| Starting a network | `internal/lab/testnet` | Every test fails if a node exits by itself, prints the logs when it fails, and is rerun when a program's source changes. Each of these was true of only some tests. |
| The mailbox rule | `oracle.Partner`, in the simulation, the adversary and the fake gateway | Duplicates count as one body everywhere. |
| The amount of noise | `oracle.Noise`, in the simulation, the adversary, the privacy tests, the tap and the benchmark | The simulation now counts the accepted onions towards its minimum. It and the adversary have an upper bound. Every check has the benchmark's floor of nine tenths of the configured mean. |

Some copies stay:

- `audit/`, the client in `test/conformance` and the hand-written allow-lists are independent on purpose. `test/commands` runs the programs from inside its own test binary, so that the race detector covers them.
- `internal/lab/check` keeps its own mailbox rule, because it must also reason about uploads whose senders never learnt their fate.
- The ways of intercepting links were not merged. The fault injector and `tap.Between` already share `tap.Tap`. The wiretap in `test/privacy` must
  measure the real sender's TLS records, which a reverse proxy re-encodes. The simulation has no sockets, and the adversary has no second end.

## Method

Each bug was a small edit applied with `GOFLAGS=-overlay=...`, which also reaches the server that a test builds. Most ran at 9dcfa78, after the servers had been
restructured, and the rest at 4688b06 and 0a5434d. Only the likely test was run, with `DEADDROP_SLOW=1`, and for one choice of the honest position. The simulation ran seeds 1 to 16.
Up to eleven runs shared four cores, so we read the failure messages to see that the bug caused them, and ran the adversary, the simulation,
the link test and the benchmark with no bug in the same batches. Those passed.

## The three that were missed

| bug | why it was missed | now caught by |
|---|---|---|
| A worker logs the round's seed as a `[]byte` attribute | `slog` writes that as a Go-quoted string, and the search of disks and logs did not know this form. The earlier planted bug had used hex. | `TestAbortAtEachStageThenSeizeTheDisks`, which now searches for it |
| A restarted intake replica does not catch up ([bugs](bugs.md)) | Seeds 1 to 48 passed. It was first found at seeds 201 and 266. | `TestARestartedIntakeReplicaCatchesUp`, new: the round aborts |
| A failed ledger write is not repeated ([bugs](bugs.md)) | Seeds 1 to 48 passed. Another replica's write hides it unless all three fail. | `TestALostLedgerWriteIsRepeated`, new: the round aborts |

We did not plant these three in the tree from before the merge. The merge changed neither the search nor the schedules.

## The ones that were caught

| test | bugs |
|---|---|
| **From [attacks](attacks.md): 30** | |
| `TestOneRoundUnderEveryAttack`, position 1 honest | no noise; no deduplication in the bucket; the outer bytes are tagged; uploads are accepted after the seal; no check for prime order; the others' signatures are not checked; gateways may fetch the secret |
| the same, position 2 honest | one shard has no noise; the noise is redrawn; the shuffle key is redrawn; the input record is ignored; the replies record is ignored; no check for a canonical key; a key set other than the logged one is signed; the key set's hash is not in HPKE's `info`; pieces are served early |
| the same, position 3 honest | equal bodies in a mailbox are not deduplicated; replies to bad onions have no key of their own; no check for the curve; an offer's shards are not checked; rounds open early; no role check; one certificate pool for all roots; etcd does not check the peer's name |
| `TestAbortAtEachStageThenSeizeTheDisks` | a missing input shard is taken as empty; a missing reply shard is taken as empty; shares are not erased; no sweep at boot; the seed is in the plan record; the seed is logged in hex |
| **From [statistics](statistics.md): 29** | |
| `TestTheShuffleOfALargeBatch` | the shuffle is local to each shard; the gather does not sort; input order is kept within each 16th of the tags; the shuffle key is the key set's hash |
| `TestTheShuffleIsUniformAndNewEachRound` | the shuffle key is constant; it is a hash of the round's number |
| `TestTheOrderAndTheNoiseComeFromTheSeed` | the shuffle key is another public hash; the noise key is a public hash |
| `TestPiecesHaveTheSameSizesWhoeverTalks` | back cells are not padded; padding follows the noise split |
| `TestNoiseIsFixedByTheSecretAlone` | less noise with more clients; no noise in an empty shard; no noise at position 3 |
| `TestNoiseFollowsItsDistribution` | a narrower distribution; the public total is tied to the split |
| `TestNoiseLooksLikeClients` | noise has zero bodies; one bit of its body is fixed; it comes last; a pair stays together; it shares an ephemeral key; it has one key in every round; its keys have a random high bit; they have mixed order; one body key serves both directions |
| `TestLinksAndLogsAreAlikeWhoeverTalks` | cells are not padded; the count of pairs is in the plan record; an HTTP header follows how full a cell is; pairs are logged as an attribute; pairs are logged in the message |
| **From [simulation](simulation.md): 11** | |
| `TestSchedules` | the head does not wait for the tail's sync; a failed append is ignored; a failed write of a reply table is ignored; one share suffices for the plan; the fastest clock replaces the median; lost tables are not fetched; a missing table is taken as empty; a lost share is not made again |
| `TestChosenCopyHoldsEveryConfirmedBatch` | a sealed log still confirms; a restarted copy is trusted. The simulation needed about 200 seeds for these, so it was not run. |
| `TestASecretIsRecoveredFromAPeersMemory` | a secret is not fetched from a peer's memory |
| **From [ledger](ledger.md): 6** | |
| `TestEmptyDiskMeetsLagging` | any replica with a disk starts at once; a cold start picks the oldest logs; a replica may join a lone survivor |
| `TestSurvivorAloneWhileTwoRestart` | the survivor does not stop |
| `TestRejoinWithOldOrEmptyDisk` | no change of leader on admission |
| `TestOnlyReplicasMayConnect` | any certificate may connect |
| **From other pages: 6** | |
| `TestChangeNoise` | a new edition keeps the old noise |
| `TestChangeStolen`, with `-long` | a revocation spares open connections |
| `TestIdleTalkingAndKnockingLookTheSame` | a knock leaves 1 ms late; text leaves 1 ms early; an idle line skips one round in 16 |
| `TestAJumpOfTheWallClock` | a jump of the wall clock is ignored |
| **Aimed at the merged code: 4** | |
| `TestSchedules` | a client gets its own body back; a mailbox with three bodies swaps two; the noise distribution is always zero |
| `TestADeskReadsItsKnocks` | a worker panics, which the fixture reports |

Some bugs were also run against the other users of a merged check, and each of those caught them. No noise failed `TestSchedules`,
`TestLinksAndLogsAreAlikeWhoeverTalks` and `TestMachinesFail`. One shard without noise failed `TestSchedules`, and an empty shard without noise failed the link test.
Redrawn noise failed `TestPositionReplaysItsOutputAndRefusesAnotherBatch`, and a client's own body failed `TestBadUploads`.

## A test that was itself wrong

With no bug planted, `TestChangeFormat -long` failed: every round in the new format aborted. Its "other format" reversed the order of each bucket's output,
and a position now refuses input that is not sorted under the shuffle key. We removed the reversal. The output now begins with that key, which the
test also changes, so a bucket still gives other bytes for the same secret. The limits, timing and checks are unchanged.

## Not planted

- A certificate pool for all roots in etcd alone. etcd now shares that code with the other listeners.
- A shuffle key that is the plan's hash. The key set's hash and another public hash were planted.
- One aborted round in a change under load ([changes-under-load](changes-under-load.md)).
- Seven of the ten leaks in [watching-a-messenger](watching-a-messenger.md), the 16 bugs in [wycheproof](wycheproof.md), and the leak in [chance-failures](chance-failures.md).
- All but three of the bugs in [bugs](bugs.md), and those in [privacy-review](privacy-review.md) and [fuzzing](fuzzing.md). Many of the former showed only under heavy load, on separate machines or in thousands of schedules.
- [checker](checker.md) lists no planted bugs. The checker's own tests plant violations in a record on every run.

## Our own mistakes

Several first attempts proved nothing, and were corrected and run again. Some named a test or subtest that did not exist or was skipped, and so passed.
Two bugs that only the disk search can find were first run against a test that does not search. One edit removed the key set's hash from the wrong place.
Three edits were so crude that a cell overflowed or an onion did not open, so the test failed for another reason.
