# The margins of tests that run on the real clock

**The problem.** Two earlier searches ([one](hostile-clients-in-ci.md), [two](chance-failures-on-real-processes.md)) left tests that had failed on a crowded machine. We ran them again to learn what they run short of. None of them has changed.

| test | cores | passed | failed |
|---|---|---|---|
| `TestOneRoundUnderEveryAttack`, without `-race`, as in CI | two, shared with the next; CI gives it four | 11 | 0 |
| `TestNetworkScripts/answers` | two, shared; CI gives it three | 4 | 1 |
| `TestChangeNoise`, twice on each transport | three, shared | 4 | 0 |
| `TestChangeRestart/datagrams` | three, shared | 2 | 0 |

The failed run of `answers` shared its cores with a compiler and then with a flood. At least 43 of its 130 rounds aborted, although syncs took under 10 ms. Its rounds of 1 s cannot outlast that.

## Restarting a gateway that has TLS clients

`TestChangeRestart/tls` and `TestChangeFormat/tls` restart both gateways in turn. All 2,000 clients then have 4.9 s for a new handshake.

| cores | simulations beside the test | the slowest reconnection in each run of `TestChangeRestart/tls` |
|---|---|---|
| 3 | with an equal share of the cores | 5.7 s (failed), 4.2 s (failed), 2.4 s |
| 4 | with an equal share | 2.6, 3.3, 2.7 and 2.7 s |
| 3 | at idle priority, as in CI | 2.2 s |
| 4 | at idle priority | 1.3 s |

We traced the runs that passed. The gateway hardly ever paused its handshakes on purpose. The queue was sometimes in the generator and sometimes at the gateway, and we found no cause but processor time.
A gateway computes one handshake at a time on three cores, and two on four. `TestChangeFormat/tls` had three in CI, and once lost 933 replies there after such a restart. It now has four, like `TestChangeRestart/tls`.

**A mistake.** We meant the first seven runs to have only idle work beside them, but started that work in another session. With `sched_autogroup_enabled`, Linux shares processors equally among sessions, whatever their priorities. CI's lanes are all in one session.

## The slow disk and the clock

For an hour we timed a few syncs a second, and read the device's counters. Their median was 4 ms while the device wrote 378 MB a second.
Twice, for up to 15 s, it was 150 to 270 ms, while the device completed only 7 to 25 MB of writes a second. So the volume of the tests' writes does not explain slow syncs. We suspect the virtual machine's host, which we cannot observe.

The wall clock did not jump in that hour. A jump, or minutes of slow syncs, would still fail the tests that have short rounds.
