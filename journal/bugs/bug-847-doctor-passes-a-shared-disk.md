# Bug 847: `doctor` passed a disk that had too little room for all of its nodes

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A replica, a worker and a gateway shared one disk of 28,300 MiB, and together needed 55,837 for a flood. Each got `ok`. No flood was run.

**Cause.** `doctor` counted all the free space for each node, and did not look at the others on its host.

**Fix.** It adds up what the nodes with the same host in their address may still need, and warns if the disk has less. A node whose folder lies beside this one on another file system is left out.

**Test.** `doctor.TestTheNodesOfOneMachineShareItsDisk`.

**Cost.** It is a warning and no failure, because `doctor` cannot see a neighbour's folder that is elsewhere or unreadable, and then counts that node's whole need.
