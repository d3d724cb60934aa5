# Bug 680: A stolen gateway could silence other gateways' clients

**Fixed** before any release had it.

**Found by** [an independent attack](../capacity-attacked.md) on the share that protocol 7 puts in each Outcome.

**How it showed.** In a large round, clients send their hedged claims before the deadline. A stolen backup gateway answered each at once with *pending*, and with a share that equalled the client's draw for that round.
On a fake clock, a client of an honest gateway then lost 29 of 40 rounds. The thief could choose whom. By repeating a share of zero, it also made each client send 37 long requests in a period, where P86 allows 16. Anybody who replayed such an Outcome could do that.

**Cause.** A client checks a share that leaves it out with its own gateway. It judged that by the open round, in which it had already uploaded, and its draw for the next one is usually higher. And every copy of an Outcome counted, although only the first copy of an Answer does.

**Fix.** It judges the share by the next round in which it has yet to upload. It takes a share only from the first response to a request, or from the one that ends the round.

**Tests.** `core.TestAStolenBackupCannotAimAShareAtTheNextRound` and `TestRepeatedOutcomesProvokeNoMoreRequests`.

**Cost.** None in an honest network. A false share still costs a client some rounds if that one check is lost, or if it never heard that its onion was accepted.
