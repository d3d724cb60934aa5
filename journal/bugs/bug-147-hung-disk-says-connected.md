# Bug 147: a messenger whose disk hung said that all was well

**Found by** a tester of the clients, on the real programs.

**How it showed.** Every sync of a running chat hung. For 30 missed rounds it said *connected*, with its last round *delivered*, and gave no warning.

**Cause.** A line reported a failure only when its write returned.

**Fix.** The messenger notes when each write and each change began, and its status warns while one has taken over 20 s.

**Test.** `messenger.TestAHungDiskIsReported`.

**Cost.** An entry in a map for each write, whoever talks.
