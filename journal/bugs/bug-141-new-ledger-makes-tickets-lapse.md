# Bug 141: a replaced ledger made tickets lapse early

**Found by** a developer, in an audit run on real processes that replaced a ledger.

**How it showed.** A gateway told a client to renew a ticket after fewer than 24 commits. After a long stall that ended with `ledger replace`, every client would have needed a handshake at once.

**Cause.** Gateways counted each round that was not known to have aborted. A new ledger knows nothing of the rounds of the stall before it.

**Fix.** Only known commits count.

**Test.** `gateway.TestAStallThatEndsWithANewLedgerMakesNoTicketLapse`.

**Cost.** If commits were lost with a ledger, a gateway that restarts can honour a ticket that had lapsed, for up to 24 more commits. The limit of 6 hours for the tickets of one handshake still holds.
