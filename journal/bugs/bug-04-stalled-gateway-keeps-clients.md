# Bug 4: a gateway on the small side of a partition kept its clients

**Found by** the independent review of the gateway and the client at commit 4cd39cd.

**How it showed.** Two machines of position 1 were cut off together, and every round committed without them. Their gateways said *stalled*. A TLS client stayed, missed all 17 rounds that were checked, and lost the reply that it was owed. A datagram client lost 8.

**Cause.** A gateway that reaches a few workers and no healthy replica cannot tell a stall from being in the minority. The client believed it without limit. It also stayed at a gateway that refused every upload as *early*, as one with a slow clock does.

**Fix.** The client asks another gateway (`core/receive.go`: `putOff`). By datagram its next try goes elsewhere. Over TLS it leaves after two to three periods of *stalled* or *early* without being served.
The two periods double with every third gateway that it leaves, up to eight. It does not go back to such a gateway, nor to one that announced no rounds.

**Tests.** `sim.TestClientsLeaveAGatewayThatIsCutOffWithAnotherMachine`, `core.TestAClientLeavesAGatewayThatKeepsPuttingItOff` and `core.TestHandshakesBackOffInARealStall`.

**Cost.** In a real stall each TLS client makes six handshakes in the first 24 periods, and then one in about nine. So does a TLS client whose own clock is so fast that every gateway refuses it. A stall of under two periods costs none.
A gateway that was left in this way gets TLS clients back only as they renew their tickets, within four hours.

**Many such gateways.** With those waits, a TLS client that met seven such gateways in a row, or three just after a long stall, still lost its reply. A client that may be owed a reply now
tries every gateway within 16 periods, plus the time for the handshakes, however many there are and however long the stall has lasted (`searching`). The tests are
`core.TestAClientThatIsOwedAReplyTriesEveryGatewayInTime`, with 2 to 40 gateways of which one serves, and `core.TestAClientThatIsOwedAReplyDialsAGatewayAtMostOnceInTwelvePeriods`.

That costs more handshakes in a real stall, in which nearly every client is waiting for an outcome. Each gateway gets one from each TLS client in about 14 periods. By arithmetic, that is about 480 a second for 200,000 TLS clients and 30 s rounds; it was not measured at that size.
A client cannot tell a stall from a partition, so none that asks much less often can keep the promise. The slower backoff now applies only to clients that are owed no reply.
