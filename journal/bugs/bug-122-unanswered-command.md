# Bug 122: `send` reported a plain failure for a message that was then sent

**Found by** a tester of the clients, as a lead.

**How it showed.** The disk of a running chat hung for over a minute. `deaddrop send` gave up with "the running chat did not answer", and the chat sent the message once its disk came back. A user who repeated the command sent it twice.

**Cause.** A command waits a minute for the chat. It cannot take back a request that the chat has begun, and its error did not say so.

**Fix.** The error of a request that changes something now says that it may still take effect, and how to check. The outcome really is unknown then: the chat may be killed, or its disk may return, at any later time. Waiting for ever would hang scripts.

**Test.** `appcmd.TestAnUnansweredCommandDoesNotClaimThatNothingHappened`.

**Cost.** None.

**The tester of this fix found** that following the advice still sent the message twice, because `inbox` shows only what has been saved, and said nothing of the hung disk. It now warns of any change that has waited for 20 s ([bug 147](bug-147-hung-disk-says-connected.md)), and the advice names that warning.
