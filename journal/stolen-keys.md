# Stolen keys: four changes, designed together

**The problem.** Five known weaknesses each seemed to need a new protocol: bugs [320](bugs/bug-320-a-signing-key-cannot-be-withdrawn.md), [319](bugs/bug-319-a-thief-fills-the-revocations.md), [1160](bugs/bug-1160-a-serial-can-be-found.md), [321](bugs/bug-321-gateways-share-a-ticket-key.md) and [41](bugs/bug-41-desk-keeps-dated-keys.md).
The last new version had cut off every client at one moment, and sources upgrade late. So we looked for additions that leave every message of version 7 as it is. Four were found, and none for bug 321.

## Leases

A withdrawal can be withheld, so trust in a signing key must lapse. The questions were who renews it, and how the renewal reaches a client.

| option | result |
|---|---|
| Editions that expire within a week | Not built. Three root keys would leave their safes every week. |
| A certificate in each announcement | Not built. Three take 2.4 kB, and an Answer has 394 bytes, so every client would be cut off. |
| A hash chain, with its end in the edition | Not built. It needs only 32 bytes a position, but earlier releases refuse an edition with a new field. |
| A signed record of its own | Not built. It needs storage and delivery on every node, and could lapse although the certificates had been renewed. |
| **An extension of the replicas' certificates, which clients fetch as a file** | Chosen. The daily renewal already makes, delivers and stores those. |

No setting and no edition turns leases on, because the two corrupt operators could refuse that edition. They apply from the end of a network's first week.
Our first plan let every edition count as a lease for a week. But whoever drafts an edition chooses when it begins, and could so place that week months ahead.

**What it does to availability.**

| case | what happens |
|---|---|
| An operator forgets, or is away for a weekend. | Nothing new. The lease ends with the certificates, whose expiry stops the network anyway, and one `renew` ends both. |
| An operator runs `rekey`. | Its certificates repeat what is left of the old key's lease, so clients go on for up to 7 days. A thief has kept that lease, so dropping it would only stop honest traffic. `rekey` and `renew` print the date. |
| The operator's clock is ahead. | Replicas refuse the certificate. A lease has a start too, so one that leaks covers only its own week. |
| A client's clock is wrong. | A lease is compared with the round's deadline, and not with the clock. |
| The positions upgrade in any order. | Earlier servers and clients ignore the extension. New clients wait, and say why, until all three positions have upgraded and renewed. |
| A folder is restored with an earlier issuer. | Nodes prefer the later issuer's lease, so that a thief cannot displace it. In our first form they still did after it had ended, which would have stopped all messages. |

**Nobody can be marked.** A line without a lease sends idle onions, as after the configuration's expiry. It stores no lease, and fetches every two to four hours, whatever their dates.
A fetch whose leases would not last six hours is repeated like one that failed, which anyone on the path could cause anyway. That is judged by the fetched files alone, and not by the client's stored edition. The fetch does show that a client has this release.

**Nothing is lost.** Servers do not enforce leases, so rounds, replies and boards go on. Messages stay in their senders' queues.

**Cost,** on one core of an AMD EPYC that was also running tests, over loopback, in three runs of 3,000 connections:

| for each arrival | before | now |
|---|--:|--:|
| a gateway's processor time, if the network has had a second edition | 98 to 101 µs | 122 to 142 µs |
| the same in its first edition, where the fetch used to wait for an hour or two | 0 | 122 to 142 µs |
| the client's check of 2,406 bytes | 0 | 0.34 ms |

A handshake by datagram takes a gateway 132 µs. Our runs at scale use new networks, which fetch no leases, so a crowd's cost is not measured there. A flood of the gateways' file connections can now also delay a new client's first message.

## Revocations

| option | result |
|---|---|
| Prefer the entries that a node already has | Built earlier, and undone: nodes then disagree for good. |
| One date for each node's name | Not built. Stored revocations name keys, so their format must stay valid, and the thief could go on flooding in it. Earlier clients need keys too. |
| **An overflow ends the issuer at which the list is cut off** | Chosen. It changes no signature or stored file, and adds about 70 lines. We found no design that deletes code. |

We had twice rejected this, because it shuts out honest nodes. But the thief can revoke each of those anyway. The first form failed the test of the recovery: the new issuer renewed a revoked key, and the replicas took that. They now take no renewal while their list has overflowed.

## The serial

An observer can read an outcome's place from its time. The place was a hash of the chain's 64-bit serial, so about 2⁴² hashes would find one serial among 5,000,000 clients.
A longer serial does not fit into a ticket or a Welcome, and a client does not know its prefix, which could have been a salt. But the place needs no lasting secret at all. It is now two bytes of the onion's ID, which both sides know, and which is new in each round. That also saves a gateway one hash for each outcome.

A client can now choose an early place for its own onion, which delays others by no more than its own outcome. Earlier clients' claims no longer follow the order of the outcomes, which matters only in a late round. We did not measure that.

The draw under overload must last for a cycle, and a gateway enforces it for earlier clients too, so it still comes from the serial.

## The shared ticket key

Both attempts were made on copies, and neither was kept.

**An envelope for each gateway.** The client puts a new X25519 key into a datagram's padding, and encrypts the rest for the gateway's own key. That takes no round trip and no byte more, once the client has the gateways' keys.
In a prototype on the gateway's request path, the right key opened 64 of 64 requests, and another gateway's key none.

| a client's upload and hedged claim, without system calls | three runs |
|---|--:|
| today | 3.9 to 4.8 µs |
| with envelopes, with AVX-512 IFMA, before the responses are encrypted too | 10.5 to 12.4 µs |

With only AVX2, the two multiplications take 26 µs in place of 5.5. Junk would cost one each, before it could be refused. A ticket of the gateway's own could spare most of them, but needs longer Answers.

More important, it does not stop the linking. Any gateway must honour any ticket (P33), and a client tries the next gateway when one is silent. So a thief on the path drops the datagrams to all gateways but its own, and reads the ticket when that arrives.
In the simulated crowd, all 300 clients came: half of them within 15 s with 3 gateways, 24 s with 15, and 94 s with 30. What remains to gain is recorded traffic, and forged responses.
That would need a signed list of the gateways' keys, a handshake key for each, and a second format beside version 7 for as long as sources use that. We did not build those.

**Believe only signed denials by datagram.** That would end forged denials, with a change of one line. Gateways sign few *not included*, and only late, so clients that are left out were not told: three tests of the state machine failed, and in one, none of those clients had its outcome after eight periods. A test of the session never ended. Signing them all needs the replicas to sign for every upload of a flood.

## Time from the table

Only a round's keys raised the lower bound on the time, and position 1 alone can withhold those. Every messenger also reads the table on a fixed schedule, and gets each position's signed permit for the issue that its clock shows. The permits of positions 2 and 3 now raise the bound too. Nothing changes on the wire.

| whose word counts | who can delay erasure | who can erase early, if the device's clock is also ahead |
|---|---|---|
| all three, as before | position 1 | all three |
| **also 2 and 3 together** | position 1 and one other, or whoever blocks the links | positions 2 and 3 together |
| any one | only whoever blocks the links | any position |

No rule can tolerate two corrupt positions in both columns. We chose the second, because one position should not be able to keep a desk's keys alive, and an early erasure still takes two and a wrong clock.
