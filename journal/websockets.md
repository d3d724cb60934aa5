# WebSockets at the gateways and table servers

## The problem

[Readers](readers.md) will mostly be in browsers, which cannot open a socket. A gateway needed a transport that they have, with every limit of its TCP port, and at no more than twice
a TLS client's processor time and memory.

## The transport

A prototype measured these in Chromium, against a stand-in server.

| | bytes a round | verdict |
|---|---|---|
| today's TLS inside a WebSocket | 999 | Chosen. The client protocol does not change, the network's own roots still decide, and a CDN cannot join a read's three shares. |
| datagrams in a WebSocket | 1,468 | More bytes, and the table would still need a stream. |
| datagrams by HTTP/2 POST | 1,844 | The most bytes, and about 1.6 times the server's time. |

## The server

| option | verdict |
|---|---|
| `net/http` and `coder/websocket` | Not built. It needs a goroutine and two 4 KB buffers for each client, and a read that times out closes the connection, so it cannot use the gateway's poller. The prototype's stand-in took 36 KB a client without the inner TLS, where a TLS client took 16. |
| a second accept loop, with limits of its own | Not built. Every limit would exist twice, and an overloaded gateway would give handshakes twice their share. |
| `gobwas/ws`, with both listeners merged into one | Chosen. The library parses the request and the frames' headers. `wsconn` decodes in the caller's buffer, and resumes at any byte. The lobby, the slots and the handshakes' turns are the very same objects for both ports. An overloaded gateway counts a WebSocket as two handshakes. |

Three things needed more than that:

- **Pieces.** The gateway limits messages and TLS records, and cannot see that a record came in 300 frames, each in an outer record. A token bucket in `wsconn` does.
- **Proxies.** Every connection has the proxy's address, so one flood would displace everybody. A connection moves to its client's prefix once the request is read. Its first letter is G, so the lobby would have taken it for a desk that reads boards; it now goes by the port. The server of files was overlooked at first ([bug 570](bugs/bug-570-two-limits-missed-the-websocket-port.md)).
- **The traffic gate.** A pong, or the next step of the outer handshake, is sent below the client's gate, and would let a host time its work on secrets. `quiet.Below` gates those writes too.

The outer key exchange is X25519 alone, because the inner one is post-quantum. Its saving was not measured by itself.

## In a browser

`client/websocket` calls the browser's own WebSocket directly. `coder/websocket` can do that too, but its reader chooses at random between a waiting message and the end of the connection,
and a table server hangs up with its last message. That was read in its source, and not tried.

`TestAReaderRunsInABrowser` runs `reader` in Chromium against real nodes. Once, the same reader and a Go one also ran behind nginx 1.22 with the manual's settings. Both took part in rounds and read the table.

## What it costs

Three gateways held 12,000 clients at 8 s rounds, on two cores that also ran the other servers and the clients. The nodes had web certificates of their own, which is the dearer case. Each row ran three times, in turns.
All 36 rounds committed, with every client in.

| | gateways' CPU-seconds a round | their peak memory, MB | CPU for an arrival, ms |
|---|---|---|---|
| 60 clients | 0.41, 0.51, 0.44 | 140, 141, 140 | |
| TLS | 1.27, 1.44, 1.32 | 284, 290, 284 | 1.10, 1.09, 0.98 |
| WebSocket | 1.46, 1.49, 1.35 | 394, 394, 390 | 2.09, 1.97, 1.82 |
| ratio of the medians, above the first row | 1.16 | 1.76 (21.2 KB to 12.1) | 1.81 |

An arrival is nearest to the limit of twice, since it is two handshakes. A proxy takes the outer one away from the node; that was not measured.

## Hostile clients

`TestHostileClients` was run once in each of these ways, on two cores, where CI gives it three. In its second round every client reconnects at once. No run broke a promise.

| clients | all had reconnected after | honest uploads that were due in time and got in | verdict |
|---|---|---|---|
| 4,000 on TLS | 12.9 s | 100% | passed |
| 4,000 on WebSockets | 18.8 s | 91.5%, and 70.3% in the worst round | **failed** |
| 2,000 on WebSockets | 11.1 s | 100% | passed |

The failed run's storm outlasted the period of 15 s. Its clients made twice the handshakes on the cores of the servers, and the run with half as many passed, so the likely cause is processor time. It was not repeated on more cores.
So plan for twice the handshakes in a storm. CI runs the workload with 400 clients, in `TestHostileClientsOnWebSockets`, and the attacks on TLS of `TestListeners` against the new port.

`FuzzRead` compares the frame reader with a plain one, and `FuzzUpgrade` takes the request. They ran on 0.5 and 0.9 million inputs, and found nothing.

## Not done

- Only Chromium was tried, and no phone. A browser has no backpressure, so its dialer closes a connection that is 2 MiB behind, which may be too little for a desk's boards.
- `status` and the alerts do not try the port. `doctor` checks its settings and its certificate.
- The `deaddrop` program does not link the dialer, which would be a seventeenth module beside a source's keys.

The workload for those costs had `clients = 12000`, `period = "8s"`, `noise = 600`, `capacity = 16000`, `tls_share = 1.0` and `table.servers = 0`, with `websocket_share` at 1.0 or 0.0. The first two figures leave out what a gateway with 60 clients takes.
