# Bug 28: a correct clock was called wrong after a pause

**Found by** the independent reviews of the recorded defects and of the promises at commit 4cd39cd.

**How it showed.** A messenger that was paused for three rounds, and then got no keys, told its user that the clock was wrong until its next accepted upload. The messenger's audit met it with seed 9523.

**Cause.** The client compared an announcement, or a refusal as *early*, with the time at which it read the frame. The frame had waited in the socket. Only Accepted ended the suspicion, so a clock that had been set was also blamed throughout a stall.

**Fix.** A gateway writes its answer between the request and the moment of reading. The client now calls its clock ahead only if the answer is older than the request, or than the dial for a greeting.
A dispute also lapses after two and a quarter periods. A client asks something every two periods, so a clock that is still wrong is disputed again before then.

**Tests.** `client.TestARightClockIsNotCalledWrongAfterALateAnswer`, `messenger.TestACorrectClockIsNotBlamedAfterAPause`, `session.TestADisputeAboutTheClockLapsesUnlessItIsRepeated`.

**Cost.** 16 bytes in each client's state. A line no longer reports a wrong clock once the gateways have been silent for a few rounds. The messenger goes on reporting a large error until the clock is changed.

The messenger's audit, with seed 9531, then found that the fix of [bug 15](bug-15-wrong-clock-erases-early.md) called a right clock wrong before a network's first round. It took the network's start time for a time that had passed.
That time no longer counts as evidence (`messenger.TestACorrectClockIsNotBlamedBeforeTheNetworkBegins`).
A review found that the running time still counted from it. Hours of running before the first round, with a clock that was past it, made the corrected clock look slow, and let the messenger erase the keys of rounds to come.
The count now begins only once a round has raised the bound (`messenger.TestRunningBeforeTheNetworkBeginsEndsNoRound`).
