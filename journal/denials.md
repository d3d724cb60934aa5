# One gateway's word ends no wait

In [version 6](timetable.md#a-tls-client-that-is-left-out), position 1 signs denials and no refusal is final. That fixed the two bugs which this page leaves open.

## The problem

An Outcome without a reply (*aborted*, *not included* or *expired*) carries no proof. We call it a denial. A client took the first one that came, so a stolen gateway
could make any client that asked it give up a reply that the other gateways had. A test, `TestOneGatewaysWordThatAReplyHasExpiredIsFinal`, even held that in place as a known limit.

## Options

| option | result |
|---|---|
| Position 1 signs each denial. | It is the only cure for a thief who is also on the client's path, because every gateway has the ticket keys. It needs a new frame, so it belongs to the next version of the protocol. |
| Every denial needs a second gateway, on both transports. | Built, in commit a9fdb05c, "session: believe a denial only when two gateways send it". Each abort then cost every TLS client a handshake, and they learned of it after 35 to 45 s, not 25. `TestASlowRoundMakesNobodyReconnect` failed, and rightly: by calculation a million handshakes take 9 s of all position 1's cores, which could abort the next round too. |
| The same, except for an abort over TLS. | Chosen. A datagram client already has two answers, because of its hedged Claim, so a true abort costs it no time and no datagram. A TLS client pays a handshake only for the two rare denials. |

The exception, and the final refusal of an upload over TLS, are open bugs with expected failures. A second opinion on refusals would cost a handshake for each TLS client that loses a flooded round.

## What went wrong on the way

- With handshakes about a second after the denial, `TestACrowdRecoversFromCongestion` failed: 91.5% of the clients had their reply in the first round after a squeeze, where 99% must. The congestion had left them out of a round, and their handshakes cost them the next one.
- We first guessed that the datagram clients' extra Claims were the cause, and made those wait for a full retry budget. That gave 92.8%, so we removed it.
- Waiting one to two periods gave 98.1%. A handover near the deadline can lose the upload. Waiting for the quiet part of a later round passed.
- That wait first applied to every request, and the simulator's last Claims then missed their 5 s. Then a timeout in an earlier round made a client wait, in one flood schedule. Only an upload that itself timed out waits now. Waiting only for the next quiet moment gave 95.8%.
- A client that had only been refused since an outage still had that outage's backoff, and paused for up to 15 s before the second gateway. One flood schedule failed in 3 runs of 24. Leaving a denier now resets the backoff.
- The audit's plan `split` broke P77: with two of three gateways cut off, 4 of 80 lines missed every round. Each denial demoted the only gateway that worked. Now a denied Claim demotes nobody, and a TLS client returns at once from a second gateway that says *stalled*.
  That made retries go back to the denier, and the crowd's test fell to 98.8%, so they now skip it. It passes with only 99.3%.
- In `TestBugADeepOverloadDelaysNoBoardAndNoOutcome`, 1,530 TLS clients stopped asking: each had one denial, and sent nothing while it waited for a handshake that starved gateways never gave. Such a Claim is now repeated like any other in a handover.
  That does not end the wait. **A TLS client that is left out in a deep overload learns of it only when handshakes work again,** which is a cost of this rule.
- A datagram client that lost a flooded round's draw needed one more Claim, since its first gateway sends no Outcome. That gateway's refusal now counts as its denial, if no other gateway was sent the onion.

## Limits

- The two denials must be equal. Otherwise a thief could turn an honest *expired*, after which the partner may have the message, into *aborted*.
- Two gateways cannot allow for both a theft and a failure. With only two, a client believes the third denial in a row, having asked the other gateway in vain between them.
- With three or more there is no such timeout. A client that reaches only one gateway [asks it again for the proof](bugs/bug-237-one-gateway-left-stopped-a-client.md).
- A stolen gateway can still send a false reply, which the line reports as *garbled*. Asking again would make what a client sends depend on its reply, which P49 forbids: a corrupt position could damage one reply and see who asks.
  Asking again only when position 1's own tag fails would be safe, but it would narrow P49, and [version 6](protocol-6.md) drops that tag. Waiting for two equal replies would cost every TLS client a second connection.
