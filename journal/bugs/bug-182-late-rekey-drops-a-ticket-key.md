# Bug 182: a late edition with a new signing key took away a ticket key that was in use

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** A replica drew a ticket key and gave it to a gateway. An edition then arrived that named another signing key for that key's round, and the replica stopped listing the key.
Running gateways keep it, but one that restarts could not open the tickets that were sealed with it, so those clients would need a handshake.

**Cause.** The fix for [bug 143](bug-143-ticket-key-from-a-replaced-signing-key.md) derives such a key again, and assumed that no gateway had had the first one.

**Fix.** A replica goes on listing a key that it has given to a gateway, until that key expires. It lists it before the others, so new tickets are sealed with the replacement. Revocations apply to it as to any key.

**Test.** `replica.TestALateRekeyKeepsTheTicketKeyInUse`.

**Cost.** The superseded key is kept only in memory. If the replicas all restart too before its tickets are renewed, those clients make a handshake, as the protocol provides for a key that is gone.
