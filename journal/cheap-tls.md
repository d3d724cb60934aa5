# A cheaper TLS path

*Later:* the event loop let one address stall every client. [Goroutines that wake together](gateway-cpu.md) replaced it.

**The problem.** In earlier measurements of the whole gateway, a TLS client cost about 250 µs of CPU time per round and 36 KB. Each
connection had a reading goroutine, and each write started another. Clients behind Tor or a firewall that blocks UDP stay on TLS, so the
goal was to halve both figures. The cost went unnoticed at first because the one-machine benchmark bypassed the connections.

**Libraries.** Neither of the two that we inspected fits.

- nbio 1.6.8 does TLS with its own fork of `crypto/tls`. That would bypass `connlimit`, and would not get Go's security fixes.
- gnet 2.9.7 has no TLS.
- Neither calls `recvmsg` or sets `SO_TIMESTAMPNS`, so neither can say when an upload reached the machine. Below `crypto/tls` they would
  replace only the epoll calls, and we would still need the adapter, the limits and a fallback for the simulator.

So the package `eventloop` calls epoll itself, and uses the standard `crypto/tls` unchanged.

**Method.** The program is in b4e5255 (removed again in 0adb399). A server on two cores holds 15,000 real
TLS connections, made through `connlimit` by a second process on two other cores, over loopback. In a round each client sends 267 bytes at
its own time, evenly spread, and is answered with 156; then all are sent 540. TCP keep-alives are off. CPU time is the server's, user and
system, and memory is its growth in resident set, which leaves out the kernel's sockets. "Goroutines" copies the structure of the old
gateway's reading and writing, without its other work. The machine was shared. Each figure is one run.

| design | µs per client in a 30 s round | µs when all upload within 2 s | resident KB | live heap + stack, KB |
|---|---|---|---|---|
| goroutines | 218, 213, 205 | 42 to 50 | 21.4 to 22.1; 25.9 after 15 rounds | 8.2 + 4.2 |
| goroutines, `GOGC=25` | | 54 to 60 | 18.0 | 8.2 + 4.2 |
| event loop, no batch delay | 143 | | 13.6 | 7.2 |
| event loop, 5 ms | 76 | | 13.7 | 7.2 |
| **event loop, 20 ms** | **47, 62, 57** | 29 to 30 | 12.6 to 13.9; 13.6 after 15 rounds | 7.2 |
| **the same, `GOGC=25`** | | 26 to 34 | **9.8** | 7.2 |
| 20 ms, TLS buffers dropped | | 26 to 28 | 8.9 | 4.2 |
| the same, `GOGC=25` | | 29 | 5.9 | 4.2 |

One full collection costs a further 10 to 13 µs per client with goroutines, and 3 to 4 µs with the loop. Go runs one at least every four rounds.

**CPU time goes to waking up.** We expected that removing the goroutines would be enough, and it saved only a third. The same exchange costs
the old design 210 µs when uploads are 2 ms apart and 46 µs in a burst, so most of the cost is that of waking an idle thread for each upload. The
poller therefore sleeps for `BatchDelay` once it has caught up. That delays a receipt by up to 20 ms, and does not make an upload late,
because lateness is judged by the kernel's timestamp. A busy machine has less to gain: in a burst the loop saves only about a third.

**Memory is mostly `crypto/tls` and the collector's headroom.** Of the loop's 7.2 KB, 3.5 are two buffers that grew to hold the ClientHello and are
never released, 1.8 are the two AES-GCM states, 0.9 is `tls.Conn`, and about 0.3 is this package. A handshake allocates about 49 KB, so
connecting fills the heap up to the collector's goal, which is twice the live heap by default. The loop alone thus saves about 40%, and
needs `GOGC=25` to save half. That setting made a handshake cost 406 µs in place of about 370.

**Rejected: dropping those two buffers by reflection.** It saves 3 KB of live heap, but it writes to private fields of `crypto/tls` through
an unsafe pointer, and the goal is met without it. Writing our own record layer would save more, and was not tried for the same reason.

**Timestamps can mislead in both directions.** The kernel keeps the later timestamp when it merges segments, so an upload that is followed
by more bytes during a backlog looks later than it was. And a peer can send its last segment early and hold back the others. So the loop
never reports an arrival before the last time at which it had served every ready socket, which is at most 0.2 s ago unless it has a backlog.
Intake must still close by the gateway's own clock, after `Loop.Sync`. The limit is tested with bytes that the poller could not yet see, and
not with reordered segments.

**A defect that the tests found.** `Loop.Close` closed a connection that had just been detached, if its handler had not yet returned. The test
of `Detach` failed under the race detector with "use of closed network connection".
