# Intake that is rolled back on two disks

## The problem

Testing from outside restored all of position 1's workers to a snapshot from 3 s earlier. The round committed without 206 accepted
onions, and nothing was logged. The fault model allows one old disk at a time, so no earlier test tried more. But restoring a host's
snapshots does exactly this.

When both holders of a log have restarted, the seal takes the longer copy. Two old disks are exactly what two honest disks held a moment
earlier, so no checksum or counter on them can help. The evidence must come from a machine that was not rolled back.

## Options

Only the last was built.

| option | why not |
|---|---|
| Abort whenever both holders have restarted | It detects everything, but costs the round after any restart of two neighbouring workers, which the fault model allows and which commits today. |
| Log each accepted batch in the ledger | A consensus write for every batch, on the path to *accepted*. The replicas' disks may be rolled back as well. |
| **Gateways report the lengths that they were told** | Chosen. It adds 4 bytes to each receipt, and six small calls from each gateway a round. No round waits for it in normal operation. |

A replica consults the reports only if both holders have restarted. Otherwise one stolen gateway could abort every round by lying.
In that case it first waits until 0.3 s after the last moment for a seal, so that the reports can arrive.

## What is not detected

Reports are in memory, and the first replica to propose an input record wins. So a replica that restarted after the deadline can still
commit the short log, and so can all three if the gateways were rolled back too. A gateway that then finds an accepted onion missing logs
an error. [docs/promises.md](../docs/promises.md#outside-the-fault-model-several-old-disks) lists the cases. Only the first two rows of
that table have a test; the others follow from reading the code.

## What was run

On the old code, `sim.TestRolledBackIntakeAbortsTheRound` failed with "told not included, want aborted". With one old disk, or none, the
round commits on both versions. The random schedules now also fail if the alarm is raised within the fault model.

The first version waited for the reports while it held the lock on the holders' answers. One schedule in 150 (seed 135577596891) hung,
because a late answer waited for that lock and so stopped the simulator's clock. The answers are now copied first.
