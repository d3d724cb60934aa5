# A cold start with four replicas of five

The code was added in fa7ff6dd.

**The problem.** A cold start compared the logs of all the replicas, because any one disk may be old. With one machine of five dead, a power cut of 5 s therefore stalled the whole network until a person acted.
At commit cadb7796, `workloads/cold-start-5.toml` aborted two rounds and stalled the next ten.

**The idea.** A committed record is on three disks. If one of those is silent and one is old, one is left. The difficulty is that the silent replica may still be running, as a leader or as a candidate,
and may be counting an acknowledgement or a vote that the old disk has forgotten. [Bug 76](bugs/bug-76-a-term-led-twice.md) had survived 59,705 rounds of random faults, so we wrote a model before trusting any rule.

## The model

`ledger/model_test.go` models Raft's terms, votes, logs and acknowledgements, together with admission, lost disks and cold starts. It calls the real function `next` for every cold start, under every numbering of the replicas.
It searches breadth first, and treats states that differ only in the order of the replicas as one. It looks for a leader that lacks a committed entry, a term with two leaders, and a leader that counts a running follower for an entry that it lacks, which crashes etcd.

The search is exhaustive within bounds, written here as the last term, and the most entries, campaigns, lost disks and cold starts. These runs are of the final rule, with each replica in its own zone, and none found a flaw.

| bounds | states | run by |
|---|--:|---|
| 3, 0, 2, 1, 2 | 230,913 | CI |
| 3, 1, 1, 2, 2 | 928,450 | CI |
| 3, 2, 2, 2, 0 | 1,030,033 | CI |
| 4, 1, 2, 1, 1 | 2,039,954 | CI |
| 3, 1, 1, 3, 3 | 6,786,089 | one run |
| 4, 1, 2, 1, 2 | 17,347,156 | one run |
| 4, 2, 2, 1, 1 | 18,008,431 | one run |
| 4, 1, 2, 2, 2 | 39,439,817 | one run |
| 5, 1, 2, 1, 2 | 48,527,293 | one run |

One search ran out of memory at 18 GB. So the single runs used a copy of the search that goes depth first and stores only a 64-bit hash of each state. The chance that one of them skipped a state is under 1 in 10,000.

CI also searches its bounds for three replicas, for five with two old disks at once and no start without the fifth, and for five with two empty disks at once after the operator's statement.
For other bounds, run `go test -run TestTheRulesLoseNoRecord ./internal/server/ledger -bounds '4 1 1 2 2'`.

The model leaves out replaced ledgers, changes of address, and a request that is delayed until after its sender has moved on. It says nothing about progress. Tests with real etcd members cover those.

## The rules that failed

`ledger.TestTheModelFindsTheFlawInWeakerRules` finds each of these flaws, and with `-v` prints a shortest history.

| rule | what goes wrong |
|---|---|
| The rule for five, applied to four | The silent replica still leads. A replica that has forgotten an entry starts in that leader's term, and is counted for the entry. |
| The three that start also enter the next term | The silent replica is a candidate, with a vote that the old disk has forgotten. The three commit a record and admit the fourth, which votes for that candidate before it has caught up. |
| An admitted replica also votes for no log that lacks the write that admitted it | This passed every search with one cold start, the largest of 17.7 million states, and we took it for finished. With two cold starts it fails: the third replica of the first start votes for the silent candidate and loses its disk again, and the second start names another third, which votes for it too. |
| The three that start also vote for no log older than the second newest of the four | We chose the second newest so that they could elect somebody if the first died. But a record that is on the silent replica and the old disk is on only one of the four. A replica that an unfinished start of five had named then supplies the third vote. This rule is commit b30ae922. |
| They vote for no log older than the newest | The silent replica started first in an earlier cold start, and named a replica that has not yet joined it. That one is left out of the next start, joins the earlier one, and its vote and a forgotten one elect a second leader. This rule is commit a5e3d410. |
| Four of five with two old disks | A record that was on the silent replica and the two old disks is lost. No rule can mend this. |
| Three of five, or two of three, with one old disk | The same. |

Each of the last three rules for four passed the searches that we had run until then, and failed in a wider one. So the bounds matter, and a flaw that needs a longer history remains possible.
The model had two errors of its own on the way: it let a replica join a start whose first replica had stopped, and for a while it ignored the limit on votes after a cold start. Both caused false alarms.

**The model also found a flaw in the released rules,** with no cold start at all. One replica votes for a lagging candidate, loses its disk and catches up. A second then loses its disk, is admitted, and votes for the same candidate before it has caught up.
That elects a leader without a committed record. The candidate must be paused throughout, which is why no random test had shown it. `ledger.TestAnAdmittedReplicaVotesForNoLogThatLacksItsAdmission` shows that vote on real etcd members.

## The rule

1. Four replicas compare their logs. The newest starts first and names two more, as before. All three must have a log, so a ledger's first start still needs all five, and so does a new address.
2. The three enter the term after the latest on any of the four disks, which deposes a silent leader.
3. After any cold start, the replicas vote for no log that is older than the first one's. If that one dies before they have caught up, they could elect nobody, so they stop and compare their logs again.
4. An admitted replica votes for no log that lacks the write that admitted it.
5. Two replicas that run without a quorum beside a silent one now stop, so that the four can compare their logs. Before, a silent replica always counted as running.
6. The first replica gives the others new IDs in its last look at them, which voids every earlier naming.

**Where two replicas share a zone,** both disks may be restored together, so the rule applies only after `deaddrop-server ledger resume --no-disk-restored`.
A setting would have stayed on, and a plain marker file could come back in a snapshot. So the statement names the four processes that answer, by random IDs, and is void once any of them restarts.

**Not built.** With that statement, Raft alone would allow any majority to start, such as two of three. But a restarted replica must also hear of every revocation from a majority without itself, and the statement would have to override that too.
[Bug 65](bugs/bug-65-two-of-three.md) is therefore a stated limit. Four of five need no such exception, since each hears three others.

**The cost.** Five replicas in five zones used to outlast two old disks in any cold start. They still do if all five answer, but not while one is silent. The fault model allows only one there.
An operator who restores several machines together, for instance because they share storage, must give them one zone.

## What was run

- `workloads/cold-start-5.toml` ran twice on 35 processes and three cores, with an early rule and with the final one. All 20 rounds committed each time, with no violation. The round after the power cut took 2.13 s and 3.47 s.
  Nothing else held the position up: revocations, the clock and the shares of round secrets each need only a majority.
- `ledger.TestRandomFaultsWithFourOfFive` pauses the leader or kills a replica while the other four restart with one old disk. Seeds 1 and 2 passed with the final rule, and checked 3,060 rounds. They also passed with two of the flawed rules.
- `bench.TestFourReplicasOfFiveResumeAfterAPowerCut` does the same as that workload to all three positions at once. In both of its runs, six of seven rounds committed and one aborted, and a new round committed within 13 s of the power's return.
- `e2e.TestFiveReplicasInThreeZones` passed in its one run, with an early rule. Two replicas of one zone were killed and returned with empty disks, which cost no round, and `ledger resume` ended a later stall.
- `ledger.TestRandomFaultsWithFiveReplicas` restores two disks at once, so its replicas are now told that they share zones. Its faults and seeds are unchanged, and it passed.
