# Bug 77: removing workers as the guide said could destroy replies that were still kept

**Found by** the developer who went through the operators' procedures.

**How it showed.** Two workers of position 1 are drained, and rounds stall, or every gateway is down, for the next day. `part` then agreed to remove them, although they held the only copies of replies that clients were still waiting for.
In the simulator, such a client never got its reply.

**Cause.** Since [bug 1](bug-01-replies-lost-to-a-stall.md), replies are kept until 24 later rounds with onions have committed. The guide and `checkRemoval` still went by the clock.

**Fix.** `part`, `draft` and `sign` ask each worker of position 1 that the inventory drops, and refuse unless it reports *spare* (`Operator.ConfirmRemovals`). The check cannot wait for `publish`, because any operator can publish once it has the signatures.
The answer is noted in the folder for the present edition, so `sign` still needs no network after `part`. Gateways and the other positions' workers hold no only copy of a reply, so their rule is unchanged.

**Test.** `operator.TestAWorkerThatStillKeepsRepliesIsNotRemoved`. `sim.TestBoardsOutliveTheirEdition` shows that a real worker is not *spare* after a day without commits.

**Cost.** The worker must be running when it is removed. On a network without clients it never becomes *spare*, and the operator has to list it as lost.
