# Bug 173: a successor was ready before it had read the outcomes of earlier rounds

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** In the simulator, position 1's workers were cut off from their replicas from a round's commit until after a lost worker's removal. When the links returned, all were ready, although the successor lacked that round's replies.
An operator who then restarts the other holder with an empty disk, as the guide allows, loses the only copy.

**Cause.** The fix for [bug 161](bug-161-ready-before-successors-had-copied.md) counted only the rounds whose outcomes the worker had read. The outcome is what tells a worker that it is a successor.

**Fix.** A worker treats a removal as it does its own start: it is not ready until it has repaired every earlier round once.

**Test.** `sim.TestASuccessorIsNotReadyBeforeItHasReadTheOutcomes`.

**Cost.** After a removal, a worker that is behind with its repairs stays unready until it has caught up. It goes on working meanwhile.
