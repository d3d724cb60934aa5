# Two HTTP/2 connections to each peer

*Later:* [frames of our own](framed-calls.md) replaced HTTP/2, on the same two connections.

**The problem.** Servers called each other over HTTP/1.1. A call that waited had a TLS connection to itself, and cancelling a call closed it. The design is made of long polls and hedged requests,
so lateness caused handshakes, and handshakes caused lateness. A cold start of 60 workers on six cores made 112,000 to 133,000 dials a round and never committed, although a build with
timers twenty times as long ran the same rounds in a second. Bugs [36](bugs/bug-36-dials-to-a-silent-peer.md), [127](bugs/bug-127-starved-gateway-pings.md), [183](bugs/bug-183-overload-after-a-partition.md)
and [184](bugs/bug-184-hung-disks-on-busy-processors.md) had this cause, and each fix had added a limit on dials.

**The decision.** Each node has two HTTP/2 connections to each peer, from `net/http`, and opens them when it starts. Endpoints whose messages can exceed 8 KiB use one, and pings and the rest use the other.
A handshake happens only when a connection has closed or is silent, and then one at a time. The limit on unanswered dials, shared probes, the timer that forgave a late node, pings and calls
that outlasted their callers, and the client's starved mode are deleted. [hedge-budget.md](hedge-budget.md) covers hedging.

## Bulk data

Calls for pieces are the ones that wait, are hedged and are cancelled, so they could not simply stay on HTTP/1.1. We built two designs.

- **HTTP/2 on a connection of its own,** with long frames and a window of 64 MiB.
- **Wait, then fetch.** The call waits on the multiplexed connection and gets a ticket. It then fetches the answer on one of two HTTP/1.1 connections. This was built only as far as a
  benchmark needs, in commit 9d3ab75a, and the next commit removed it.

The table gives the processor time of one call at both ends together, as the range of three runs. They ran over TLS on loopback, on four cores of a busy machine (`go test -bench . ./internal/server/rpc`).
The calls were made one at a time, so the short ones include threads that wake and spin. Bare TLS has no protocol at all, and is the floor. Every row allocates a new buffer for the answer.

| | empty, µs | 64 KiB, µs | 1 MiB, ms | 16 MiB, ms |
|---|---|---|---|---|
| bare TLS | 12 to 13 | 104 to 131 | 1.93 to 1.95 | 34 to 36 |
| HTTP/2, frames of 16 KiB | | 614 to 648 | 4.9 to 5.4 | 62 to 70 |
| HTTP/2, frames of 64 KiB | | 514 to 534 | 3.7 to 3.9 | 49 to 51 |
| **HTTP/2, frames of 256 KiB** | 211 to 239 | 525 to 555 | 3.2 to 3.4 | 43 to 47 |
| HTTP/2, frames of 1 MiB | | 532 to 597 | 3.3 to 3.6 | 45 to 46 |
| wait, then fetch | 528 to 622 | 768 to 853 | 3.3 to 3.6 | 38 to 40 |

So a byte costs 2.1 ns at the floor, 2.3 ns by fetching and 2.7 ns over HTTP/2. A cancelled call costs 0.16 to 0.18 ms, and a new connection with its first call 2.9 to 3.1 ms.

**We chose HTTP/2 with frames of 256 KiB.** It is the cheaper design up to 1 MiB, and the n² cells of a position are of that size or less. Fetching saves 7 ms of processor time on a piece of 16 MiB,
but those pieces cross the 80 ms links, where its second round trip would add 0.32 s to every round. It also cannot cancel a transfer that has begun. Longer frames gained nothing, and each end keeps a buffer of a frame's length.

**What is left for later.** The remaining 0.6 ns a byte is three copies inside `net/http`. Only a connection with framing of our own could read straight into the piece's memory. We did not build that, since
the other 2.1 ns (TLS, the kernel and fresh memory) is the larger part. An answer's buffer is allocated in one place, `readAnswer`.

A connection takes 55 to 62 kB at both ends together. After an answer of 64 KiB it keeps 200 to 230 kB, and after one of 1 MiB 320 to 510 kB. By calculation, 100 machines in each position have about
210,000 connections, which is 12 GB before any data and 630 CPU-seconds at the start. That is 40 MB and 2 s for each machine, and matters only when one host plays them all. Over half of them lead to other positions,
since any worker may need any other there. `node/peers.go` is the list to shorten. A connection that is left out is opened by its first call.

## Smaller decisions

- **Two connections, and not three.** Pings could have had one to themselves, so that no other call's lost packet delays them. That would be half as many connections again. Instead they share with calls of
  at most 8 KiB, of which two workers exchange almost none. A ping's timeout already allows for one retransmission. We did not measure the difference under packet loss.
