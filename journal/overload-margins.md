# Overload: a false alarm, two faults, and the tests' margins

Someone who did not write [the controller](overload-by-shortfall.md) traced the audit's last failure, and measured how far the tests of overload are from failing. **The goodput's targets are still missed.**

## Run 117 was the audit's own fault

In [run 117](audit-runs.md#runs-with-waiting-answers-and-the-early-scatter), a flood seemed to keep 123 punctual onions out of round 122, and 49 lines sent nothing. Fewer onions were built in each round, so our first guess was that the position had shed clients.
That was wrong. The audit's quota is below `smallQuota`, so its gateways never shed. The flood's own onions dwindled too, although it ignores the share. And all 240 real lines, which run in other processes, got into that round.

The audit's client timed a request, queued the event under a mutex, and only then wrote the request. The record is in the queue's order, so a request cannot have left before the latest time on any line above it.
By that bound, **all 123 first left 0.16 to 6.2 s after the deadline, or later,** and each was rightly refused as late. Uploads waited up to 13 s for the mutex, and a tenth of that round's waited over 3 s.
Readers of answers took the same mutex, which probably explains the 49 lines. [A later look at the record](audit-runs.md#the-49-silent-lines-of-run-117) traced at least 43 of them to that mutex.

Since eb08bf63 the recorder takes no lock, and a request has the times before and after its write. *Left out* keeps its limit and goes by the later time, and *late accepted* goes by the earlier. A run with no punctual honest onion in its flood is *untested*.

We ran only the flood, with seed 61937, the real lines and no other fault, once with each audit. Both had the same servers and four cores.

| audit | onions built in the four rounds | result |
|---|---|---|
| before | 28,114, 27,753, 23,407 and 16,361 | *left out*, 226 times |
| after | 28,114 to 28,119 in each | All 14,985 punctual honest onions got in. |

Both were also *untested*, since they had no other fault. The whole plan was not repeated here.

## Does a healthy gateway shed clients?

Three gateways shared one core, with 20,000 clients and a period of 5 s. Each row is one run of 32 rounds.

| disturbance | result |
|---|---|
| 28 pauses of 0.1 to 1.5 s at random moments: 13 of one gateway, and 15 of all three | Every round had 100% of the uploads, to the nearest percent. The gateways warned of a shortage five times. |
| All of position 1's workers paused for 1, 2 and 3 s, from the start of the uploads | 100% of the clients uploaded in every round. The longest pause reached past the deadline, and that round took only 37%. |

So a stall causes a needless warning, and no shedding. The pause of 2 s doubled the gateways' processor time over two rounds, so a test that measures its need at such a moment overstates it.

## The margins

We made 50 runs of the seven tests. Up to five shared seven cores, beside simulator tests at idle priority, and nine had no AVX-512. The grants are parts of a measured need, so a machine's speed matters less than a change in it.
To imitate one, a scratch build multiplied all grants by a factor. A factor of 0.5 stands for a machine that becomes half as fast after the need is measured. The runs span the fixes below.

| test | runs | factors | worst result of the runs that passed | limit |
|---|--:|---|---|---|
| a tenth | 9, of which **one failed** | 0.5 to 4 | Accepted onions had their replies within 7.1 periods. Every client without an outcome was still asking at the end. | about 26 to 36 periods; 6 periods of silence |
| its expected failures | the same | | All ten boards were late or unread, and six at the factor 4. At least 9,907 outcomes were late. | one of each |
| a tenth, and then plenty | 12 | 0.5 to 1 | The last outcome took 27 to 31 periods in nine runs, of which the overload is 28. The others took 32, 35 and **40**. | about 42 |
| two thirds, mixed | 6 | 0.5, 1 | Outcomes took 5.6 periods, and 15 at the factor 0.5. | 26 |
| two thirds, only TLS | 4 | 0.7, 1 | Outcomes took 5.0 periods. | 26 |
| one slow round | 6, of which **one failed** | 0.6 to 1 | 100% got in at the factor 1, 97% at 0.75 and 82% at 0.6. | 80% |
| deepening | 10 | 0.5 to 1 | Everybody was back by the seventh round. | the ninth |
| 1.14 | 3 | 0.7, 1 | About 89% got in, and 50% at the factor 0.7. | 33% |

**The two failures were the first two runs,** and came while other tests saturated the shared disk. Replicas logged syncs of 0.15 to 0.35 s, and rounds aborted in three networks at once.
From the fifth run on, the nodes' folders were in memory. Since c0e1f3ba these tests put them there themselves, if `/dev/shm` has 8 GB free. No limit, grant, period or workload changed. [After a review](changed-tests-reviewed.md), the four tests of outcomes went back to the disk.

- *One slow round* got 32%, with three of its eight judged rounds aborted. It cannot pass on such a disk.
- *A tenth* had 17 *unconfirmed* denials, and **that was a fault of the gateway.** It fetched the proof of an abort once, within half a second, and a starved gateway misses that. It then answered all of the round's claims without a proof.
  Since e64b4513 it asks again, and waits as it does for the proof of *not included*. `TestAnOverloadedGatewayProvesThatARoundAborted` fails without the fix. No later run had an aborted round.

**The thinnest margin is after a deep overload.** If hardly any client has heard the share, they all dial when it ends, and the load generator has to make 20,000 handshakes. The three slow runs had the factor 0.7, and shared the generator's cores with other runs.
In the two whose records we kept, the generator sent claims up to three periods apart, where they are due every half period. With three cores to themselves and no AVX-512, two runs took 29 and 30 periods at the factors 0.7 and 0.5.

**The precondition that [once failed](flaky-tests.md#a-whole-run-at-1228a234) held in all 50 runs,** and that run's logs are gone. A saturated disk would fit, since the gateways of the failed *one slow round* also shed clients then. That remains a guess.

## The goodput

A log of the estimate at a third showed a second fault. After a short queue, a gateway believed that it had only the cores which it got until that queue ended. Such a span can meet mostly the gaps between its turns: it measured 0.007 cores where it had 0.015, and its share fell to the floor.
Since 7511b26f it takes at least what it used in the whole upload time. In `TestOneStumbleDoesNotDeepenAnOverload`, the share fell from 68 to 33 before that.

| code | uploads in at 1, 2/3 and 1/3 of the need, in each run |
|---|---|
| the targets | 65%, 45%, 20% |
| before | 71%, 47%, 9%; 62%, 35%, 8%; 72%, 40%, 10% |
| before, with `usable` at 0.9 in place of 0.8 | 82%, 49%, 11%. Rejected: the model's uploads then wait too long, and the fall to 2/3 had rounds of 9% and 16%. |
| with the fix | 51%, 45%, 10%; 79%, 48%, 12%; 73%, 43%, 9%; and 100%, 50%, 17% in a run whose need was overstated by about a fifth |

The fix may gain five points at 2/3, but runs differ by more than that. In long runs at 2/3, the share still dips by a fifth to a quarter now and then. The slowest outcome still takes about eight periods, where the target is three.

**No constant closes the gap at a third.** The gateways then use all of their time even when only 4% of the clients upload. In a profile, reading and answering datagrams took 25%, connections 14%, probes 8%, the scheduler 10%, calls 7%, TLS handshakes 6% and checking the configuration 4%.
By our arithmetic, this base cost is a quarter of the need, and would have to fall by about two fifths. Silent clients would have to ask far less often, and so need another way to hear of a rise.
