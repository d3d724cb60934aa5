# Bug 65: two of three replicas run, and the position stalls

**Found by** the independent review of the servers at commit 4cd39cd.

**Open, for three replicas.** The documents give a safe way out, but the position does not recover by itself. [Four of five now do](../four-of-five.md).

**How it shows.** One machine of three dies for good. Later a second replica restarts, with its disk intact. No round commits until the third is back.

**Cause.** A replica cannot tell whether its disk is old, and two separate rules follow from that. It rejoins the ledger only when a majority runs without it, or when all the replicas have compared their logs.
And it serves no other node until a majority of the replicas, not counting itself, have told it of every revocation (`config/freshness.go`). Neither is possible here.

**If the third machine dies in the same power cut, no fix exists.** The survivors see exactly what they see in `ledger.TestEmptyDiskMeetsLagging`, where one has an old disk and the other lagged, and going on would lose a record.

**If it died earlier, a fix was built, and was withdrawn because it undoes a revocation.** The running pair fenced the third replica off:

1. Both refused its Raft traffic, committed a write, and then recorded the fence on their disks. Every later record was therefore on both.
2. If both disks had that record, the two could start without the third. At most one disk is old, so the newer log had every record.
3. When the third returned, each went on refusing it until both had erased their records.

That was enough for the ledger. An exhaustive model (660,986 states, with one old or empty disk at a time) found no lost write and no deadlock, and failed for each of eight rules that we broke on purpose. Random faults with long deaths passed on two seeds, and so did the test of this bug.
It had a price: if one of the pair failed while the third was merely cut off, the other could not go on with the third when that came back.

With the real programs the position still stalled, on the second rule. When that rule was also relaxed for a replica whose disk recorded a fence, rounds resumed. But a revoked replica was then trusted again.

**Why no rule among three replicas can do it.** Replica B starts, hears from A, and hears nothing from C. Its disk says that C is long dead, and A agrees. There are two histories that B cannot tell apart:

- C is dead, and B has restarted with its own disk. This is the bug, and B must go on with A.
- C came back. A was stolen and revoked, and B and C stored the revocation. B then came back with a disk from the time when C was dead, and the thief blocks its links. B must not go on with A, because [a revocation holds even if the adversary blocks its distribution](../../docs/privacy.md#stolen-machines).

The second history has one old disk and one stolen replica, and both are within what we promise. A thief who passed for B's partner would get B's shares of the round secrets, and a ledger of its own.
A record that expires does not help, because B's clock may be the one wrong clock. Nor do the other positions, which may both be corrupt.
Only further machines of the same position that store every revocation could tell B the truth, and that is what five replicas are. So we keep the stall.

**Two other witnesses were considered later, and not built.** B needs evidence from outside its own disk and A, since the two histories agree on both.

- *The position's workers* could store each revocation, and B could ask a majority of them. Then `revoke` would fail while half of the workers are down, and a thief who has A and half of the workers could pass for them. Today a revocation holds however many workers are stolen.
- *The machine's memory* could show that the disk is the one that the replica left, through a file in `/run` that is updated before each vote, acknowledgement and stored revocation. That needs no fence, and we see no flaw in it, but it helps only when the process restarts and the machine does not.
  It would put a second way in beside both rules, and would have to cover the ledger's log, the editions and the revocations alike. A reboot or a power cut would still stall, unless the counter were in hardware such as a TPM, which we do not require.
  We looked again at two cheaper forms, and built neither. A file that is written once at each start, with the folder's identity, is unsafe: a copy from later in the same run, put back over the same files, would pass for current, and the replica would vote without records that it had acknowledged.
  A hash of the folder that is written at a clean stop avoids that, but does nothing after a crash, and would still need an exception to both rules. Covering crashes means a write between etcd's sync of its log and each message that it sends, and we have neither a model nor fault runs to show that safe.

With five replicas, a power cut beside a dead one also stalls. Revocations are no obstacle there, since each of the four hears three others. A fence for five has not been tried: lifting it would need all four, so one more failure would keep the fifth out.

**What was done.** The guide forbade the one safe way out, which is to give the dead replica a new machine during the stall. [It now describes that](../../docs/operating.md#when-a-dead-replica-stalls-the-position), and says that `ledger replace` does not help.
A first test of the procedure failed, because only another operator published the edition. A replica that has restarted asks no other position until it has heard a majority of its own, so the guide says to publish it yourself.

**Tests.** `ledger.TestBugTwoOfThreeCarryOnAfterARestartWhileTheThirdIsDead` is expected to fail. `ledger.TestTwoOfThreeWaitForTheThirdAfterARestart` shows the stall, and that it loses nothing. `e2e.TestANewMachineEndsTheStallThatADeadReplicaCauses` follows the guide on real processes.
`e2e.TestAReplicaWithAnOldDiskDoesNotCarryOnWithARevokedOne` plays the second history. It failed with the withdrawn fix, and any other attempt must pass it too.
