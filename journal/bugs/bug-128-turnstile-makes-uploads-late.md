# Bug 128: a wait at the turnstile made an upload late

**Found by** a developer, who read the fix of [bug 33](bug-33-overload.md).

**How it showed.** Only in a test. A busy gateway read an upload over TLS 20 ms before the deadline, from a connection that had sent many frames. Its turn came 50 ms later, and it was refused as late.

**Cause.** Lateness goes by the time of arrival, but the gateway looked up an upload's age only if its round had closed when the frame was read. The wait after that was not counted.

**Fix.** The gateway looks at the clock when it handles the upload, and counts the time since it read the frame too.

**Test.** `gateway.TestAWaitAtTheTurnstileMakesNoUploadLate`, which also checks that an upload that arrives late stays out.

**Cost.** One more reading of the clock for each frame over TLS, and another for each upload.
