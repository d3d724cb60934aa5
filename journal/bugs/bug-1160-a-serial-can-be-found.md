# Bug 1160: an observer can find a ticket's serial, and link a client's addresses

**Open in part.** It is fixed for ordinary rounds, and open for a long overload.

**Found by** a review of the design, by a model. It was calculated, and the search was never run.

**How it showed.** Gateways send outcomes, and clients send late claims, in the order of their places. So an observer can read a client's place in each round. About 2⁴² hashes then find the serial of one client among 5,000,000, and that serial recognises the client at any address until its next handshake.

**Cause.** The place was a hash of the round and the 64-bit serial, with no other secret.

**Fix.** The place is two bytes of the onion's ID, which has nothing in common with the client's other rounds. [The decision](../stolen-keys.md#the-serial) has the other options.

**Tests.** `gateway.TestTheOrderOfOutcomesDependsOnNoSerial` and `core.TestTheTimeOfAClaimDependsOnNoSerial`. The simulated crowd's clients now have an onion each, and `core.TestNoClientClaimsBeforeItsOutcomeIsDue` takes the place from that.

**Cost.** None in processor time. The claims of an earlier release's client are no longer in the order of the outcomes, and still show its old place if its outcome is late.

**Left.** Under overload, a client's turns still follow from its serial, and show a few bits of it in each cycle of eight rounds. So the same search works after an hour or more of overload, which an adversary can cause. A longer secret needs a new ticket, and so a new version of the protocol.
`ticket.TestBugTurnsUnderOverloadShowNoSerial` is the expected failure.

**Checked.** An independent tester, a model, read the change and its tests, and found nothing wrong. Clients of 358ee502 and new ones got their outcomes from upgraded gateways. It ran no crowd.
