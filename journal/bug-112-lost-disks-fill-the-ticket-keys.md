# Bug 112: many lost disks filled the list of ticket keys, and tickets were lost

**Found by** a tester of the servers, on real processes.


**How it showed.** A replica of position 1 came back with an empty disk 26 times. It was then switched off, and the gateways restarted. Tickets that were four rounds old got no answer, and up to half of the lines missed a round or two.

**Cause.** A replica drew a new key whenever it had none, before it had copied those of the others. Each such key stays for 12 hours. Once 24 were listed, the other replicas had no room for the newest, with which the gateways sealed.

**Fix.** A replica that starts without a current key first takes the others' answers, for up to 3 s (`ticketKeyStore.copyFirst`).

**Test.** `replica.TestALostDiskAddsNoTicketKey`.

**Cost.** A replica that finds no current key anywhere draws one up to 3 s later than before.

**What is still open.** The tester of this fix found that a lost disk still adds a key if the other replicas restart with it, because their first answers have no salts, and the wait for those is only 50 ms. About 30 such restarts in 12 hours fill the list.
`replica.TestBugALostDiskAddsNoTicketKeyWhenAllReplicasRestart` shows it, as an expected failure.
