# A survey of tests that can fail by chance

**The problem.** `store.txt` required that the three bytes `Bob` be absent from 1 MiB of ciphertext. They are present with probability
1 − exp(−2²⁰/2²⁴) = 6.1%, and the failure printed the whole file. The [earlier search](flaky-tests.md) repeated only the quick packages, and this
script is slow. Repetition cannot show a probability of one in a million in any case, so this time we calculated where we could.

**Method.** We searched the tests for byte searches, negated script patterns, statistical thresholds, bytes overwritten with constants, uses of
unseeded randomness, fixed ports, and waits on the real clock. The survey covers the suite as it was at 6b1ba5f.

## Replaced

| test | chance of a false failure | replacement |
|---|---|---|
| `store.txt`, no plaintext in the store | 6.1% | The contact has a name of 21 bytes. No 8 consecutive bytes of it or of the message may be in any file of the store: 2 × 10⁻¹². A planted leak of 12 bytes of the name was caught |
| `courier.TestNoTightLoop`, at most 50 dials | about 2 × 10⁻⁴ | The mean of 20 runs is at most 46: 7.5 standard deviations. Shortening the longest pause by a fifth gives means of 50 to 51, and was caught |

`TestNoTightLoop` does not look random, and 224 repetitions of its package passed. Its pauses are drawn in the code under test. We found it by printing
the count: in 11,765 runs the mean was 42.5, the standard deviation 2.1, and one run failed with 51. Three of its four cases have that distribution.
Raising the limit would have weakened the test. Seeding the pauses would have tested one sequence for ever. The new test has no upper limit
for a single run, but one run with some 70 extra dials fails the mean.

## Left as they are

| test | event | probability |
|---|---|---|
| `courier.TestClientsSpreadOverAnEditionsGateways` | a gateway gets under 4 of 60 clients, or all move within two rounds | 1.4 × 10⁻⁷ |
| `talk.TestGuestIsSilentUntilMet` | 5 given bytes in about 12 random payloads | 10⁻⁹ |
| `talk`, erased state | `Meeting` and longer words in base64 | under 10⁻⁸ |
| `store.txt`, mistyped and foreign invitations | a 4-byte checksum or network tag matches | 7 × 10⁻¹⁰ |
| `lab/stats` | 35,000 checks at 10⁻¹⁵ each ([statistics](statistics.md)) | under 10⁻⁹ |
| `vault.TestFolderShowsNothingOfItsRecords` | 7 given bytes in a few MiB | 10⁻¹⁰ |
| `messenger`, removed messages | 8 or more given letters in base64 | under 10⁻⁹ |
| `courier.TestAClientGoesBackToItsGateway` | about 38 coin flips all fail | 10⁻¹¹ |
| `mix`, spread of knocks | a part has under 350 or over 650 of 2,000 | 9 × 10⁻¹⁴ |
| `messenger.TestLinesAreGivenOutInNoOrder` | 100 draws miss one of 3 lines | 7 × 10⁻¹⁸ |
| `replica` shares; `lab/adversary` erasure | 8 to 18 secret bytes recur | under 10⁻¹⁷ |
| `courier.TestGatewaysOnAFailedHostAreAvoided` | under 350 of 1,000 coin flips | 9 × 10⁻²² |
| `client.TestEachRunHasItsOwnOffsetAndNoSecondOnion` | 11 collisions among 60 offsets | 10⁻²⁵ |
| `courier.TestAStormConverges` | 167 s, where 8 runs took 132.3 to 132.6 s | negligible |
| `courier`, limits on the time of an outcome | the longest possible pause meets each limit | 0 |
| thresholds in `noise` and `privacy` | their sources are seeded | 0 |

The simulation and the property tests draw new seeds, but they assert invariants, so a failure there is a defect and not chance.

## What has no calculated probability

**Tests with real processes and a real clock** (`lab/e2e`, `adversary`, `bench`, `fleet`, `watch`, `ledger`, and the `dev` script) need rounds to commit in time.
Their chance of failing depends on the machine's load, and [flaky-tests](flaky-tests.md) records such failures. We changed none of their limits. Among the other
real-clock waits that we read, each either allows 30 s or more, or can only pass wrongly on a slow machine, with one exception: the listener test in `link`
allows 1 s to read a close that has already happened. Two copies of the `fleet` tests on one machine pick the same addresses once in 15,000 times; one copy cannot collide.

