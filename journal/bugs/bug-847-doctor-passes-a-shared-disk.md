# Bug 847: `doctor` passes a disk that has too little room for all of its nodes

**Open.** No fix has been tried, and there is no expected failure yet.

**Found by** an independent tester, a model.

**How it shows.** A replica, a worker and a gateway shared one disk of 28,300 MiB, and together needed 55,837 for a flood. Each got `ok`. No flood was run.

**Cause.** `doctor` counts all the free space for each node, and does not look at the others on its host.

**Until it is fixed,** add up what `doctor` says that the nodes on one disk need.
