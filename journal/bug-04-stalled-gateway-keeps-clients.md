# Bug 4: a gateway on the small side of a partition kept its clients

**How it showed.** Two machines of position 1 were cut off together, and every round committed without them. Their gateways said *stalled*. A TLS client stayed, missed all 17 rounds that were checked, and lost the reply that it was owed. A datagram client lost 8.

**Cause.** A gateway that reaches a few workers and no healthy replica cannot tell a stall from being in the minority. The client believed it without limit. It also stayed at a gateway that refused every upload as *early*, as one with a slow clock does.

**Fix.** The client asks another gateway (`core/receive.go`: `putOff`). By datagram its next try goes elsewhere. Over TLS it leaves after two to three periods of *stalled* or *early* without being served.
The two periods double with every third gateway that it leaves, up to eight. It does not go back to such a gateway, nor to one that announced no rounds.

**Tests.** `sim.TestClientsLeaveAGatewayThatIsCutOffWithAnotherMachine`, `core.TestAClientLeavesAGatewayThatKeepsPuttingItOff` and `core.TestHandshakesBackOffInARealStall`.

**Cost.** In a real stall each TLS client makes six handshakes in the first 24 periods, and then one in about nine. So does a TLS client whose own clock is so fast that every gateway refuses it. A stall of under two periods costs none.
A gateway that was left in this way gets TLS clients back only as they renew their tickets, within four hours.

**What remains.** A TLS client that meets seven such gateways in a row, or three just after a long stall, can still lose its reply. Doubling the wait at every gateway would have made that four.
