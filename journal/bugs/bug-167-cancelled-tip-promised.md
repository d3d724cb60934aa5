# Bug 167: a desk was told that a cancelled tip was being sent again

**Found by** a tester of the clients, on the real programs.

**How it showed.** A source cancelled a tip after three pieces, and the desk accepted. The desk said from then on that the source's messenger "sends it again", and `dismiss` did not remove that.

**Cause.** The desk is not told of a cancellation, but stated the resend as a fact. Only a message from the source cleared the notice.

**Fix.** The notice and the guide add "unless the source has cancelled it". Once the two have met, the notice can be dismissed. A tip that is sent again still arrives.

**Test.** `messenger.TestADeskIsNotPromisedACancelledTip`.

**Cost.** None.

**What was rejected.** Telling the desk of the cancellation would change the protocol, and would reveal a choice that is the source's own.
