# A gateway's TCP port in version 6

The code was added in c2c2391f.

**The problem.** At cadb7796 a TLS client cost the gateways 160 µs a round and 27 KB, and the targets were 0.55 of that time and 10 KB. Each connection had a goroutine.
An overloaded gateway could then run none of its own work, which took a turnstile and a paced poller to repair. Desks needed a handshake, so [a deep overload](bugs/bug-33-overload.md) kept their boards from them.

## Connections

One goroutine reads them all, as in [the first event loop](cheap-tls.md). That loop let one address stall everybody. Here a turn is at most one message. A connection that has a second one, or has sent more in a period than a client needs to,
goes to a second queue, which gets a quarter of the turns. Writes go straight to the socket, and one that the kernel refuses closes the connection, so there is no queue of ours and no lock to wait for. Other systems and the simulator get the same interface from a goroutine for each connection.

**Method.** `deaddrop-lab bench --clients 24000 --tls-share 1 --period 8s --rounds 2 --noise 300 --knocks 0`, with everything on three cores of a busy virtual machine. Old and new ran alternately. Each figure is the gateways' total, less that of one run with 30 clients, for each client.
Memory is the peak resident set, so it includes the round's tables and the handshakes' garbage, and leaves out the kernel's sockets. No run broke a promise.

| | µs a round | KB |
|---|---|---|
| cadb7796 | 149, 100, 120 | 26.6, 26.4, 26.7 |
| version 6, with the collector at 30% | 44, 54, 48 | 12.4, 12.9, 12.9 |
| and the ClientHello in short records; not alternated | 41, 43, 43 | 10.8, 10.9, 10.9 |

**The target of 10 KB was missed by 9%.** The time includes all of version 6, whose sealing is cheaper too. A program with only this package, 15,000 connections, one request and two responses each, took 43 to 49 µs, so nearly all that is left is the kernel's TCP and the records. On loopback the sender also pays for delivery.

| that program, with the collector at 50% | live heap, KiB | resident, KiB |
|---|--:|--:|
| no goroutine and no buffer of ours | 7.2 | 10.5 |
| and the ClientHello in short records | 5.8 | 8.6 |

`crypto/tls` never shrinks the buffer that held the ClientHello. A client may divide that record as it likes, so the gateway divides it on the client's behalf. What remains is 1.5 KB for the ClientHello itself, 1.5 for the two ciphers and 0.7 for `tls.Conn`.
Only a record layer of our own would remove those, and we did not build one. `doctor` allows 16 KB a client. That adds an estimate for the kernel's socket, which we did not measure.

**Handshakes.** Version 5 paced `accept`, but the kernel's queue is fair to nobody, and desks wait in it too. Now a handshake's turn is followed by a rest of seven times its length while requests are waiting.
On paper that starved every handshake: the client's last flight needed a second turn, behind every other prefix's hello. So that flight takes no turn. A gateway that is really short of processor time [still paces `accept`](../internal/server/gateway/listener.go), so a desk that must reconnect then can wait.
The unit now allows 262,144 files, and a stalled handshake holds several times the memory of a finished one, so at most 16,384 are in progress.

## Files

Boards, editions and the list of revoked gateways are files on the same port, told from TLS by the first byte.

| question | choice | why not otherwise |
|---|---|---|
| What makes a desk skip a lost board? | Position 1's signed expiry, or else the old rule of four gateways, asked again inside TLS. | The replicas do not know that a board's copies are lost. With signed expiries alone, one such board would be asked for all day. |
| When does a reader fetch the edition? | First on each connection, in the same write as the first request. It reconnects when a header names a later one. | Fetching only when a signature fails would show which edition it has. |
| What if a firewall passes only TLS? | Every third attempt that follows fruitless ones uses TLS, and a connection that works is kept. | Such a desk worked in version 5. |
| Which HTTP client? | `http.ReadResponse` on a connection from the caller's dialler. | `http.Transport` names itself, repeats requests and reads proxy settings. |

