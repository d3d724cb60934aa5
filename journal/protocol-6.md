# Version 6 of the client protocol, on paper

The code was added in 64f2e309 (the messages), 831b1e37 (the client) and 9a0a2134 (the gateway).

This page was written before version 6 was built. [The last section](#what-changed-when-it-was-built) says what changed. It settles what version 6 must contain, so that the wire changes once. Every figure is calculated, unless it is called measured.
The design below includes the corrections from [an independent review](#what-a-review-found).

## What version 5 costs

A datagram client uses about 2,250 bytes a round, of which the onion and its reply are 400. A first ticket costs a gateway about 1,100 µs (measured), as much as 30 rounds of that client.
Three kinds of request compete for one retry budget, which takes 19 KB to specify, and honest load has no useful upper bound. A stolen gateway can still [end a TLS client's wait](denials.md).

Four rules outrank the target of 1,500 bytes: every address gets the same answers, no address gets more bytes than it sent, a client verifies all three positions' signatures, and we invent no cryptography.

## Messages

There is one request, in two lengths, and there are two responses. Fields have fixed places, so frames and their headers go.

| message | fields, in bytes | length |
|---|---|--:|
| request | ticket 32, nonce 12, and sealed: flags 1, round 4, shard 2, then an onion 256, an onion's ID 16, or nothing; tag 16 | 323, 83 or 67, before padding |
| Answer | nonce 12, and sealed: status 1, share 1, expected delivery time 1, spread 1, low byte of the newest edition 1, ticket 32, key 32, three round keys 96, three signatures 192, numbers 8; tag 16 | 393 |
| Outcome with a reply | first byte of the request's nonce 1, and encrypted: the reply 128 | 129 |
| Outcome without one | that byte 1, nonce 12, and sealed: status 1, a proof 64, padding 35; tag 16 | 129 |

The numbers are the noise (27 bits), the three positions' shards, and the shard that the client should name (9 bits each).

A **long request** pays for one Answer and one Outcome, so it is padded to 393 + 129 bytes and one more IP and UDP header: 550 over IPv4, and 570 over IPv6. The address's family is visible anyway.
With an onion it is an upload, and its Answer has the next round's keys. Without one it asks for the named round's keys, and is also the only test of whether datagrams work.
A **short request** is a claim. It is padded to 129 bytes, and gets one Outcome: when the round has ended, or at once if the status is *renew*. All of a round's requests use the ticket of its upload, for as long as that is valid, so that no ticket links two rounds.
As in version 5, a request from a second address adds a recipient of the Outcome, and never replaces the first.

The Answer's status is one of *accepted*, *kept for the draw*, *not taken*, *go elsewhere*, *stalled*, *other round open* and *renew*, with one bit that says whether keys follow. The last two bring no ticket. Its place holds the open round's number, without which a client with a wrong clock could not verify the keys, or the time to renew.
An upload gets its Answer when it is on two disks, or when that is known to take long.
An entrant in a flood learns of the draw by repeating its upload, so no request pays for a third datagram. The round travels as its low 32 bits, which last 136 years at the shortest period.

| one calm round over IPv4 | bytes |
|---|--:|
| long request, and its Answer | 550 + 393 |
| hedged claim | 129 |
| two Outcomes | 258 |
| five headers | 140 |
| a handshake of about 4,700 bytes every two to four hours | 13 |
| **all** | **1,483, or 128 MB a month** |

One percent of loss each way adds about 20 bytes, and IPv6 adds 120. Over TLS the same messages follow a length of two bytes, with no padding and no hedged claim.

| further saving | bytes | why not |
|---|--:|---|
| Half-aggregation of the three Ed25519 signatures | 128 | It is published, but is in no standard or maintained library. |
| Keys of 16 bytes, with AES-GCM | 32 | The vector code that we have is for ChaCha20-Poly1305, and the handshake's post-quantum margin would be lost. Keep it in reserve. |
| Noise and shards from the client's own edition | 16 | A client from which an edition was withheld would fall silent, which marks it. |
| Signing many rounds' keys at once | up to 380 | Round secrets would exist long before their rounds. |

## Tickets and sealing

A ticket is an epoch number (1), a random nonce (12) and 19 bytes of encrypted state: serial 8, prefix 6, the low bits of the handshake's round 3, and how many rounds after that an upload was last accepted 2.
The client's key is not in the ticket. It is HMAC-SHA256 of the ticket under the epoch's key, as with the time-limited credentials of TURN servers and the capabilities of object stores. A changed ticket gives a key that nobody has, so the ticket needs no tag.
A gateway reads the state only after the request has authenticated. Each Answer still brings a new ticket, but never in exchange for one from before a revocation. A chain lasts for six hours, and its tickets no longer lapse by commits.
The state's encryption, the HMAC, the cookies and the handshake key each use a key of their own, derived from the epoch's.

Position 1 logs the hash of one key for each epoch, and shares that key among its replicas like a round secret. An epoch ends after six hours, or at a revocation. Epoch numbers only rise, which removes the cause of bug 185. A ticket has the number's low byte. That is enough, because at most one epoch begins in a round, and a revocation ends all earlier ones four periods later.
The cost is that a gateway which restarts in a stall may have no key until the stall ends. P33 already allows that.

Requests and Answers use ChaCha20-Poly1305 with random nonces. The associated data names the direction and the gateway, and a response's also holds its request's nonce, so an old response never passes for a new one.
So does an Outcome without a reply.

An Outcome with a reply has no nonce and no tag of the gateway's. The gateway applies ChaCha20 with the request's nonce, under a key derived from the client's key and the gateway, so that two copies look unrelated. Position 1's tag, inside, authenticates it.
The key stream is used again only for a replay of that request, whose plaintext is the same, because an onion has one reply. The test must replay one request across restarts of the gateway, and compare the bytes.
A client tries both forms, and ignores a datagram that is neither, as if it had been lost.

## The handshake

| option | gateway's time |
|---|---|
| TLS, as now | about 1,100 µs, measured, everything included |
| By datagram, signed each time | 415 to 465 µs of cryptography, measured |
| By datagram, to a signed key | 145 µs of cryptography, measured, and about 15 for packets |

Build the third, and compare it with TLS. The pattern is that of Oblivious HTTP (RFC 9458): HPKE to a published key, and a response under an exported secret. The KEM is MLKEM768-X25519.

1. The client fetches the epoch's **handshake key** in two padded datagrams, since its 1,216 bytes do not fit in one. Position 1's signing key has signed it, with the epoch's number and first round, and the hash of the list of revoked gateways. Each half comes with a cookie, which is a MAC of the client's address, the gateway and the round.
   The client refuses a key that is over seven hours old, or older than one that it has seen in this run. No response has the length of a request, so two gateways cannot be made to answer each other.
2. The client sends the cookie and the KEM's ciphertext of 1,120 bytes. A gateway checks the cookie before any other work, and queues the rest fairly among prefixes, as it does ClientHellos.
3. The response is an Answer under the exported secret, followed by the serial, which the gateway draws.

The private key derives from the epoch's key, and is erased with it after 12 hours by the clock, in a stall too. That is the forward secrecy that datagrams have today, because a ticket key already opens every recorded datagram of its time.
After a revocation, 9,000,000 datagram clients need 1,400 CPU-seconds. Connections that are open get a new chain on the connection, with no handshake, and with the connection's prefix. Two periods of the reference cluster have 7,200.
Editions and the list of revoked gateways, like boards, become files on the gateway's HTTP listener. A client fetches the newest edition when it starts, and again while the Answers' edition byte is ahead of the file that it last fetched.
It does that at a random time, from the next gateway each time, and at most once in ten minutes. It never compares the byte with an edition that it has stored, since that would show which one it has.

## The timetable

A client sends only at these moments, and only if it lacks something. T is its own upload time, D the deadline, and P the period. E is the expected delivery time from the last Answer: the second latest at which that gateway finished one of its last eight committed rounds, and at least P/50.
S is the spread from the same Answer: the time that one core needs for a request from each of that gateway's clients. On the reference cluster it is 0.2 s at 1,000,000 clients, and 2.1 s at 10,000,000.

| moment | what is sent | where |
|---|---|---|
| T − 0.3 P, and T − 0.2 P | a long request, if the round's keys are lacking | the present gateway, and then the next |
| T | the upload | the present gateway |
| a quarter, a half and three quarters of the way from T to D | the upload again, until it is accepted | the next gateway each time, unless it is kept for the draw |
| a random time in the max(E/4, 4 S) before D + E/2, and after T | the hedged claim | a gateway in another zone |
| D + E + up to max(0.4 s, S) | a claim | the same gateway. Until the round ends, it keeps one claim for each ticket and address. After that it answers every claim |
| then at twice the distance each time, and from D + P on twice a period | a claim for the oldest round that lacks an outcome | the next gateway each time |

So an honest client sends at most six long requests and nine short ones in a period. At 10,000,000 clients and 7 µs a request, that is 35 of position 1's 120 cores on average. After a period with no answer it uses every second moment, down to one in four periods.
Unless the gateway is nearly full, the hedged claim now follows the deadline, so that fewer clients change address between it and the commit. A slow round costs each client one short request for each doubling of its time, and no more Outcomes.

A client also uses TLS once its long requests to two zones have gone unanswered for a period, after a random wait of up to another. A gateway makes TLS handshakes only in the time that datagrams leave. Each transport goes round the gateways by itself, alternating between zones. Polls, probes, the retry budget and most of the handover go.
These moments are a first guess. Run them through `core`'s crowd tests before changing the wire, at the short periods of the tests too.

## Denials

*Aborted* comes with position 1's signature of the round's empty summary, which readers of boards already get. *Expired* comes with a signature that the round's replies are gone. Either is then final from one gateway, even against a thief on the client's path.
Without a proof that the client can verify, either needs two gateways, as now. That is so when a table's copies were all lost, which the replicas do not know, or when the client lacks the signer's edition.
*Not included* is about one onion, and a proof would need a Merkle tree over every reply table. So it still needs two gateways. No refusal is final, on either transport. A refused TLS client is rare, because an open connection has its own quota, and overload sheds clients before they upload.

## Overload

The replicas set one **share** for the position in each round. It falls slowly when gateways are behind or rounds commit late. A client draws a number for each block of four rounds, and stays silent in that block if its number is above the share. So a client that is turned away costs nothing but one long request in a block. It sends that to the next gateway, so that one gateway's false share cannot keep it silent.
The draw is a hash of the serial, so a gateway can also enforce it. Partners meet in the square of the share.
If everyone skipped the same rounds, partners would meet more often, but the rounds that ran would have the whole load in the same few seconds. Spreading them would need keys for more than 2.5 periods ahead.

## Two changes for the servers' sake

**Between servers, replies have only position 3's tag,** and so 112 bytes. Position 2 applies ChaCha20 alone. Position 1 keeps its tag, which it adds in the last step, when the reply is already at its shard. The attacks that we tried:

- *A corrupt position 3 marks a reply, and a corrupt position 1 looks for the mark.* The honest position's key stream is secret and is used once, because it logs one set of replies. Its output is uniform whatever came in.
- *The same key stream is used twice.* That needs two different onions with one reply key. The layers on the way in keep their tags, so only an onion's own maker can do it.
- *Position 3 flips a bit of one mailbox's reply, and position 1 flips it back in Alice's.* Her reply opens only if the mailbox is hers. She sends nothing because of that, and garbling that one reply already puts the same question.
- *A stolen gateway sends a false reply.* Position 1's tag fails, so the client goes on asking. That tag depends only on position 1 and the link, which could as well drop the datagram. Position 1 must seal whatever position 2 sent.
- *A reply is changed before position 1 seals it.* Position 3's tag fails, and the line reports *garbled*, as now. An empty reply has that tag too, so it cannot be mistaken for a damaged one.

**A client names its shard,** which is the one on its gateway's machine. The gateway then appends to one log, and reads its replies locally. That also removes the calls that grow with the square of the machines.

| way | result |
|---|---|
| The gateway chooses the shard. | A repeated upload lands in two shards, and the duplicate [shows its bucket](one-shard-per-onion.md). Rejected. |
| A public hash of the onion chooses, and the client goes to that machine. | A TLS client cannot change gateway in each round. Rejected. |
| The client chooses, and puts the shard's number in the first layer's HPKE `info`. | A copy in any other shard fails to open, so no bucket gets a duplicate. Chosen. |

A gateway that takes over from a failed one forwards the onion to the shard that it names. It has a quota for each shard, each with its own draw among prefixes. All gateways' quotas for a shard must together fit in two of its logs.
An onion's ID becomes the hash of its shard's number and its bytes. So no table, log or cache can take a misplaced copy for the original. A datagram client goes back to a gateway that has recovered, as a TLS client does, or the shards would stay uneven.
Clients can now aim at a shard, though still not at a bucket. One shard can get as much as in a flood of the whole network today, at a smaller price, and slow the round as much. Cells are padded by their shard's public length, and noise does not depend on it.

Scattering before the deadline changes nothing that a client sees, so it is not part of version 6.

## What a review found

Someone who had not written this page checked its first version on paper. The lengths and the sums were right. These parts were not, and are corrected above. The corrections have had no second review.

| the first version | the flaw |
|---|---|
| Replies had no tag of position 1. | A stolen gateway could end any client's wait with 112 random bytes, which made the signed denials pointless. The client could not ask again, since position 3's tag depends on the other positions. **That part is dropped.** Position 1's tag takes the place of the Outcome's own, so clients pay nothing for it. P49 must then say that a datagram which fails this tag is no reply. |
| An Outcome's status was not encrypted. | An observer saw whose onion was in the round. Version 5 hides that. |
| Every Outcome used its request's nonce. | A proof changes when an edition changes the signing key. A replayed claim would then get two plaintexts under one key and nonce, which gives away the Poly1305 key. A denial has room for a nonce. |
| A ticket counted back from the round of its issue. | It did not hold that round. |
| An Answer named no round, shard or serial. | The client needs the first to verify keys under a wrong clock, the second to build its onion, and the third for its draw. Noise and shards also take 10 bytes, unless they are packed. |
| A claim could not be told *renew*. | After a revocation, a line that only claims would have heard nothing. |
| The handshake key came with a list of revoked gateways, and had no end. | The list has no fixed length, so padding could not pay for it. A thief of one epoch's key could have offered that handshake key for good, and read every new chain. |
| A handshake every five hours. | A thief follows a chain until its next handshake, which is two to four hours today. |
| A client fetched an edition when the byte changed. | One withheld or failed fetch left it behind, even at an honest gateway. Two gateways that disagreed made it fetch at each change of gateway. |
| A gateway ignored a second claim from one address. | A client that had lost both copies got nothing. Unless the rule goes by ticket, a replay from a forged address also shows whether the client was there before (P35). |
| The last upload was at D − P/50. | That is one instant for everybody. With slow logs, each gateway would get 170 MB at once, which is 1.4 s of a 1 Gbit/s link, 0.6 s before the deadline. |
| E was the latest of eight rounds. | One round of 12 s put the next eight rounds' hedged claims after their commits, and their first retries at 12 s. Changing addresses may add only 0.7 s. |
| Claims were spread over E/4, and over 0.4 s. | At 10,000,000 clients the first takes 31 cores during the mixing. In a slow round the second would take 158, and there are 120. |
| TLS began after a period with no answer. | That included every client that the share had silenced. An overload would have caused up to 9,900 CPU-seconds of handshakes. |
| Foreign shards had a quota, but no draw and no common limit. | Today's logs are sized for a hash's even spread. A small flood that named one shard at every gateway would fill its logs, and that shard's clients may build no second onion (P37 and P38). |
| An ID did not cover the shard. | Gateways and logs fold onions by ID, so a misplaced copy could have stood in for the original. |

These limits remain.

- **A slow round still makes everyone ask.** A client that has heard nothing cannot tell a slow round from two lost copies. The spread only holds the cost to one core of each gateway. So changing addresses can add under 0.7 s only while S is under about 0.5 s, which is 70,000 clients a gateway.
- **Naming the shard makes one attack cheaper.** A foreign shard's quota is about a sixtieth of a gateway's, so a sixtieth as many prefixes can displace the clients of a failed gateway, for that one round. Drop this part if `flood` does worse than it does today.
- **Forward secrecy begins after 12 hours,** and one stolen gateway opens every client's datagrams until then, as now. On the client's path, it can also pose as the gateways for up to seven hours after its revocation, to a client that has not seen the new epoch.
- **Under overload, partners meet in 42%, 20% and 4% of the rounds** when 65%, 45% and 20% of the uploads get in.
- **The cost of a first ticket leaves out the fetch of the edition,** which is a TCP connection and a file. Measure them together.

## What changed when it was built

[docs/protocol.md](../docs/protocol.md) specifies the result, in 52 KB where version 5 took 78. The lengths above all held, and a calm round measured 1,470 to 1,485 bytes.

| on paper | as built | why |
|---|---|---|
| An Outcome's mask uses a key that derives from the client's key and the gateway. | It is blocks 16 and 17 of the request's own key stream. | A request authenticates at one gateway only, so its nonce already differs. That saves an HMAC. |
| Only an Outcome begins with a byte of its request's nonce. | Every response does. | One rule finds a response's request, and a sealed response has 88 random bits left. |
| Padding is sealed. | Zeros follow the tag. | Nothing reads them, and the gateway decrypts 263 bytes in place of 490. |
| A gateway greets each connection. | The client sends a Greeting. | A gateway then only ever answers, and a new chain needs no second message. |
| The signed key is only for datagrams. | Every Welcome has the epoch's statement. | TLS clients must learn of revocations too. |
| Files have a listener of their own. | They share the TCP port, and have their own limits. | No edition and no firewall has to change. |
| A claim gets one Outcome. | On a connection it first gets *pending*. | Otherwise a slow round makes every TLS client dial. |
| *Renew* ends a chain after a revocation. | A bit says *renew soon*, and the request is served. | One status cannot say both, so a revocation would have cost everybody a round. |
| *Not included* has no proof. | A replica signs it for TLS clients. | A second gateway costs them a handshake, just when gateways are overloaded. |
| Stored replies were not considered. | Tables are converted once, by dropping position 2's tag. | Position 2 starts its key stream at block 1, so the first 112 bytes are the same in both versions. The client can compute the dropped tag again. |
| A client sends at most six long requests and nine short ones in a period. | Sixteen of each. | See [the timetable](timetable.md). |

**Wrong guesses.** We expected the client's state machine to halve, and it kept its length. We expected the gateway's own work to be most of a datagram client's cost, and [the kernel's is](batched-gateway.md).

## Claims for onions of version 5

An onion that was sent with version 5 is claimed with shard 65,535 and the ID `SHA-256(onion)[0:16]`. Its reply comes without bytes 112 to 127, which are position 2's tag under position 1's key stream. Compute those again before you check position 1's tag.
