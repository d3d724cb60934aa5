# Bug 93: an export still said "not delivered" of a message that the partner had

**Found by** a tester of the clients, on the real programs.


**How it showed.** The partner got a message, and stopped before acknowledging it. Three rounds later the page's export called it "not delivered".

**Cause.** A message's state goes back to *queued* while its partner is away, and the fix of [bug 67](bug-67-export-not-delivered.md) took that to mean that it had never left.

**Fix.** Once the two have met, the export says "not confirmed yet" of a queued message.

**Test.** `web.TestAnExportDoesNotDenyWhatMayHaveArrived`.

**Cost.** None.
