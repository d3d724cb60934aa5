# Bug 187: with UDP blocked, a client dialled hung gateways again and again beside a healthy one

[Version 6](../timetable.md) fixed what this page leaves open: each transport now goes round the gateways by itself.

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

**Cost.** The fix caused a regression, which is open. It stays, because the old bug lost replies, and the regression has cost only rounds. No message is added, and nothing depends on who talks.

**What is left.** Another tester let UDP work again after it had been blocked, while most gateways were paused and TCP to the others was silent or refused. Some clients then missed round after round beside a gateway that answered their datagrams. No reply expired.
These are the most rounds that a client lost, at a period of 2 s except in the last row:

| clients and fault | without the fix | with it |
|---|---|---|
| 22 of `deaddrop chat` for each build, 4 of 6 gateways paused for 28 rounds | 7 | 28, for three clients |
| The same again | 9 | 14 |
| The same, with no gateway paused | 4 | 4 |
| 100 lines for each build, 4 of 6 paused for 30 rounds | 12 | 29, for five lines |
| 50 lines for each build, 2 of 3 paused, TCP refused | 6 | 13 to 16, for six lines |
| Lines at a period of 30 s, 4 of 6 paused for 10 rounds | 9 | 8 |

Once datagrams have been found to be blocked, an answer to a short one leaves the order alone, and since the fix so does a miss. Every new poll, upload and probe therefore starts at the first gateway, where a dial hangs for up to 60 s.
The poll reaches a healthy gateway too late for its round, and a probe's three tries cover only the first three gateways. The poll's answer starts no new probe, because one is already waiting out its backoff.

`core.TestBugAClientSoonUsesAGatewayThatAnswersItsDatagramsAgain` shows this. Its worst client loses 25 of 30 rounds, and 3 without the fix.

**A trial patch that was not taken.** When a gateway answers a datagram while no connection is open and `choosesByDialing` holds, the patch sends the waiting probe to that gateway at once.
In one run on real processes, the worst line lost 13 of 30 rounds with it, and eight lines lost 29 without it. The worst client of the test above loses 3.
But it adds probes on paths that lose long datagrams, and there was no time to test a change to the client: no other test has been run on it.

**What failed.** A first attempt let losses change the order, and moved the gateways whose connections had failed to the end again before each dial. No reply expired, but lines lost up to 18 rounds, and a client no longer fitted its memory budget.
