# A false violation among hostile clients, and five more failures by chance

**The problem.** `TestHostileClients/tls` failed once in CI, at ace36617, with a violation that the log's excerpt did not name. It nearly always passed elsewhere.
The only clue was its length. Its two runs take 68 s each, and the job took 165 s. The generator waits 30 s for an onion that has no outcome.

## The cause

The fault was in the load generator. It finds a response's request by the first byte of the nonce, and decrypts only if several requests share that byte.
The reply to an onion that does not open at position 1 has no tag, so decryption cannot choose between them. The generator then recorded nothing, but still gave the message to the client's state machine.
A flag from the previous client's reply made the machine accept it. The client stopped asking, and the checker reported *no outcome*, or *undelivered* if another copy followed.

That needs a junk onion, TLS, two requests that await an outcome, and a chance of 1 in 256. A TLS client sends a second request only if a round is slow or it reconnects, so an idle machine seldom shows it.
Eight runs at once on eight cores showed it in 2 of 14. We timed the first, and it took 97 s, which fits the job in CI. That job's record is gone, so the match is an inference.

| option | |
|---|---|
| guess the request | A wrong guess unmasks the reply wrongly, and a later copy would look like a split outcome. |
| give each client's nonces different first bytes | The generator would no longer test the real client's handling of such nonces. |
| drop an outcome that cannot be recorded | Chosen, in 80a1b1f0. The datagram path already did so. The client claims again with another nonce. |

**A wrong guess.** A gateway dates a TLS upload by the kernel's tick counter, less 10 ms, so a stale counter could cause *late accepted*. In 100,000 samples under load it was never 10 ms behind.

## The other tests of the package

We ran six to eight jobs at once on eight cores, two to three times as crowded as CI, and many of them without AVX-512. Crowding alone found little.
So we built the programs with an overlay of Go's `syscall` package that imitates a busy disk. Each sync takes 3 ms more, and every 3.7 s all nodes' syncs stall together for a random time of up to 0.3 s, or up to 1 s.

| test and symptom | cause | change |
|---|---|---|
| `TestNoGrowth/tls`: *split outcome* | A gateway's *pending* can arrive after the claim's outcome, since two goroutines send them. The generator had forgotten the claim, and took the message for a reply to an old request whose nonce began alike. Any run with TLS clients could meet this. | cf1ec051: a claim is owed both messages. With each *pending* delayed by 60 ms, a run had 39 violations before and none after. |
| `TestNoGrowth/datagrams`: *full without a flood* | The checker took *entered* and then *not included* for a lost draw. A client hears the same when a slow sync opens the intake logs late. | b8649966: the inference is dropped only if every gateway answers and has counted no loser. That believes a server's counter. Any refusal as *full* still counts. |
| `TestChangeMachines/tls`: one client stayed at a drained gateway | Its connections were dropped between its handshake with its new home and the Welcome. It dialed the old gateway, and backed off for two to four periods. | 59063fa2, in the client: it dials the gateway to which it was moving. |
| `TestClientBytesAreThoseOfTheProtocol`: too few bytes | The lower bound was exactly a round with a hedged claim. After a slow warm-up the reply comes before that claim is due. | b0f320fb: the record says which clients that excuses. With stalls of up to 1 s, 2 of 8 runs failed before and none of 12 after. |
| `TestASteadyRoundMakesNoHandshakeBetweenServers`: one handshake | etcd sends a peer two probes and a question for its version every 4 s. When more of them overlapped than before, the pool dialed. We saw such dials in a traced run, but the failed run does not show who dialed. | dcb8c474, in the ledger: these polls share one connection. |

The changes to the generator, the client and the ledger each have a test that fails without them.
By reading, we also found that `TestChangeCertificates` fixed its certificates' ends at rounds 4, 6 and 8, which a slow start could pass. They now count from the first measured round (52b740ab).

For the lost draw we considered a rule from the clients' record alone: count it only if an earlier upload was accepted without being entered.
That would miss a gateway that enters everybody, and still blame one whose shard's logs are late.

## All runs

| runs | passed | failed | |
|---|---|---|---|
| the hostile run alone, before the fix | 11 | 3 | Two had the violation. One lost honest uploads while the real disk was saturated. |
| the same, with position 3's workers paused for 2.5 s | 0 | 4 | All had the violation. |
| the same, with random servers paused for 0.2 to 1.7 s near each deadline | 0 | 4 | Honest uploads missed their round. There was no violation. |
| after the fix, with position 3 paused | 21 | 0 | The cores were less crowded than before the fix. |
| after the fix, with random pauses | 6 | 4 | Honest uploads missed their round. There was no violation. |
| the package's cluster jobs, but for overload, with no imitated stalls | 46 | 1 | The handshake. Two of the runs had the race detector. |
| with stalls of up to 0.3 s | 68 | 2 | The split outcome, and the drained gateway. |
| with stalls of up to 1 s | 77 | 6 | The lost draw, the bytes twice, and the three below. |
| with *pending* delayed | 1 | 1 | After and before its fix. |

The package's jobs ran while the fixes were being made. The 63 that had all of them passed.

## What can still fail

- `TestChangeNoise` and `TestChangeRestart` each failed once while a compiler shared the eight crowded cores. TLS handshakes took seconds, and clients missed a round.
- `TestChangeMachines` failed once after a disk stall of 0.8 s during uploads. Datagram clients tried every gateway, as they should, and stayed for some rounds at the drained one, which had answered last.
- `TestHostileClients` requires every honest upload that is due 0.1 s before the deadline. On cores of its own without AVX-512, the last of those left 93 to 118 ms before it, in five runs. So a pause of the generator for 0.1 s at that moment fails the test.

We changed none of those limits.
