# Bug 134: `--wait 1h` gave up after a minute, and said that the hour had passed

**Found by** a tester of the clients, on the real programs.

**How it showed.** A chat was paused for 65 s while `deaddrop inbox --new --wait 1h` waited on it. The command failed with "gave up after 1h0m0s".

**Cause.** Each call to the chat has a limit of a minute, and the wait took that limit for its own.

**Fix.** The wait asks again until its own time is up.

**Test.** `appcmd.TestAWaitOutlastsAPauseOfTheChat`.

**Cost.** None.
