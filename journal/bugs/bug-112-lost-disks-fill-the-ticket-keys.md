# Bug 112: many lost disks filled the list of ticket keys, and tickets were lost

**Found by** a tester of the servers, on real processes.


**How it showed.** A replica of position 1 came back with an empty disk 26 times. It was then switched off, and the gateways restarted. Tickets that were four rounds old got no answer, and up to half of the lines missed a round or two.

**Cause.** A replica drew a new key whenever it had none, before it had copied those of the others. Each such key stays for 12 hours. Once 24 were listed, the other replicas had no room for the newest, with which the gateways sealed.

**Fix.** A replica that starts without a current key first takes the others' answers, for up to 3 s (`ticketKeyStore.copyFirst`).

**Test.** `replica.TestALostDiskAddsNoTicketKey`.

**Cost.** A replica that finds no current key anywhere draws one up to 3 s later than before.

**The first fix fell short.** Its tester found that a lost disk still added a key if the other replicas restarted with it. Their first answers have no salts, and the wait for those was only 50 ms.
A replica now waits the whole 3 s, and goes on waiting while another says that it is stale, for about 15 s in all. The short wait is kept only for a network's first 30 s, when nobody may have a key yet.
The tests are `replica.TestALostDiskAddsNoTicketKeyWhenAllReplicasRestart` and `replica.TestAReplicaWithoutATicketKeyWaitsForAStaleOne`.
After a stop of all the replicas that leaves none with a current key, gateways get one 3 to 15 s later than before.
