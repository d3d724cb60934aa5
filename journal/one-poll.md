# One poll of each replica

**The problem.** A node asked each of its replicas in up to three loops: for the time, for the configuration, and for ticket keys or their salts. Each had its own endpoint, interval and timeout.
There were also two pings, and several hand-written retry loops.

**Result.** There is one loop (`replicaclient/poll.go`), one ping and one retry function. Four endpoints became one. **The code did not get shorter:** we had expected to remove 300 lines, and added 200.
The loops were short. What they did with an answer is still needed, and the subscribers and the digest are new. We kept the change because there are half as many calls, and one place that says when a node asks its replicas.

## Options

Only the last was built.

| option | why not |
|---|---|
| One call that carries the configuration too | An update can be megabytes long, and the caller sets its clock by the round trip. `/config` is also open to other positions and to lapsed certificates, which must never be near a ticket key. |
| A poll of digests alone, with keys fetched when theirs changes | A gateway must apply each replica's list again and again, or a stolen replica could displace the honest keys. It would need a cache of secrets for each replica, and both endpoints would stay. |
| **The time, health, keys and a digest of the configuration** | Chosen. The answer is under 2,800 bytes. A node fetches the configuration only when the digests differ, or when the poll is refused because its certificate has lapsed. |

**What it costs.**

- The list of callers no longer protects the keys. Two conditions in `servePoll` do: the caller's role, and that the replica is not stale. A unit test and the privacy test check both.
- While a node fetches an update from a replica, for 10 s at most, it does not poll that replica. Its old reading of that clock stays good. Salts are written to disk by another goroutine, so a slow disk cannot hold up a revocation.
- A worker now reads the clocks before it has caught up, as replicas and gateways always did. A revoked replica can leave it one wrong reading, which the median outvotes.

**What stays apart.**

- Replicas ask other positions at `/config`. Those must learn neither the time nor the health.
- `relay.State` reads the polls' results, and pings the workers once if too few replicas have answered. The failure detector would not do: it does not suspect a peer that nobody watched, so its first answer would be "reachable".
- Hedged requests and the ledger's `propose` keep their own retries, which wait for events and not for a pause.
- `syncWith`, `relay.failedAt` and both meanings of `roster` had already gone.

## Before and after

| | before (18060be) | after (34ef72e, with the tests of 2ec1439) |
|---|---|---|
| loops that poll a node's own replicas | 4 | 1 |
| endpoints | `/time`, `/ticketkeys`, `/salts`, `/ping` | `/poll` |
| calls a second to five replicas, by arithmetic: gateway, worker, replica of position 1 | 20, 10, 9.8 | 10, 5, 5 |
| product code, in lines | 43,643 | 43,847 |
| tests | 47,306 | 47,776 |
| documents, without the journal | 4,535 | 4,543 |
| 99.9% of replies, in seconds | 0.46, 0.46, 0.44 | 0.48, 0.44, 0.52 |
| the servers' CPU-seconds a round | 2.4, 2.3, 2.1 | 2.3, 2.1, 2.4 |

Of the 204 new lines, the poll has 165, and the two limits below have 39. The timed runs alternated, with 5,000 clients and 6 s rounds on two cores of a busy machine. They show no difference beyond their noise.

## Two limits

**Renewals.** A stolen replica can put 1,024 renewals in each answer ([renewal-and-expiry](renewal-and-expiry.md)). Signatures are now checked last, and only for a renewal that would be kept. A forgery ends the list, and only a replica takes more than one.
Stopping at any error would be wrong: two replicas that each hold one outdated renewal could block each other for good. These are milliseconds for one answer, in three runs each. What remains is parsing.

| 1,024 renewals that are | at a replica, before | after | at a worker, before | after |
|---|---|---|---|---|
| already held | 118 to 137 | 15 to 29 | 121 to 140 | under 0.01 |
| out of date | 129 to 140 | 20 to 26 | 109 to 114 | under 0.01 |
| forged | 71 to 85 | under 0.2 | 62 to 69 | under 0.01 |

**Filler.** A worker now sends each neighbouring position at most 512 MiB in a period. The limit is for the position, because a corrupt one has tens of workers.

## Bugs planted again

We planted 44 bugs, one at a time, by the method of [replanted-bugs](replanted-bugs.md). They come from [bugs](bugs.md), [clocks](clocks.md), [gossip](gossip.md), [editions](editions.md) and the reviews, or aim at the new code.
The likely tests caught 30. We added tests, which catch the other 14.

| part | caught at once | caught by a new test |
|---|---|---|
| the clock | the fastest clock replaces the median; a jump of the wall clock is ignored | one replica sets the time at the start\*; a slow answer moves it\*; an answer from before a jump explains the jump\*; a failed poll counts as a reading |
| the configuration | it is never fetched; the digest omits revocations; it omits renewals; an old edition is adopted; other positions are not followed; they are not rate-limited; a replica sends no digest | it is always fetched; the digest omits the edition |
| staleness | one answer suffices; a stale replica counts; a replica counts its own poll; old answers count for ever; a worker does not catch up before each round | a worker's store starts before it has caught up |
| renewals | a lapsed node does not fetch; it may poll; padding is accepted; signatures are not checked; a former issuer's wins | |
| ticket keys | workers get the keys (planted for the unit test and for the privacy test); operators get the salts; a stale replica sends them; other positions may poll; salts are not copied; one dated after the last revocation is taken | a gateway takes a key from a poll that spans a revocation\*; a replica takes such a salt\*; keys outlive their term when no replica answers\* |
| a gateway's state | | it needs most workers to say *stalled*\*; it looks only every 6 s\*; it takes a ping's answer for a failure |
| the rest | a ledger write is not repeated; `Retry` never repeats; filler is unlimited; `rpc` imports a package of its own layer | `Retry` ignores a final error |

We also planted the eight with a star in the tree from before the change (2abe9b3). The same packages' tests missed them there too. Neither tree's simulator or cluster tests were run against those.

**Tests that changed.** Fixtures answer `/poll` in place of the old endpoints. In the privacy test, one rule for `/poll` replaces three, and also checks who gets which field. No limit, timing, workload or seed changed.

**With no bug planted,** these passed at the first try: the simulator's whole list of seeds; 300 new schedules, from seeds 8100001, 8200001 and 8300001; the privacy test of links; the adversary's round;
the tests of monitoring and of `doctor`; renewal under load; `TestChangeStolen` on both transports; and, by datagram, `TestDisasters`, `TestMachinesFail`, `TestChangeRestart`, `TestChangeReplica` and `TestChangeNoise`.
