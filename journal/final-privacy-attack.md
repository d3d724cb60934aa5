# The last attack on privacy

Someone who wrote none of it attacked the second version at cd1eb2c, newest code first. The attacker had every link, any two positions, any number of clients, and in some cases a stolen machine.
The attack was short, and mostly by reading. It took no timings on real hardware.

It found no second output, no secret in a length, and no secret given to the wrong role. It found two ways to time a client's work, and three ways for a stolen machine to outlast its revocation.

## Fixed

Each test was seen to fail before its fix.

| | the attack | what was seen | the fix | test |
|---|---|---|---|---|
| 1 | The gate held back only what a client sends. A gateway aims an outcome at the start of `Compose`. The busy processor reads it late, and a new hold counts from that moment. Round-trip estimates take in the same delay. | On a fake clock, with one processor and a `Compose` of 20.000007 ms, a later packet left at 2 min 42.020000007 s. It worked on both transports. | Reads, datagrams and the results of dials wait at the gate too. | `client.TestAnOutcomeCannotTimeCompose` |
| 2 | A second hold follows the first at once, because two outcomes came in one record, or one came just before `Compose` was due. The first one's work delays the second hold, whose end is visible. | A delay of 456 µs moved a close by 456 µs. The tests supply the delay, and do not build the whole attack. | A hold that is under 150 ms old is not extended. | `core.TestASecondHoldDoesNotShowWhenItBegan`, `client.TestASecondHoldCannotTimeTheFirstOnesWork` |
| 3 | A ticket key counted as new if it followed the *latest* revocation. The operator revokes a gateway and a worker. A corrupt position passes only the worker's revocation to a replica that is cut off. That replica draws the next key, and gives it to the stolen gateway. | Once the replica had both revocations, the thief's key was still the only trusted one. It would be used for 6 hours, and no further handshake would be forced. | A key names the number of revocations as well as the latest time. | `replica.TestAKeyThatFollowsOnlySomeRevocationsIsReplaced` |
| 4 | A stolen replica answers `/commits` once, and says that all rounds to come have aborted. A list is never corrected, so this lasts until the node restarts. | A gateway answered *aborted* for a round that committed four rounds after the lie. By reading, a worker would drop every later board. | A list stops at the open round. | `gateway.TestALieAboutFutureRoundsDoesNotOutliveTheLiar` |
| 5 | A stale node served nobody, but it believed its replicas. A gateway that was off during a revocation asks for the outcomes of 24 rounds as it starts, and keeps the first answers. | A stale node took *aborted* from a replica before it had fetched any revocation. | A stale node calls only `/echo`, `/poll` and `/config`. That replaces the ledger's own check. | `configsync.TestAStaleNodeTakesNoOutcomeFromARevokedReplica` |

The first two fixes have a price. An answer that arrives during a hold is read up to 1.5 s later, and a quarter of a messenger's answers are read up to 125 ms later. Work that joins a hold has at least 1.35 s of it, where it had 1.5 s.

Other fixes were considered, and not built.

| for | option | why not |
|---|---|---|
| 1 | Date an event in a hold at the hold's end | The state machine does not know of a messenger's slots. Holds would also add up, and run into an upload. |
| 2 | Extend a hold only by whole steps | A second outcome could then move an upload. |
| 3 | Give out keys only if the replica has heard from a majority in the last 10 s | The attack needs about 2 s, and clients would get no tickets during a stall. |
| 3 | Take a position's revocations only from its own replicas | A stolen replica can leave one out too. |

## Recorded, and not fixed

All are from reading, and none was reproduced. The first five are in [privacy.md](../docs/privacy.md).

- A timer that fires during a messenger's work runs late, and the next retry counts from then. To fix that, the session must know the slots.
- Whether a reply is opened before or after an upload depends on one reading of the clock, which the work on another reply can delay.
- A running gateway that is cut off from every honest replica goes on believing a revoked one. Replicas and workers stay out of rounds in that case.
- A stolen issuer can date a revocation in the future. The ticket key that follows it is not replaced when the issuer is revoked. Naming the set of revocations by a digest would fix this, but a gateway also relies on their order.
- Loss probes are a 10 ms clock that shows when a worker is busy. A neighbour can already get that from `/echo`.
- A revocation is applied a moment before the revoked node's connections are closed. A key that is drawn and fetched within that moment would reach the thief.

## What was tried and failed

All by reading.

| tried | why it fails |
|---|---|
| Ticket keys or salts from `/poll`, as a worker, an operator, another position or a lapsed certificate | The role comes from the verified certificate, only the own position may call, and a lapsed peer reaches only `/config`. |
| A forged certificate that passes as lapsed, and then as valid | It needs the renewed key of that same node, and revocation is by key. |
| A secret in the loss probes | Their number, size and interval are constants. They begin after the answer, and so after the jitter. |
| An abort by racing a commit with `Close`, or from a lagging view | Both are transactions on one key, and a view applies whole revisions in order. |
| An abort for a deleted commit, or one from before `ledger replace` | The mark of deleted commits rises in the transaction that deletes them, and starts at the ledger's epoch. |
| A secret in `PageDigests`, or a second board | The board is public. Both stored copies must have the logged digest. |
| A reply before the commit, from the tables in memory | Only gateways may call, and a gateway reads the answer only with a committed outcome. |
| A conversation showing in the retry budget or a handover | The state machine sees no content. A handover's dial and both of its closes wait for the hold. |
| Linking addresses through two connections | The new connection gets a new chain, and tickets travel inside TLS. Position 1 could link them before. |
| A write to a connection that has been replaced | The old link is hung up before any request can begin a handover. |
| A panic or a second encoding in the new parsers | Each frame's length is checked against its type before a field is read. |
| Extending an old signing key's life with a later edition | A round needs both its own edition and the newest to be unexpired. |
| A secret from two of five shares | Each of the ten parts is held by a different three replicas, so any two lack one. |
| Enough shares from replicas that missed a revocation | A publication leaves at most one honest replica of five unaware, and the thief gets no new share of its own. |
| A second input through a reserve log | The reassignment is logged before the input, and a reserve log belongs to the same shard. |
| More than five timings of a step at position 3, through hedging or standby | Both use the same five workers, and each runs a step once. |

## A race that the first fix brought in

With reads waiting at the gate, a hold's end released both the waiting answers and the session's timers. Whichever goroutine ran first decided whether a request was repeated.
`TestIdleTalkingAndKnockingLookTheSame` then failed in six runs of six on its lossy path, and the messenger's audit once saw a Claim 106 ms after its Outcome.

A line now lets answers in a two-hundredth of a period before its hold ends, which is 150 ms. The test is unchanged, and passed in 20 runs of 20. The price is that reads are hidden from work of up to 1.35 s, or 1.2 s if the work joins a hold.
