# Bug 316: silent gateways in a row cost TLS clients rounds

**Found by** runs of the test bed in which half of the gateways were cut or paused. The known issues listed it twice, as *dials* and *long dials*.

**How it showed.** A TLS client whose next four gateways were silent needed over a minute for its reply, and 130 s where gateways are full. There, two silent gateways were enough to make an upload miss its round.

**Cause.** A client made one dial at a time. A dial cannot tell a silent gateway from a queue of handshakes, so its timeout begins at up to 5 S and doubles.

**Fix.** The dial keeps its timeout, and a client that is in a hurry hedges it (`core/hedge.go`). After P/10 it tries up to four further gateways beside it, one at a time and for P/10 each. The first connection ends the other dial.
It does so while an onion waits to be accepted, or once a dial has timed out while a recent outcome is owed. It never does in an overload, or when it is owed nothing, as in a storm of new clients. None of this depends on whether it talks.

| in the crowd model of `core` | before | after |
|---|--:|--:|
| two full gateways are silent: uploads in | 0% | 100% |
| five of ten are silent: the last reply | 66 s | 17.7 s |
| nine of 18 full ones are silent: 90%, 99% and all of the replies | 37, 155 and 296 s | 16, 23 and 36 s |
| a full zone fails 13 s before the deadline, and its handshakes take 7 s: uploads in | 97.8% | 99.4% |

**What was rejected.** [Later doubling](../test-bed-6.md#silent-gateways) slowed storms. A short timeout while an onion waits fixed only the first row, and gives up the client's place in a queue.

**Tests.** In `core`: `TestATLSClientGetsPastFourSilentGatewaysWithinAPeriod` and `TestAnUploadGetsPastTwoFullGatewaysThatAreSilent`, which were the expected failures and keep their limits, `TestTLSClientsGetPastManyFullGatewaysThatAreSilent`, and `TestHedgedDialsDoNotProlongTheQueuesAfterALostZone`.

**Cost.** In the last row the clients made 0.58 dials each, and not 0.32. A client has a third socket while it hedges. No message changes.
