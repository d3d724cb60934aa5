# Intake after every worker has restarted

**The problem.** An intake log stops accepting when either of its workers restarts, since that worker cannot know what it has forgotten. Logs are assigned 7/6 of a period before the deadline.
So after a restart of all of position 1's workers, up to two rounds committed with nobody in them, and nothing said so.

**Options.** Only the last was built.

- **Let restarted workers compare their copies and go on.** It needs no new record. But a freeze is kept only in memory, so safety would rest on the clocks. A log that grew again would also hide [a rollback of both disks](rolled-back-intake.md).
- **Assign the third log late.** With three machines, one failure can stop the first two logs. The third would then come seconds late, where today it is ready.
- **Have the replicas poll the workers, and reassign when they see a restart.** Each poll syncs a file, and it would miss workers that only the gateways cannot reach.
- **A fourth log, chosen when a gateway asks** (133b9bd). A gateway that finds a shard accepting nothing asks for the reassignment record, and the request itself makes the replicas choose. If nobody has asked a
  thirtieth of a period before the deadline, they log an empty record. The input is logged only after this record, so no log can accept an onion without being frozen and counted.

**Result.** In `TestIntakeSurvivesARestartOfAllWorkers`, onions from before the restart, from after it and in the next round all get replies. On the earlier code the second is never accepted.
An ordinary round pays one more ledger write, before the deadline. The limit on an input shard grows by a third.

**Limits.** There is one reassignment in a round. A round whose keys came too late for the clients, as after a lost quorum, still commits with few uploads, and is not reported as having left any out:
the count in `status` and in the alert is of uploads that a gateway admitted.
