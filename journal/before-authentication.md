# Limits before authentication

**Problem.** Testing from outside showed that anyone could exhaust a server's or a messenger's memory. Go's `crypto/tls` parses a
certificate of up to 256 KiB before it calls any of our code, and one that names 130,000 empty URIs takes 25 MB once parsed. After the
handshake it buffers handshake messages and processes key updates without returning to its caller, so our limits on frames never saw them.
It also answered P-521 hellos, at 3.6 ms each.

**How it got past.** We limited and fuzzed our own parsers, and trusted the TLS library with its own. The listener limited the number of
handshakes, but not the size of one. The gateway limited the hello and nothing after it. Every hostile client in the tests used
`crypto/tls` with an ordinary certificate, so none could send these messages. No test played a hostile server with an expensive certificate.

## The design

`internal/host/connlimit` makes every TLS connection, and `TestNoOtherPackageMakesATLSConnection` fails if other product code does.

| limit | value |
|---|---|
| bytes from the peer during the handshake | 5 KiB |
| bytes afterwards that are not application data | 256 in the connection's life |
| key exchange | X25519MLKEM768 or X25519 |
| the peer's certificates | two, Ed25519, 768 bytes each, with no URI, OCSP response or timestamp |
| a gateway's connections that send records over 2 KiB | 256 at a time |
| handshakes at a worker's, a replica's or etcd's port | 512 from known addresses, on half the processors; 512 from others, on one |
| metrics and profiles | 32 connections, 50 requests a second |
| the chat page | 64 connections that have not shown its secret |

The type of a TLS 1.3 record is encrypted, so the second limit works by subtraction: what the record headers announce, less what `Read`
returned. That needs no buffer, copy or extra system call.

## Options that lost

These were reasoned about, and not built.

- **Only a byte budget of 8 KiB for the handshake.** A corrupt position could still sign a certificate that takes 800 kB once parsed, and keep
  2,048 connections open with it. So the shape of certificates is checked too.
- **A budget for each `Read`.** A peer could send one byte of data between bursts of key updates.
- **Leaving chain verification on the dialling side to `crypto/tls`.** It tries up to 100 signatures, under keys of the peer's choice, before
  our check runs. `connlimit.Client` runs the same `x509` verification itself, after the check.
- **Refusing every record over 2 KiB at a gateway.** The protocol lets a client send many frames in one write, and existing tests do.

These were built, and failed.

- **An equal share of the handshake queue for each address** (146b0f4). A corrupt position that had authenticated from over 512 addresses
  displaced a real peer. Known addresses are now grouped by organisation.
- **Always displacing the flood's own connections** (146b0f4). With 1,000 sockets from the nodes' own address, as behind a NAT, a real peer failed
  to connect 18 to 25 times in 15 s. For its own organisation's addresses the listener now accepts no faster than it answers.
- **Holding back only for connections that wait for the processor.** One real handshake was still lost. We did not trace it; the likely cause
  is that it had just arrived or had just been answered. With 500 ms of grace for those, none was lost in five runs.

## Figures

`DEADDROP_SLOW=1 go test ./internal/lab/flood` attacks four real processes at once for two rounds of 10 s. The nodes and the attacker shared
five cores. The old code is 6b1ba5f. Each cell is the growth of peak resident memory in MB, before → after, in one run. Every round committed,
on the old code too, since the machine had the memory.

| attack | worker | replica | etcd's port | gateway |
|---|---|---|---|---|
| 256 KiB certificates (100 sockets before, 500 after) | 3,014 → 50 | 2,422 → 24 | 2,283 → 29 | 6 → 20 |
| certificates that fit in 5 KiB, 500 sockets | 160 → 77 | 53 → 49 | 66 → 45 | 20 → 21 |
| 200 valid 256 KiB certificates, kept open | 3,620 → 21 | 4,224 → 7 | 4,366 → 5 | 1 → 0 |
| 2,000 unfinished handshake messages | 664 → 36 | 780 → 9 | 780 → 9 | 760 → 1 |
| P-521 hellos, 500 sockets | 59 → 45 | 29 → 16 | 33 → 17 | 8 → 10 |
| ordinary hellos from 1,000 addresses | 106 → 53 | 38 → 23 | 41 → 25 | 21 → 22 |

The old code got fewer sockets in the first row to spare the machine. A gateway asks for no certificate. A worker lets 32 MB of garbage
gather before it collects.

- Real peers failed to connect 6 and 23 times in the last two attacks on the old code, and never on the new.
- A P-521 hello cost a server about 1.6 ms, and now costs about 0.06 ms to refuse.
- A messenger with 200 lines, all answered with the large certificate, grew by 2,468 MB before and by 4 MB after.
- 12,000 idle clients took a gateway 288 MB before and 291 MB after.
- `BenchmarkBulk`, six alternating runs on loopback: a median of 1,931 MB/s without the limits (1,916 to 2,041), and 1,913 with them (1,887 to 2,030).

## What is left

- **A gateway serves anyone,** so an attacker can cost it what clients do, up to its limit on connections: 24 kB each when idle, and 30 kB when
  stalled after the hello. Its handshake queue takes no account of addresses, since Tor's users share theirs.
- **A corrupt position may keep 2,048 authenticated connections** to a node. They took 92 MB when idle, and would take more with long records.
- Accepting and closing sockets is outside the turns, and so is the kernel's work. Floods of 10,000 connections a second took about 0.6 cores.
- A peer whose address is neither in the description at start-up nor seen before shares the queue of unknown addresses. A flood from over 512
  addresses can displace its first handshake.
