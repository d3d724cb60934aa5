# Bug 187: with UDP blocked, a client dialled hung gateways again and again beside a healthy one

**Found by** a tester, on real processes.

**How it showed.** UDP was blocked for clients with default settings, and two of three gateways were paused for 40 rounds. At a period of 2 s, a line lost up to 38 rounds, and replies of committed rounds expired.
Lines that used only TLS lost at most 7. At 30 s it cost 3 of 200 lines a few rounds, and no reply.

**Cause.** Datagrams and dials share one order of gateways. Every lost datagram moved its gateway to the end, even when the path lost them all. So the next dial often went to a gateway at which one had just timed out, and each timeout doubles the next.

**Fix.** A lost datagram leaves the order alone while datagrams are not known to work, if they were found to be blocked or the latest dial has failed. The request itself still goes on to the next gateway.
The copies of a Claim that go by datagram ([bug 171](bug-171-silent-connection-stopped-claims-by-datagram.md)) went to the first other gateway in the order, which is often one at which a dial hangs. A steadier order made that worse, so they now go to the other gateways in turn.

One run of the same fault at 2 s, with all three kinds of line side by side:

| lines | most rounds lost of 40 | expired replies |
|---|---|---|
| 60 without the fix, UDP blocked | 38 | 11 |
| 60 with the fix, UDP blocked | 8 | 0 |
| 30 that use only TLS | 8 | 0 |

**Tests.** `core.TestLostDatagramsDoNotKeepAClientFromDialingEachGatewayInTurn` and `core.TestCopiesOfAClaimReachTheOneGatewayThatAnswers` fail without the fix.

**Cost.** When datagrams begin to work again, the first gateway in the order may be one that does not answer them, which costs a request's timeouts, as it can after any new order. No message is added, and nothing depends on who talks.

**What failed.** A first attempt let losses change the order, and moved the gateways whose connections had failed to the end again before each dial. No reply expired, but lines lost up to 18 rounds, and a client no longer fitted its memory budget.