**Hostile readers** lost the cost of a handshake too, and our first limits failed `e2e.TestHostileReadersCannotStarveADesk`. It has 3,840 hostile sockets in the desks' own prefix. The limits are 30 s and 100 MB. Each row is one run, and includes those above it.

| | slowest desk, s, against readers that never read, reconnect, and take all bandwidth | a gateway's growth, MB |
|---|---|--:|
| each slot changes hands twice a second | over 30, over 30, over 30 | 179 |
| once a second; a turn is a whole chunk, however `net/http` divides its writes; a copy buffer of 8 KiB | 12.0, 14.6, 27.2 | 125 |
| displacement in order of arrival while bandwidth is short; no pause in the reader after progress; a chunk is read only when its turn has come; the collector at 30% | 6.5, 11.7, 13.3 | 58 |

We had displaced the reader that had gone the longest without a chunk. When all are waiting for bandwidth, that is the one whose turn is next, so many connections ended with nothing. We did not measure the last row's changes separately.

**A fault that the new order caused.** An edition used to come before the first keys, and now comes after them. A new store with an old configuration therefore recorded that edition's lower noise for good. `commands.TestThreeOperators` found it. A store now records the noise of the keys that it has verified.

**Not built.** We did not run the reader through a real Tor daemon, or measure what one fetch of the edition costs a gateway.

## Tests that were replaced

| before | now |
|---|---|
| `session`'s tests of the board reader | the same names in `fetch`. `TestABadEditionChangesNothing` lost its case of an old edition under a new number, since a file has no number but its own |
| `gateway.TestIdlePeersKeepNoClientOut`, `TestIdlePeersDisplaceNoClientOfACrowdedPrefix` | `streams.TestIdlePeersDisplaceNoClientAndKeepNoneOut` |
| `gateway.TestOneAddressCannotKeepTheSlots`, `TestOneAddressCannotKeepTheProtectedSlots` | `streams.TestOneAddressCannotKeepTheSlots` |
| `gateway.TestAnIdleConnectionLosesItsSlot` | the same in `streams`. It is closed after four to five periods, where it was four |
| `gateway.TestOnlyLiveHandshakesTakeATurn`, `TestOneAddressDelaysAHandshakeByOneTurn`, `TestAGatewayShowsClientsNoExpiredCertificate`, `TestAGatewayThatStopsWaitsForNoHandshake` | the same in `streams`, the last as `TestAServerThatStopsWaitsForNoHandshake` |
| the tests of the turnstile, of the paced poller and of surplus work | `streams.TestABacklogDelaysAClientByOneMessageOfEachConnection`, `TestAMessageAgesWhileItWaits`, `TestAConnectionThatBreaksALimitIsClosed` and `TestHandshakesGiveWayButNeverStop`. Shedding is the gateway's now, and has its tests there |
| `tcp`'s tests of `HasRoom`, deadlines and `HungUp` | `tcp.TestAPeerThatDoesNotReadMakesNoWriteWaitAndPinsNothing`, `TestBytesArriveUntilTheEnd`; `streams.TestOnlyLiveHandshakesTakeATurn` |
| `gateway.TestALostResetDoesNotKeepAReaderWaiting`, `TestAGatewayThatLacksABoardForNowEndsTheConnectionInsideTLS` | `files.TestEachStateHasItsStatus`: a refusal is now a response |
| `gateway.TestAnEditionComesBeforeItsRounds` | `fetch.TestAReaderFollowsAChangeOfSigningKey`, for readers |
| `survey`'s two tests of a gateway | `survey.TestAGatewayIsReadyOnlyIfItShowsThatItWorks` |
| `e2e.TestBugAClientLearnsThatAGatewayIsRevoked` | `e2e.TestAClientLearnsThatAGatewayIsRevoked`, with a thief that listens |
| in `e2e.TestAFloodFromFewPrefixesDisplacesNobody`, *accepted* and *full* | replies, since a draw's result is told only to a client that asks again |
| `e2e.TestAReplyIsKeptForADay`, on a network sized for 10 clients | the same traffic on one sized for 4,000, since a gateway with a small quota never counts as overloaded |
| in `e2e.TestBadUploads`, *malformed* and *flooding* | the end of the connection |