**Scenarios on a fake clock** still draw upload offsets and pauses. We read those of `client` and `courier`, but only some of `messenger`'s, and repeated them on four shared cores with no
failure: `client` 201 times, `courier` 224 (without its two slowest tests), `messenger` 11, `talk` 8, `mix` 14, `vault` 2, `gateway` 277, `worker` 269, `replica` 269, `link` 162, and nine other packages 19 to 511
times each. As `TestNoTightLoop` shows, that rules out only frequent failures.

## A second survey

At 8df19bba we searched the tests again for short byte strings, bytes overwritten with constants, and comments that name a probability. This finds no limit whose margin is unstated, which is the kind that [bug 501](bugs/bug-501-a-new-board-waits-for-two-old-ones.md) broke.

| test | chance of a false failure in a run of CI | |
|---|---|---|
| `messenger.TestARestoredDeskKeepsItsIdentityAndConversations` | 2.4 × 10⁻⁴, as `Port` must be absent from four backups of 256 KiB | Replaced: the name is longer, and its first 8 bytes must be absent. |
| `bench.TestClientsWithIssuedTicketsBehaveAsTheOthers` | under 10⁻⁵, from about 100 comparisons at 5.5 standard errors | Left, since a wider limit would be weaker. |
| the test of misbehaving readers in `gateway/files` | about 10⁻⁶ for each way, if two prefixes both share the attacker's queue | Left. |

We also repeated 217 quick tests of the readers, the servers and the client 100 times each, with no failure.

### Seeding `crypto/rand` does not give a commit one verdict

A property test has one set of cases for each commit. We tried the same for tests on a fake clock, with `cryptotest.SetGlobalRandom` in `bubble.Test`. The trial was `messenger.TestANewBoardWaitsForOnlyOneThatStalls` without its fix, which names the knock at which it fails. Each row is ten runs on one processor.

| seed | the knocks at which it failed |
|---|---|
| none | 2, 3, 6, 7 and 10 |
| 1 | 2, 3, 6, 7 and 10 |
| 2 | 3, 6, 7 and 10 |
| 3 | 3, 6, 7 and 10 |
| 4 | 2, 3, 6, 7 and 10 |

So it was not adopted. The reader's pauses come from `math/rand/v2`, whose global source cannot be seeded, and twelve files of the product use that package. The order of `select`, of maps and of timers that are due together would still vary. Seeding also forbids parallel tests, and would hide a rare defect until a package changed.

## A third search, by repetition

After [bug 600](bugs/bug-600-a-busy-connection-counts-as-silent.md), we repeated tests for an hour on six cores, mostly with their folders in memory. **None failed**, apart from two that our own limit on processor time killed.

| tests | commit | runs |
|---|---|---|
| 1,290 tests of the messenger, the client, the servers and the simulator, for up to 6 CPU-seconds each | d174cfe7 | 90,302. The median test ran 41 times, and 422 ran fewer than ten times |
| tests that were new or changed since then, and the gateway's and the session's again | up to b3046bbf | 61,881 |
| tests of real processes, two to four networks at a time | up to b3046bbf | 159 |
| ten minutes of `.ci/explore` | 0bf94816 | 64 jobs |

That used no race detector, and would miss most tests that fail once in 200 runs.

**A test's duration shows a defect sooner than its verdict does.** The test of bug 600 passed 17 times of 17, but one run took 68 s where the others took 42 to 48. A wait of two minutes had forgiven all but the longest delays.

`TestALostZoneDelaysNoClientOnALossyLink` had 1 to 4 late replies in six runs, where 15 are allowed. In six runs of `TestOneNarrowLinkHardlySlowsARound`, the best round was at least 2.1 s within its limit.
**Those margins misled us.** The second test passed 18 runs of 18 here, while a separate search saw it fail another of its checks in 2 of 42. That was bug 636. With its fix, and a stricter limit, the test passed 85 of 85 at b1c27274.
There the first test, which now judges each round of eight stories, had at most 6 late replies in a round, in six runs. It still allows 15.
