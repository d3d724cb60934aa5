# Bug 426: Behind a proxy that forgets idle streams, a line missed every round

**Found by** an independent trial of the commands, at commit 6c501405.

**How it showed.** A SOCKS proxy silently dropped any stream that had been idle for 20 s. Three messengers of 16 missed every round.

**Cause.** A connection is idle from a round's outcome until the next upload, which comes 15 to 25.5 s into the round. A proxied line waits 5 s for an answer before it dials again. So a line with a late upload time found its stream dead only at the deadline. It then claimed the outcome on a new stream, which was forgotten in its turn.

**Fix.** A proxied line asks for keys 5/8 of a period after its last long request, where it waited three periods. That is a keep-alive 11.25 s before each upload, and it needs no new message. If the stream is already dead, the line has at least 10 s left to dial. The moment depends only on the upload time, and so not on who talks.

We ran 16 lines with evenly spread upload times for 40 rounds each, on a fake clock. The period was 30 s, and a dial took 2 s. Bytes are those of TLS in both directions, for one line and round.

| the proxy forgets after | rounds lost of 640, before | after | bytes, before | after |
|---|---|---|---|---|
| never | 0 | 0 | 1,054 | 1,837 |
| 25 s | 35 | 0 | 1,566 | 1,837 |
| 20 s | 93 | 0 | 3,363 | 1,837 |
| 15 s | 148 | 0 | 5,775 | 2,399 |
| 12 s | 156 | 44 | 5,988 | 4,451 |
| 10 s | 159 | 47 | 6,097 | 5,900 |
| 5 s | 160 | 111 | 6,774 | 7,344 |

Our first test demanded no loss at 10 s too, and failed. One keep-alive cannot give that, and a second would add as many bytes again. We did not build a keep-alive that begins only after a stream has been lost. It would save the bytes, but a short visit could lose its first round.

Boards are not affected, because a gateway answers a waiting reader ten times a period.

**Tests.** `client.TestALineBehindAProxyThatForgetsIdleStreamsLosesNoRound`.

**Cost.** About 70 MB a month for each line that uses a proxy, and one more request a round at its gateway. Other lines send nothing more.
