# The onion, and the page that specifies it

Written afterwards, from the history. The format was chosen by argument before any code; no other was built.

**The problem.** 256 bytes must hold three layers, a mailbox and a message. The same bytes must come out when a position makes its noise
again, and someone else should be able to write a client.

**Choices.**

| question | chosen | why |
|---|---|---|
| the layers | HPKE (RFC 9180, base mode), not a construction of our own | Any HPKE library can write a client, and `crypto/hpke` is an oracle for our code. A layer is 48 bytes: 256 = 3 × 48 + 16 + 96 |
| the cipher | ChaCha20-Poly1305 | Every key is used once. In earlier measurements 208 bytes under a fresh key took 0.32 µs, and 1.3 with AES-GCM |
| the replies | sealed under a key exported from each layer | No second key exchange: 144 = 96 + 3 × 16 |
| what a layer is bound to | the network, round, position and the hash of all three round keys | An onion made under one set of keys must not open under another |
| the body | sealed end to end, with a key for each direction | With one key, the XOR of two bodies tells a real pair from noise |
| an onion that does not open | left out, and answered with bytes from the round's secret | Otherwise any client could abort a round |

**What it cost.** In earlier measurements an open and export by `crypto/hpke` took 85 µs, and that package cannot be given its ephemeral
key. So the key schedule is ours ([pure-round.md](pure-round.md)), and in the end the ciphers too: 5.8 µs an open ([x25519.md](x25519.md)).

**Do the choices matter?** Without the key set's hash, an onion made under another set came out of every position
([attacks.md](attacks.md)). With one body key, a bit of the bodies' XOR was set in 0 of 1,000 real pairs and 713 of 1,478 noise pairs
([statistics.md](statistics.md)).

**Is the page enough?** `internal/lab/reference` is a second client, written from [protocol.md](../docs/protocol.md) alone, that
imports nothing of ours (4caf34e). It is held to the vectors, and runs against the real program. It showed gaps in the page (2f785a1), and
that a description's `NOISE = 60` was read as `noise`.
