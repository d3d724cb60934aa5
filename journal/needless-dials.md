# Dials without a fault, and a TLS client's packets

## The problem

On [thirty machines a position](reference-cluster.md#leads), TLS handshakes took a ninth of a machine's server time in a round with no fault. A handshake takes 14 packets and up to 1.6 ms, which is as much as ten calm rounds of that client.
On six machines with 33,000 TLS clients each, a calm round had about 1,000 dials a machine. One in which the probe had called a healthy machine slow had 7,000, and the gateways took 107 CPU-seconds in place of 61.

## A TLS client's packets

`streams.BenchmarkPacketsOfARound` counts these on real sockets.

| exchange | to the gateway | to the client |
|---|---|---|
| the upload | the upload, and an acknowledgement | an acknowledgement, since the Answer waits for a batch, and the Answer |
| the check of the link | the claim, and an acknowledgement | *pending*, and until now an acknowledgement |
| the outcome | an acknowledgement | the Outcome |
| in all | 5 | 4, and it was 5 |

Linux stops delaying acknowledgements once a response has been late, as every Answer is. The gateway now turns that on again after each write.
**Real clients also sent TCP keep-alive probes,** which by Go's default is about two more packets in each round. The load generator had them off, so no run showed it. They now begin only after a minute of silence. Turning them off [was wrong for long periods](bugs/bug-830-no-keep-alive-in-a-long-period.md).
The floor is six packets without the check, but nothing else [finds a silent gateway in time](silent-gateways.md).

## Why clients dialled

The figures are for each client, in the model of `core/lateness_test.go`: 18 full gateways, S = 2 s and E = 7 s, and one run each.

| case | claims | dials before | dials after | change |
|---|--:|--:|--:|---|
| calm | 1 | 0 | 0 | |
| 1% loss | 1 | 0 | 0 | |
| the round is 3 s later than E | 2.2 | 0 | 0 | |
| it is 7 s later | 3.1 | 0 | 0 | |
| the check is answered after 3 s | | 2 | 1 | A silent home that responds after all gets its place back |
| uploads are accepted 1, 2 or 3 s late | | 0.21, 0.49, 1.18 | 0.16, 0.35, 0.90 | The same |
| 3 s late, and the gateway says *pending* | | | 0 | A full gateway says so over TLS for a second after each late confirmation, and the client does not repeat the upload there |
| a datagram client's Answers are all lost | | 0.61 | 0.23 | The last round's reply calls off the dial |
| the gateway is called slow, by calculation | | 2, and 2 more for each try at home | 0 | It keeps TLS clients up to an eighth of its quota |

**So neither loss nor a late round was the cause, which we had guessed.** It was the probe's steering and late acceptance. Those dials come in the last seconds before the deadline, and the repeated onion has to wait for the same logs.

A gateway that is cut off from its logs must stay silent, so that its clients leave. That is why *pending* needs a fresh confirmation, and so misses the first seconds of a sudden delay.
Its cost is that a gateway which falls silent just after saying it keeps that client out of the round. A connection that is reset still makes the client upload elsewhere.

A claim that waits behind the gateway's first copies now also gets *pending*, as it did only in an overload.

## Handshakes after a lost zone

On six real machines, the survivors served about a tenth of the displaced clients' handshakes before the commit, although 25 to 45% of their cores were idle. [Handshakes gave way](handshakes-last.md) while more threads were runnable than there are cores,
and `vmstat` showed up to 18 runnable threads in seconds that were a fifth idle. They now give way while the cores have been idle for under an eighth of the last 50 ms.

### Dials that multiplied

The next real run had those changes. Its calm rounds had about 1,000 dials a machine, but its lost zone was no better: the TLS clients took 29.9 s, on hosts that withheld up to 60% of two machines.
Each survivor got 57,000 dials for 17,000 displaced clients, and finished about 20,000 handshakes. The rest were hedges and retries that gave up in the queue, at eight packets and an accept each.

A client could not tell a busy gateway from a paused one, since the kernel accepts the connection for both. Fewer or later hedges would fail `core.TestTLSClientsGetPastManyFullGatewaysThatAreSilent`, by calculation.
So **a gateway now sends the first byte of its response once a handshake has waited for a second.** That is the type of a TLS record, so the bytes on the wire are the same as before. If S is over P/30, the client then keeps its place for a period, and does not hedge.

| model, with dials that cost nothing until they are served | dials for each displaced client, before and after | result before | after |
|---|---|---|---|
| 12,000 clients, and queues of 20 s after the deadline | 1.94, 1.00 | 99.9% by 23.3 s | 23.4 s |
| queues of 7 s, from 12 s before the deadline | 1.75, 1.00 | 100% in | 100% |
| 500 clients, in the first case | 2.08, 0.95 | all by 28.5 s | **34.5 s** |
| and in the second | 1.73, 0.95 | 99.4% in | **97.8%** |

With real processes, 60,000 clients, two fifths on TLS and 0.4 cores a machine, a lost zone took 9.9 s with no violation, in one run of the new code.

The last two rows are the cost: hedges evened out queues that differed, here by chance, and a client now stays in a slow gateway's. Anybody on the path can also send that byte, and make a dial last for a period in place of 5 S. A refusal after the byte has no alert.

**The load generators can set such a run's tail.** In a profile of 36,000 TLS clients that reconnected at once on four cores, a handshake cost the generator about 1.2 ms and the gateway 0.45.
Both are mostly the standard library's cryptography, and the collector is 15% of the gateway's. So the generators need nearly three times the surviving gateways' cores. In the real run they had 1.5 times, and were 9% idle.

## New clients in a crowd

The target's crowd collapsed on thirty machines, and half of the packets that a machine then received belonged to TCP connections, of which few finished a handshake. These rows are from the model, and none ran on real machines by itself.

| a new client | before | after | change |
|---|--:|--:|---|
| uses only TLS, and meets queues of 20 s: dials | 2.42 | 1.00 | It does not know S yet, and now keeps its place in a queue all the same |
| hears nothing for four periods: dials | 5.25 | 3.61 | After three timeouts it waits two to four periods, as one with a ticket does after one |
| has only half of the key: periods until it dials | 1 to 2 | 4 to 8 | The first half now counts as both did |

The second row's cost falls on a new client whose datagrams are blocked, and which starts during an outage: it can connect up to four periods after that ends.
Waiting after two timeouts gave 2.81, but `session.TestAClientLearnsOfARevocationUnderANewSigningKey` then failed, in which two of three gateways are paused.
Responses in that run came 10 to 20 s late, so no hedged dial could succeed. A client that has lately had a false alarm now makes none. With every request 12 s late, a TLS client dials 2.02 times in the first round and then 1.04, in place of 2.43 and 1.52.
For about four rounds after a false alarm, a client therefore waits for a whole timeout if two of its gateways fall silent.
**Not changed:** the first dial after 1.25 s of silence, each visitor's fetch of the edition, the 5.4 dials of a client that uses only TLS and hears nothing, and the kernel's repeats of each SYN.

## What was tried and not kept

| idea | result |
|---|---|
| Any reply by datagram calls off the dial | An old round's reply kept a client from TLS on a path that drops long datagrams, and it lost two more rounds. |
| [At least P/5 between claims](trials/fewer-claims-on-a-connection.patch) that get *pending* | 2.0 and 2.4 claims in place of 2.2 and 3.1. A gateway that fails in a late round would be noticed up to 4 s later. |

## A collapse is not cured

On the scale model with 60,000 clients, a fifth on TLS, 1% loss and `all_packets_s = 2300`, both measured rounds aborted before and after the first changes on this page. The runs had 36,116 and 15,847 violations. Nearly all were *never told* or *unconfirmed*, and 836 and 592 were *no outcome*. That was before the hedged claims were moved.

## Tests that were changed

The model's gateways in `core/crowd_test.go` now announce a wait, as real ones do. No limit changed.

`observer.TestAReaderLooksLikeAnIdleMessenger` failed in 4 of 20 runs after these changes. Two outcomes came at one instant, and the second was read either at once or late in the first one's hold, which alone counted as a false alarm. A response now counts from the hold's start, and 60 of 60 runs passed.

`sim.TestOneNarrowLinkHardlySlowsARound` allowed the slow gateway a fiftieth of all clients. That limit now counts datagram clients, and the gateway must keep some of its TLS clients. The limit on the rounds is unchanged.
