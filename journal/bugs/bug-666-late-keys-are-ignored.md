# Bug 666: A client ignored a busy gateway's key, and dialled

**Found by** A count of the messages in the simulator's cold start. In its first period the gateways answered 1,305 KeyQuerys, got 53 Hellos, and were dialled 1,598 times.

**Cause.** A client took a KeyHalf only during the try that had asked for it, and the first tries last for 0.3 to 1.3 s. A gateway answers queries that have waited for up to a quarter of a period. So a gateway that was a second behind did all that work in vain. After 1.25 s its clients dialled too, and no later KeyHalf called that off.

**Fix.** A client remembers its last ten unanswered queries, and sends its Hello to whichever gateway answers. Any KeyHalf calls off the dial, unless a connection has already worked.

**Test.** `core.TestALateKeyStillMakesAHandshakeAndCallsOffTheDial`.
