# Bug 60: a served desk stayed up and offline after a wipe and a restore

**Found by** the independent review of security at commit 4cd39cd.

**How it showed.** The guide for newsrooms says to back up, wipe and restore the store to give it a new key. All three commands succeeded, and `deaddrop serve` kept running with no store and no lines. systemd saw no reason to restart it, and tips were lost after a day.

**Cause.** After a wipe, the server waits for someone to make or unlock a store on its page. Nobody is at a service's page.

**Fix.** `serve` exits with an error three seconds after a wipe. The delay lets the command get its answer, and the journalists' pages learn that the desk has been wiped. systemd then starts `serve` every two seconds until there is a store.

**Test.** `appcmd.TestAServedDeskDoesNotStayOfflineAfterAWipeAndARestore`.

**Cost.** None.