- **HTTP/2's own ping timeouts only clean up.** To find a dead connection in seconds they would have to run on all idle connections, which is 40,000 pings a second at 100 machines. They would also close the
  connections of a peer that is only overloaded, which starts the storm again. So only a connection with an unanswered call is pinged. If it stays silent, a replacement is dialled, and the one that answers first is kept.
- **Quiet is not silence.** Our first plan was to call a connection silent 4 s after an unanswered call. But a call that is cancelled before its first heartbeat gets nothing either, so a hung disk
  would still have cost handshakes. Hence the ping, and `TestCancelledCallsCostNoHandshake`.
- **Broadcasts still let their slower calls finish,** for 2 s. That looked like one more way to keep connections. But some broadcasts are writes, such as the shares of a secret, and must also reach the replicas beyond the quorum.
- **No table of headers.** With one, a call's length would depend on the calls before it. The wiretap in `test/privacy` now accounts for every TLS record and every frame.
- **A corrupt position** was limited by its 2,048 connections, which now would allow two million streams. So its open calls are limited to 2,048 as well, and its bytes to 1 MiB a second.
  As a server it may send what was asked for, and 64 KiB a second beyond that.
- **A request's body had no timeout, and heartbeats were accepted at any rate.** A body must now bring 64 KiB in 10 s. The limit on heartbeats is on their average rate, because those of a long delay arrive together.

## What went wrong

- The first version flushed each answer to another position, so that it would count until it had left. `net/http` then omits the length of an empty answer, and callers refused every ping across positions.
  No calm run showed it, and nor did the simulator, which has no HTTP. The test of the limit on open calls found it.
- The client of `net/http` writes a line to the standard logger for each frame of an unknown type. A corrupt peer could have filled a node's disk that way, so nodes now discard that logger.
- The wiretap at first waited for the end of each stream. A caller that has its whole answer may reset the stream sooner, so it now goes by the stated length.

## Runs on real processes

All ran once, on a machine whose other cores were busy.

| run | commit | cores | result |
|---|---|---|---|
| `empty`, with 3, 3 and 60 workers | 31109505 | 4 | All five rounds committed, the first in 1.6 s and the slowest in 2.0 s, with no violation. A round had 53,984 calls and no handshake, and took 29.5 CPU-seconds. |
| `all-restart` | just before 23ff0c45 | 2 | No violation. The round in which everything lost power committed, after 20.6 s. The next aborted, and the one after it committed in 0.8 s. The second cut, of 20 s at position 1, cost two rounds, and the next committed. |
| the audit's plan `calls`, seed 1, 1,000 clients | the same | 4 | All nine rounds committed, with no violation. |
| `TestCorruptNeighboursCannotExhaustAPilotsWorker` | the same | 4 | Passed, with a peak of 1,654 MiB. |
| `TestEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts` | the same | 4 | **Failed,** with 11 violations of the kind *undelivered*. Clients had just begun to wait for a second gateway's denial, and the checker did not know that yet. |
| `TestADeepOverloadDelaysOutcomesAndLosesNone` | the same | 4 | **Failed,** with 580 of the kind *refused included*, in the first round after the overload. By reading, the checker took the refusal of a lapsed ticket for that of a later upload. Commit cee28ddd changed that. |
| those two tests | cadb7796, with only this change | 4 | Both passed, with no violation. |
| `empty`, now with the roster | 840900f6 | 4 | All five rounds committed, the first in 4.1 s, with no violation. There was one handshake in four rounds. A round had 58,173 calls and took 52.1 CPU-seconds. We did not trace that rise, or the handshake. |
| `TestFaultsInShortRounds`, `TestFloodsCostNoRoundAndLittleMemory`, `TestEveryTLSUploaderLearnsItsOutcomeWhileAnOverloadLasts` | 840900f6 | 4 | All passed. |
| `TestBugADeepOverloadDelaysNoBoardAndNoOutcome` | 840900f6 | 4 | **Failed:** 1,267 senders had stopped asking without an outcome. |
| the same | cadb7796, with only this change | 4 | Passed, with its two expected failures. |

We did not run the plans `hung` and `standard`, in which bugs 184 and 183 were found.

## What it costs a calm round

Commit 0cfed778, with the fix for pings, and its parent ran alternately on 32 cores of their own. They had 500,000 onions with `--direct`, nine machines in each position, full noise and a period of 10 s.
The host was uneven, and the ranges of time overlap. In the one pair that the host did not disturb, which is the second, the new transport took 5% more processor time and was 3% slower.

| three runs each | CPU-seconds a round | slowest round, s | peak memory, GB |
|---|---|---|---|
| HTTP/1.1 | 101.2, 94.0, 101.9 | 2.70, 2.51, 2.73 | 6.8, 6.5, 7.0 |
| HTTP/2 | 109.5, 98.6, 100.8 | 2.89, 2.59, 2.66 | 7.0, 7.3, 7.4 |
