# Bug 32: two corrupt operators could make a client show more noise than its rounds had

**Found by** the independent review of commit 4cd39cd that went through the defects which the project had recorded.

**How it showed.** It was known from reading the code, and we then reproduced it. The gateways withheld an edition that halved the noise. The client went on talking, and showed a noise of 3,000 while its rounds had 1,500.

**Cause.** A client took the noise from its own copy of the network configuration. Nothing that the positions signed for a round said which edition the round ran under.

**Fix.** A position logs its edition's noise in the round's key set, and signs it with the keys. An announcement needs all three signatures, so it names the noise that the honest position adds.
If that is less than the client's edition says, the client shows it from then on, and the messenger stores it. This also covers an edition with more noise that only the client was given.

We did not make a client refuse a round whose edition it lacks. A client that was behind would lose its rounds, and its silence would show which edition it had.

**Tests.** `messenger.TestAWithheldEditionCannotRaiseTheNoiseShown`; two cases in `docs/vectors/announcements.json`.

**Cost.** The Announce frame has four more bytes, in version 4 of the client protocol. No request had to grow. The signed message has changed, so all three positions must upgrade together.

**A review found** that the client also noted the noise of rounds far from the open one. One gateway could replay keys from before the noise was raised, and so lower the figure shown, and the budgets, for good. Such rounds no longer count (`messenger.TestReplayedKeysCannotLowerTheNoiseShown`).

**Another found** that the messenger stored the lower noise only while most lines were connected. Gateways that hung up on each connection at once could take its onions, and after a restart it showed the higher noise again.
It now stores the noise once any line has had a round's keys (`messenger.TestBriefConnectionsCannotHideLessNoise`).
