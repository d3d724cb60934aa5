# Version 6 of the client protocol, on paper

Nothing on this page is built. It settles what version 6 must contain, so that the wire changes once. Every figure is calculated, unless it is called measured.

## What version 5 costs

A datagram client uses about 2,250 bytes a round, of which the onion and its reply are 400. A first ticket costs a gateway about 1,100 µs (measured), as much as 30 rounds of that client.
Three kinds of request compete for one retry budget, which takes 19 KB to specify, and honest load has no useful upper bound. A stolen gateway can still [end a TLS client's wait](denials.md).

Four rules outrank the target of 1,500 bytes: every address gets the same answers, no address gets more bytes than it sent, a client verifies all three positions' signatures, and we invent no cryptography.

## Messages

There is one request, in two lengths, and there are two responses. Fields have fixed places, so frames and their headers go.

| message | fields, in bytes | length |
|---|---|--:|
| request | ticket 32, nonce 12, and sealed: flags 1, round 4, shard 2, then an onion 256, an onion's ID 16, or nothing; tag 16 | 323, 83 or 67, before padding |
| Answer | nonce 12, and sealed: status 1, share 1, expected delivery time 1, low byte of the newest edition 1, ticket 32, key 32, three round keys 96, three signatures 192, noise and shards 8; tag 16 | 392 |
| Outcome | first byte of the request's nonce 1, status 1, and sealed: a reply 112, or a proof padded to that length; tag 16 | 130 |

A **long request** pays for one Answer and one Outcome, so it is padded to 392 + 130 bytes and one more IP and UDP header: 550 over IPv4, and 570 over IPv6. The address's family is visible anyway.
With an onion it is an upload, and its Answer has the next round's keys. Without one it asks for the named round's keys, and is also the only test of whether datagrams work.
A **short request** is a claim. It is padded to 130 bytes, and gets one Outcome when the round has ended, and nothing before.

The Answer's status is one of *accepted*, *kept for the draw*, *not taken*, *go elsewhere*, *stalled*, *other round open* and *renew*, with one bit that says whether keys follow. An upload gets its Answer when it is on two disks, or when that is known to take long.
An entrant in a flood learns of the draw by repeating its upload, so no request pays for a third datagram. The round travels as its low 32 bits, which last 136 years at the shortest period.

| one calm round over IPv4 | bytes |
|---|--:|
| long request, and its Answer | 550 + 392 |
| hedged claim | 130 |
| two Outcomes | 260 |
| five headers | 140 |
| a handshake of about 4,700 bytes in every 600 rounds | 8 |
| **all** | **1,480, or 128 MB a month** |

One percent of loss each way adds about 20 bytes. Over TLS the same messages follow a length of two bytes, with no padding and no hedged claim.

| further saving | bytes | why not |
|---|--:|---|
| Half-aggregation of the three Ed25519 signatures | 128 | It is published, but is in no standard or maintained library. |
| Keys of 16 bytes, with AES-GCM | 32 | The vector code that we have is for ChaCha20-Poly1305, and the handshake's post-quantum margin would be lost. Keep it in reserve. |
| Noise and shards from the client's own edition | 16 | A client from which an edition was withheld would fall silent, which marks it. |
| Signing many rounds' keys at once | up to 380 | Round secrets would exist long before their rounds. |

## Tickets and sealing

A ticket is an epoch number (1), a random nonce (12) and 19 bytes of encrypted state: serial 8, prefix 6, the handshake's round 4, and how many rounds before its issue an upload was last accepted 1.
The client's key is not in the ticket. It is HMAC-SHA256 of the ticket under the epoch's key, as with the time-limited credentials of TURN servers and the capabilities of object stores. A changed ticket gives a key that nobody has, so the ticket needs no tag.
A gateway reads the state only after the request has authenticated. Each Answer still brings a new ticket. Tickets last for six hours, and no longer lapse by commits.

Position 1 logs the hash of one key for each epoch, and shares that key among its replicas like a round secret. An epoch ends after six hours, or at a revocation. Epoch numbers only rise, which removes the cause of bug 185.
The cost is that a gateway which restarts in a stall may have no key until the stall ends. P33 already allows that.

Requests and Answers use ChaCha20-Poly1305 with random nonces. The associated data names the direction and the gateway, and a response's also holds its request's nonce, so an old response never passes for a new one.
An Outcome sends no nonce. It uses its request's nonce, under a key derived from the client's key, the gateway and the status. That is safe only because one request and one status determine the plaintext: an onion has one reply, ever, and proofs are deterministic signatures of fixed statements.
It saves 44 bytes a round. Its test must replay one request across restarts of the gateway, and compare the bytes.

## The handshake

| option | gateway's time |
|---|---|
| TLS, as now | about 1,100 µs, measured, everything included |
| By datagram, signed each time | 415 to 465 µs of cryptography, measured |
| By datagram, to a signed key | 145 µs of cryptography, measured, and about 15 for packets |

Build the third, and compare it with TLS. The pattern is that of Oblivious HTTP (RFC 9458): HPKE to a published key, and a response under an exported secret. The KEM is MLKEM768-X25519.

1. The client fetches the epoch's **handshake key** in two padded datagrams, since its 1,216 bytes do not fit in one. Position 1's signing key has signed it, with the epoch's first round and a list of revoked gateways. Each half comes with a cookie, which is a MAC of the client's address and the round.
2. The client sends the cookie and the KEM's ciphertext of 1,120 bytes. A gateway checks the cookie before any other work, and queues the rest fairly among prefixes, as it does ClientHellos.
3. The response is an Answer under the exported secret.

The private key derives from the epoch's key, and is erased with it after 12 hours. That is the forward secrecy that datagrams have today, because a ticket key already opens every recorded datagram of its time.
After a revocation, 9,000,000 datagram clients need 1,400 CPU-seconds. Connections that are open get a new chain on the connection, with no handshake. Two periods of the reference cluster have 7,200.
Editions, like boards, become files on the gateway's HTTP listener. A client fetches the newest when it starts, and when an Answer's edition byte differs from the previous Answer's. It never compares the byte with its own edition, since that would show which edition it has.

## The timetable

A client sends only at these moments, and only if it lacks something. T is its own upload time, D the deadline, and P the period. E is the expected delivery time from the last Answer: the latest at which that gateway finished any of its last eight rounds.

| moment | what is sent | where |
|---|---|---|
| T − 0.3 P, and T − 0.2 P | a long request, if the round's keys are lacking | the present gateway, and then the next |
| T | the upload | the present gateway |
| T + (D − T)/3, T + 2(D − T)/3, and D − P/50 | the upload again, until it is accepted | the next gateway each time, unless it is kept for the draw |
| a random time from D + E/4 to D + E/2 | the hedged claim | a gateway in another zone |
| D + E + up to 0.4 s | a claim | the same gateway, which sends nothing more if it has that claim from that address |
| then at twice the distance each time, and from D + P on twice a period | a claim for the oldest round that lacks an outcome | the next gateway each time |

So an honest client sends at most six long requests and about seven short ones in a period. At 10,000,000 clients and 7 µs a request, that is 30 of position 1's 120 cores. After a period with no answer it uses every second moment, down to one in four periods.
The hedged claim now follows the deadline, so that fewer clients change address between it and the commit. A round that is slower than the last eight costs one short request for each client, and no more Outcomes.

A client also uses TLS while no long request has been answered for a period. Each transport goes round the gateways by itself, alternating between zones. Polls, probes, the retry budget and most of the handover go.
These moments are a first guess. Run them through `core`'s crowd tests before changing the wire, at the short periods of the tests too.

## Denials

*Aborted* comes with position 1's signature of the round's empty summary, which readers of boards already get. *Expired* comes with a signature that the round's replies are gone. Either is then final from one gateway, even against a thief on the client's path.
*Not included* is about one onion, and a proof would need a Merkle tree over every reply table. So it still needs two gateways. No refusal is final, on either transport. A refused TLS client is rare, because an open connection has its own quota, and overload sheds clients before they upload.

## Overload

The replicas set one **share** for the position in each round. It falls slowly when gateways are behind or rounds commit late. A client draws a number for each block of four rounds, and stays silent in that block if its number is above the share. So a client that is turned away costs nothing but one long request in a block.
The draw is a hash of the serial, so a gateway can also enforce it. Partners meet in the square of the share.
If everyone skipped the same rounds, partners would meet more often, but the rounds that ran would have the whole load in the same few seconds. Spreading them would need keys for more than 2.5 periods ahead.

## Two changes for the servers' sake

**Replies keep only position 3's tag,** and so have 112 bytes. Positions 1 and 2 apply ChaCha20 alone. The attacks that we tried:

- *A corrupt position 3 marks a reply, and a corrupt position 1 looks for the mark.* The honest position's key stream is secret and is used once, because it logs one set of replies. Its output is uniform whatever came in.
- *The same key stream is used twice.* That needs two different onions with one reply key. The layers on the way in keep their tags, so only an onion's own maker can do it.
- *A reply is changed.* Position 3's tag fails, and the line reports *garbled*, as now. An empty reply has that tag too, so it cannot be mistaken for a damaged one.

**A client names its shard,** which is the one on its gateway's machine. The gateway then appends to one log, and reads its replies locally. That also removes the calls that grow with the square of the machines.

| way | result |
|---|---|
| The gateway chooses the shard. | A repeated upload lands in two shards, and the duplicate [shows its bucket](one-shard-per-onion.md). Rejected. |
| A public hash of the onion chooses, and the client goes to that machine. | A TLS client cannot change gateway in each round. Rejected. |
| The client chooses, and puts the shard's number in the first layer's HPKE `info`. | A copy in any other shard fails to open, so no bucket gets a duplicate. Chosen. |

A gateway that takes over from a failed one forwards the onion to the shard that it names, under a quota for each foreign shard. A claim names the shard too, so a misplaced copy's reply is never fetched.
Clients can now aim at a shard, though still not at a bucket. One shard can get as much as in a flood of the whole network today, at a smaller price, and slow the round as much. Cells are padded by their shard's public length, and noise does not depend on it.

Scattering before the deadline changes nothing that a client sees, so it is not part of version 6.
