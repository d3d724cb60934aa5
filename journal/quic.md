# QUIC for clients

**The problem.** A client sends one small message per round and gets two back. We plan stateless datagrams under a ticket, at a cost of at
most 30 µs per round and 1 KB for each client. QUIC would give us encryption, retransmission and address changes from a maintained
library, so we measured it before writing a protocol of our own.

**Method.** The program is in 84fc6ad (removed again in 152ca91), and uses quic-go 0.66.0. The method is
that of [cheap-tls.md](cheap-tls.md): 15,000 clients in a second process, a server on two cores, loopback, and 267 bytes up and 156 and 540
down in a round. Each column is one round of a real 30 s.

The settings favour QUIC. There are no keep-alives (the idle timeout is five minutes), no path MTU probes and no session tickets, and
the stream is opened once and kept. Keeping a NAT's mapping alive would add packets. Acknowledgements are quic-go's own, and are counted
in both CPU time and bytes. The final replies are paced at about 10,000 a second. The server has one goroutine for each connection in addition to
quic-go's, since its API has only blocking reads.

| for each client | QUIC datagrams | QUIC stream | TLS, goroutines | TLS, event loop |
|---|---|---|---|---|
| resident memory, KB | 66.8 | 66.9 | 21 to 22 | 13 to 14 |
| live heap + stacks, KB | 30.0 + 10.3 | 32.2 + 12.3 | 8.2 + 4.2 | 7.2 |
| goroutines | 3 | 3 | 1 | 0 |
| CPU time per round, µs | 495 | 400 | 205 to 218 | 47 to 62 |
| the same when all upload within 2 s | 181 to 213 | not run | 42 to 50 | 29 to 30 |
| one garbage collection, µs | 33 | 36 | 10 to 13 | 3 to 4 |
| handshake, server's CPU time, µs | 721 | 734 | 374 to 425 | 361 to 373 |
| packets per round, up + down | 3 + 3 | 3 + 2 | not measured | not measured |
| UDP payload per round, bytes up + down | 354 + 776 | 357 + 756 | | |
| with IPv4 and UDP headers, both ways | 1,298 | 1,253 | | |
| handshake, UDP payload up + down | 4,029 + 2,168 | 4,058 + 2,176 | | |

QUIC does not retransmit datagrams, and one of the 15,000 uploads did not arrive in that run.

**Decision.** QUIC is rejected. It costs three times the memory and twice the CPU time of the TLS design that we are replacing, and 2,000,000 clients
would need about 130 GB. A connection also lives in one process, so a client would still need a handshake to leave a dead gateway. Its
traffic is modest, at about 110 MB a month, but that is not the cost that we need to cut.
