# Tickets and datagrams

Built in fc8e2a2. The results at full size are in [gateway-results](gateway-results.md).

## The problem

A TLS connection for each client cost about 250 µs a round and 36 KB: two thirds of the servers' CPU and four fifths of their memory. It also
failed at full size, in a burst at the deadline and when everyone reconnected. A client sends one small message a round and gets two back, so it
does not need a connection. The plan was to follow Network Time Security: one TLS handshake gives a ticket, and the rest is stateless UDP.
[QUIC](quic.md) lost, and TLS got [a cheaper path](cheap-tls.md) of its own.

## Where we left the plan, and why

| the plan | what we built | why |
|---|---|---|
| The new ticket and the next announcement come with the Outcome | They come with Accepted | That moves two thirds of the bytes and of the cryptography out of the time after the deadline. Accepted is reliable anyway, since a client without it sends its upload again. And in a stall no Outcome comes, so tickets would go stale |
| Both ends export the client's key from TLS, and step it forward | The gateway draws a new key for every ticket, and sends the two together | A thief who misses one datagram loses the client, where a stepped key would be his for good. TLS clients need tickets too, for admission, and now get them by the same code. It costs 32 bytes a round |
| A ticket key that all gateways share | Any replica may make a key, the others copy it, and gateways take them from all three | No agreement is needed, so it works in a stall, and no secret enters etcd. The key derives from a salt on the replica's disk and the signing key, so restarting the whole position causes no handshakes, and a seized data folder gives nothing |
| Editions are published hours ahead, and emergencies are announced separately | Every ticket names the newest edition and its first round | One mechanism. A client handshakes at a random time before it needs the edition |
| A receipt names the shard | No receipt | Since [an onion has one home shard](one-shard-per-onion.md), its ID says where its reply is. A claim used to cost a search of every shard |
| Gateways send Waiting ten times a period | Gateways only answer | They hold no connection to send it on, and a client has to ask anyway to find a dead gateway. TLS clients now do the same, so the reminders are gone |

Nonces are random, under XChaCha20-Poly1305. A counter cannot work for gateways that restart and share keys. All the cryptography of one client's
round, with the repeated outcome, takes 3.1 µs (`ticket.BenchmarkRound`), so we did not try anything faster.

## Amplification

A request is always 576 bytes. An address that no ticket was sent to has that much credit, and the gateway keeps enough of it back for the
outcome. Such a client gets Accepted and a ticket, but has to poll for the announcement. Padding requests to cover that too would take 800 bytes,
and cost every client 19 MB a month to save a few clients one exchange. We considered taking the IP address alone as proof, as QUIC does, and did not:
behind carrier-grade NAT, the same address with another port is another person.

## The cost is in waking up

At one gateway's real pace, 5,500 requests a second, each request arrives alone. `udp.BenchmarkTrickle` reads and answers them, with no other work:

| sockets | pause between reads | CPU for each request |
|---|---|---|
| golang.org/x/net (1cc2b5f) | 5 ms | 29 and 32 µs |
| the same | 20 ms | 19 µs |
| blocking descriptors | 5 ms | 12 and 12 µs |
| **blocking descriptors (dfdefb8)** | **20 ms** | **5 and 8 µs** |

The library version alone used up the whole budget of 30 µs. Go's poller wakes a thread for every datagram, whether or not anyone is waiting for it,
so pausing the reader saved little. That is why the package makes the two system calls itself. The pause makes no upload late, because the kernel
stamps each datagram when it arrives, and the reader does not pause when it finds half a batch or more.
