# Bug 1070: A few briefly slow machines collapse a wide network

**Open in part.** Runs on thirty machines a position found it, and an independent tester, a model, reproduced it on one host.

**How it showed.** With 10,000,000 clients, three rounds of four aborted, and the fourth left a third of the clients out. Six machines a position carried the same load on each.

**Cause.** Once a slow machine's queue is longer than TCP's timeout, every segment is sent several times, and the queue stays full. Clients' checks and claims, and the gateway's own outcomes, pushed it that far. Backup workers that took over unasked then added work everywhere else.

**Fix.** Clients of a full gateway send nothing while a round is mixed, the gateway keeps a slow link's queue short, and a backup worker waits to be asked. [The journal](../slow-hosts.md) has each change and its cost.

**Tests.** `sim.TestBrieflySlowMachinesCauseNoStormOfClaims`, `gateway.TestOutcomesKeepASlowLinksQueueShort`, and `packed_test.go` in the client's core.

**What is left.** With 10,000,000 clients on busy hosts, [most runs still collapsed](../reference-cluster.md#how-a-run-collapses-now). Either one machine of position 1 lost a third of its cores for a whole intake, or a round's outcomes were so late that they ran into the next intake. No test in CI shows those cases.

A round that is overdue after an abort, or after its logs fell behind, now [cuts the share before the next intake](../late-rounds.md). `sim.TestLateCommitsEndInAnOverload` shows that for rounds that commit late. It has not run on real machines, and the simulator never showed the lasting collapse.

**Verdict.** An independent tester, a model, found [no cost](../late-rounds.md#an-independent-check) in the scale workloads `calm` and `zone-loss`. It ran neither thirty machines nor slow hosts, so it cannot say whether the collapse is gone.
