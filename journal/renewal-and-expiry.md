# Renewing certificates, and a configuration that expires

## Renewal

**The problem.** A certificate lasts 7 days, and the operator had to copy each renewal to its node: 20 files a day on the smallest network, with a script that we left to them.
A renewal certifies a key that the node already has, so it is public and signed, as editions and revocations are. It now travels [as they do](gossip.md): the operator publishes to the replicas,
and each node pulls its own. This was settled by argument, and only the last option in each table was built.

| who issues | why not |
|---|---|
| the replicas, on request, as in ACME | a stolen replica would hold an issuer's key, and could certify any node |
| the operator's machine, as a service | it would have to be up, and to take connections from every node |
| **the operator's timer, which publishes to the replicas** | a replica only stores signed certificates. It can withhold one, and a node asks all its replicas |

**A node that was off for too long** cannot make a handshake, so it cannot fetch anything. After a week of missed renewals, neither can the operator reach a replica.

| way | why not |
|---|---|
| copy the file by hand in that case | it keeps the old procedure, for the day when nobody remembers it |
| serve certificates with no authentication | it opens an HTTP server to strangers on every replica |
| accept any expired certificate for one endpoint | revocations are forgotten once their certificates have expired, so a key that was stolen long ago would be let in again |
| **accept a lapsed certificate only if a valid renewal of the same key is at hand** | a key that is revoked, or no longer renewed, gets no further than before |

Such a peer may call `/config`, and then its connection is closed. The operator likewise knows a replica by the key that it has just renewed. The same rule covers a certificate whose issuer
was revoked, so replacing a stolen issuer no longer has to wait for every node.

**Which certificate wins.** Preferring the latest expiry would let a thief with the old issuer pin a year-long certificate on every node, which would all fail when that issuer was revoked.
So the issuer's start date counts first, which only the root can set, and then the certificate's own.

**Limits.**

- A key is renewed until it is revoked or its node is removed. Before, a machine that had been carried off got no new certificate, and now it can fetch one. A thief who had only copied a key could always
  take the renewal from the real node's handshake. So short lives never ended a theft by themselves, although the help text said that they did.
- A replica holds the renewals of at most 1,024 nodes.
- A node can still be given a certificate through its `cert.pem`, which is how it takes up a new key. No procedure needs that.

**Under load.** In `TestCertificatesRenewWithoutCopying`, 20 nodes on four cores serve 2,000 clients in 5 s rounds, while certificates last 12 s and are renewed every 4 s. One worker is revoked, and another is off until its
certificate has expired. In each of two runs, 12 of 12 rounds committed and all 24,000 replies were right. The slowest came 0.40 s and 0.45 s after its deadline.
The first version of that test failed its own precondition: the lab enrols nodes for 300 days, so the worker that was off fell back on that certificate, and had not lapsed.

## Expiry

**The problem.** A thief with a position's signing key, helped by the other two positions, can announce round keys of its own. Only a new edition ends that, and position 1 can withhold it. So a client stayed exposed for ever.
Each edition now has a signed `expires`, a year ahead by default. A signer refuses more than two years, because a draft that it has signed can be released later. A shorter life would protect sooner, but every edition
takes three root keys out of their safes, and one operator who is late stops all messages.

| after the expiry, a client | why not |
|---|---|
| refuses the file | someone who was away for a year could not connect to fetch the next edition |
| refuses announcements, and so falls silent | the round in which it stops names its edition to every observer of its link, and it would poll in a pattern of its own |
| **sends idle onions** | they have nothing to lose under stolen keys. The wire does not change, and the next edition arrives as any other does |

The rule is one condition, at the point where a line asks its application for a message. It compares the round's deadline with the date, and trusts no gateway's clock.
Servers only warn. If they stopped, that would protect nobody from corrupt servers, and nothing would be left to spread the next edition.

**Limits.** A client whose clock is set back is not protected, and neither is one that does not implement the rule. Clients still trust position 1's root for TLS after the expiry. A root key cannot be replaced, so expiry does nothing against its theft
once the other two operators sign with the thief.

## An independent attack

Someone who wrote none of this code attacked renewal, expiry and the inventory. Each finding was reproduced.

| finding | test | outcome |
|---|---|---|
| **One stolen replica could shut its position down, and block its own revocation.** `crypto/x509` ignores bytes after a signature. A genuine renewal with 500 zeros added verified, won the tie against the original, and was too large for any handshake. The nodes presented it, and 0 of 3 replicas took the operator's next publication. A thief with the issuer could sign a large certificate to the same effect | `TestAStolenReplicaCannotLockNodesOutWithAPaddedRenewal`, `TestARenewalHasOneEncodingAndFitsAHandshake` | Fixed. A renewal must be in its canonical encoding, and pass a handshake's checks. A size limit alone would still let a replica make the nodes disagree on the bytes |
| **An old backup of the operator's folder can let a revoked key back in.** The backup still lists the key, so it is renewed. Revoking the old issuer undoes that issuer's revocations, as does its expiry, and the thief then fetches the renewal | `TestAKeyThatAFormerIssuerRevokedReturnsOnlyIfItIsRenewed`, at the replicas | Open. A replica cannot tell this from the undoing of a thief's revocations. The recovery procedure now revokes those nodes again first. A better cure is for `revoke --old-issuers` to list the keys that it would let back in, and ask. *Later:* [it does](libraries.md#two-open-findings) |
| **A new edition ends the expiry before it begins.** A client then sends messages under the expired edition's keys for up to 90 days | now `TestANewEditionEndsTheExpiryOnlyWhenItBegins` | Open, and stated in docs/privacy.md. The honest operator signs the first round, and so controls the gap. Counting the expiry of the edition in force too would close it, and change the protocol. *Later:* [it counts](libraries.md#two-open-findings) |
| A thief with the issuer can fill a replica's 1,024 places with made-up operators. A node that has no renewal there then gets none | `TestRevokingAnIssuerFreesTheRoomThatItsRenewalsTook` | Open. Revoking the issuer frees the room at the next poll, so `revoke --old-issuers` may have to be run twice |
| A stolen replica can send 1,024 renewals in each answer to the nodes of its position | none kept; verifying them took 137, 146 and 142 ms of one core | Since [limited](one-poll.md#two-limits) to about 25 ms at a replica, and nothing elsewhere. Renewals from other positions are never verified |

A tip that the expiry cuts short sends no more knocks, and is reported as failed (`TestATipThatTheExpiryCutsShortIsNotShownAsPosted`).
Reading the code found no way for a lapsed key to reach more than `/config`, no use of a gateway's time in the expiry rule, and no check of the old `add`, `drain`, `remove` and `move` that the inventory lacks.
