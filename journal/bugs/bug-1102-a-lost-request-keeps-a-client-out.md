# Bug 1102: One lost datagram kept a shed client out for six more rounds

**Fixed.** An independent tester, a model, saw the last clients return over ten rounds after an overload, if the links lost packets.

**Cause.** A client that is shed asks for the share every two to six periods, and did not repeat a request that got no Answer.

**Fix.** It repeats it once, in the next period. After a second silence it waits as before, since a full queue is then the likelier cause.

**Test.** `core.TestALostRequestDelaysAClientsReturnByOneRound`. Without the fix, the last client is back six rounds later than with no loss.

**Cost.** One more request from each client whose gateway falls silent in an overload. The share itself still takes [several rounds](../claims-apart.md#what-still-stands-in-the-way) to rise.

**Verdict.** An independent tester, a model, saw old and new clients return at the same pace after an overload with 2% loss: 83% and 84% were in five rounds after its end. That run ended before the last clients were back, so it neither shows nor refutes the gain.
