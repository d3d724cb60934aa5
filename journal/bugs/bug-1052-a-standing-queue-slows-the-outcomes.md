# Bug 1052: A standing queue slows the outcomes

**Fixed.** It was in no release. An independent tester, a model, found it with a scripted socket.

**How it showed.** Behind a queue that stayed at 200 datagrams, 1,440 of 3,000 outcomes left in 5 s. At 9dc7ef3f all did.

**Cause.** A queue of under twice `maxUnsent` is not taken for a flood's, so the room and the batch shrink to a quarter. Each batch still waits for `maxUnsentWait`.

**Fix.** A batch that follows such a wait has the full size, so the floor is what it was.

**Test.** `gateway.TestAStandingQueueOfAnyLengthDoesNotStopOutcomes`.
