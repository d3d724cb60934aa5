# Bug 28: a correct clock was called wrong after a pause

**How it showed.** A messenger that was paused for three rounds, and then got no keys, told its user that the clock was wrong until its next accepted upload. The messenger's audit met it with seed 9523.

**Cause.** The client compared an announcement, or a refusal as *early*, with the time at which it read the frame. The frame had waited in the socket.

**Fix.** A gateway writes its answer between the request and the moment of reading. The client now calls its clock ahead only if the answer is older than the request, or than the dial for a greeting.

**Tests.** `client.TestARightClockIsNotCalledWrongAfterALateAnswer`, `messenger.TestACorrectClockIsNotBlamedAfterAPause`.

**Cost.** 8 bytes in each client's state.
