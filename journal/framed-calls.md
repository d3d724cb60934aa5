# Frames of our own, in place of HTTP/2

## The problem

[HTTP/2](multiplexed-connections.md) ended the storms of handshakes, but made [a calm round](calm-round.md) 12% slower. A byte cost 2.7 ns at both ends together, where TLS with large buffers and no protocol
had cost 1.55 in a prototype. In a profile of 300,000 clients, TLS, HTTP, the kernel's TCP and the scheduler took 14 of the 51 µs that workers and replicas spent on a client.

## The options

| option | what we knew | built? |
|---|---|---|
| tune HTTP/2 further | Its frames were already 256 KiB. The rest is three copies and several goroutines inside `net/http`. | no |
| wait, then fetch (9d3ab75a) | 2.3 ns a byte, but a second round trip on each long link, and short calls cost over twice as much | earlier |
| a library of streams, such as yamux or QUIC | Reasoned only: a stream has a window and so a buffer, which is the copy and the goroutine that we wanted to lose. Our limits would still have to be written on top. | no |
| our own AES-GCM records | 1.13 ns a byte in a prototype. That would save about 1 µs a client, for a record layer that nobody has reviewed. | no |
| **our own frames inside TLS** (4b119151) | below | **yes** |

Our calls need less than streams offer. A caller states the longest answer that it takes, and a handler reads its request at once. So every message has memory waiting for it, and needs no window.
`rpc/multiplex` has six kinds of frame, which [docs/api.md](../docs/api.md#frames) lists. Handlers still see `net/http`'s types, which cost almost nothing, so the simulator and the tests' fake peers did not change.

## What it gains

These are microseconds of processor time for one call, at both ends together. They ran over TLS on loopback, on six cores of a busy virtual machine with AMD EPYC cores, alternately, three times each
(`go test -bench . ./internal/server/rpc`). Every row allocates a new buffer for the answer. The short calls are mostly threads that wake and spin.

| | empty | 64 KiB | 1 MiB | 16 MiB | cancelled |
|---|---|---|---|---|---|
| HTTP/2 | 272, 245, 272 | 527, 466, 502 | 3,245, 3,098, 2,875 | 45,836, 44,813, 41,158 | 178, 152, 166 |
| frames | 137, 123, 115 | 255, 245, 209 | 1,598, 1,696, 1,533 | 24,116, 24,174, 23,359 | 126, 131, 126 |

So a byte costs 1.4 ns in place of 2.6. A connection takes 32 kB at both ends together in place of 64, and after an answer of 1 MiB 63 kB in place of 493.

In whole rounds, this change by itself took 11% to 15% off the processor time, and 8% to 20% off the latency. [round-memory.md](round-memory.md#what-each-step-gains) has the runs.

With 80 ms between positions and 300,000 clients, the worst rounds took 2.43, 2.28 and 2.38 s before and 2.19, 2.29 and 2.47 s after, so no gain showed. The servers used 15.4, 14.4 and 15.9 CPU-seconds a round, and then 13.2, 13.9 and 14.1.
That delay came from the test bed's proxies, which shared the six cores, and whose tap now takes a whole answer before it passes it on. **No real long link has been tried.**

`workloads/empty.toml` starts 83 nodes cold. On six cores, with the later changes and version 6, its first round with clients committed in 0.59 s, and the next two made no handshake. It ran once.

## Smaller decisions

We did not time these one by one.

- **Buffers lie below TLS, and are borrowed.** `crypto/tls` makes a system call for each 16 KiB. A socket now takes a buffer from a pool only while bytes pass, and moves about 128 KiB in a call.
- **A short message is written by its own goroutine,** with a write that cannot block. Only what the socket refuses goes to another goroutine.
- **One heartbeat stands for all of a connection's calls,** and all are sent on one tick of the clock. It carries the number of the last call that the server has. Without that, the old calls' heartbeats would
  keep a new call alive behind a one-way partition.
- **Loss probes are frames of the connection,** and no longer the end of a body. The caller needs no code for them.
- **An answer is copied once more than it must be,** through 16 KiB of cache. A read straight into its memory could not be interrupted when the call is cancelled, and [that memory is reused](round-memory.md).
- **A request's body is never interrupted.** The handler can then read it from the connection itself, after it has checked the endpoint's limit. So a body that stops now ends its connection, and not only its call.
- **Another position's connections are not read ahead,** since they are read slowly and would each keep a buffer. One that leaves its answers unread still holds up to 196 KiB, for 15 s at a time.

## Wrong guesses

- **We expected busy cores to favour the new design, and they do not.** With every core computing, five answers of 16 MiB took 0.37 to 0.42 s over HTTP/2 and 0.38 to 0.40 s in frames, and an empty call took 22 ms in both.
  Go looks at the network only every 10 ms while it has goroutines to run, and each look empties one socket buffer. We left that alone: if an input is late, cores fall idle and the looks become prompt.
- The first profile of a whole round showed no gain at all. Compilers were sharing the machine, and only the alternating runs showed the difference.
- **Replicas' time is not in their calls.** An idle replica uses about 2% of a core, mostly to wake for Raft's ticks. With one thread (`GOMAXPROCS=1`), nine replicas used 1.14 CPU-seconds in a round of 8 s in place of 1.55,
  and with two threads 1.45, in one run each. That is about 1% of a full round, and one thread would make Raft wait behind handshakes, so we did not take it.

## Tests that were replaced

| deleted from `rpc` | its successor in `multiplex` |
|---|---|
| `TestARequestWhoseBodyStopsIsRefused` | `TestARequestWhoseBodyStopsEndsItsConnection`, with the same time limit, for short and long bodies |
| `TestAFloodOfHeartbeatsFailsTheCall` | the test of the same name, with the same limits |
| `TestLossProbesDelayNothingAndKeepTheConnection` | `TestLossProbesFollowOnlyAnAnswerThatAskedForThem` |
| `TestAPeerCannotHoldACallOpenByWithholdingProbes` | None is needed, since no call waits for probes. `FuzzAnswers` checks that a call ends whatever is sent. |
| `FuzzResponse` | `FuzzAnswers` and `FuzzRequests` |

The wiretap in `test/privacy` now predicts each message's exact bytes, where it had compared messages with each other. `TestCorruptNeighboursCannotExhaustAPilotsWorker` left answers unread by closing HTTP/2's window.
It now reads 200 kB a second, which is too slow to finish and fast enough to keep the connection.
