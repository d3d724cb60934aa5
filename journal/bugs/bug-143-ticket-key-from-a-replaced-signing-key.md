# Bug 143: after a rekey, a replica with an empty disk derived a wrong ticket key

**Found by** a tester of the core, on real processes.

**How it showed.** An edition had replaced position 1's signing key, and one replica then restarted with an empty data folder. It handed out another ticket key than the others did, and gateways sealed some tickets with it.
Once that replica and a gateway had restarted, the gateway ignored those tickets, and dismissed TLS clients as *malformed*.

**Cause.** A ticket key derives from a salt, and from the signing key of the salt's round. The replica copied the salt while it knew only the edition of its enrolment, so it used the replaced signing key, and never looked at that salt again.

**Fix.** A replica notes which signing key each ticket key derives from. Whenever it lists its keys, it first derives again any for which its edition now names another, and it then stores the result.
A stale replica gives out no keys, so no gateway sees the wrong one.

**Test.** `replica.TestATicketKeyFollowsTheEditionThatReplacedTheSigningKey`.

**Cost.** The salt's file under the wrong key's name stays until the key expires, and is then erased with the other.

**Rejected.** Waiting for the newest edition before copying or drawing a salt covers only a replica's start, and not one that hears of an edition late while it runs.
