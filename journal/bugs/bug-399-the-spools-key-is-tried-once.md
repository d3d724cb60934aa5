# Bug 399: A desk tried only once to finish changing its spool's key

**Found by** A review of the code. It is a remainder of bug 366.

**How it showed.** A change of the passphrase was interrupted, and the disk failed as the desk next started. For that whole run, an earlier copy of the store could open the spooled boards, and nobody was told.

**Cause.** The error was dropped.

**Fix.** The desk tries again, with pauses that grow to an hour, and warns until it succeeds.

**Tests.** `messenger.TestADeskKeepsTryingToChangeItsSpoolsKey`.

**Cost.** None.
