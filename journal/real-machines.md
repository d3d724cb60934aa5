# Forty rounds of faults on separate machines

Killing a process keeps what it has not synced, so no test on one machine shows that the syncs are there. This one does.

**Set-up.** 28 small virtual machines of 2 cores and 8 GiB: seven a position, with 80 ms between positions, and seven for the load.
`deaddrop fleet` ran `workloads/fleet.toml`: 100,000 TLS connections, noise 15,000, 30 s rounds, every transfer between positions
watched. Such machines differ up to twofold in speed, and spend their own cores on the network. The times include the watchers' proxies.

**Faults.** One draw a round from a shuffled deck (seed 1), caused from outside the machines. A power cut drops unsynced writes, and
peers get no reset until they send. The repair is `fleet run` again. We ran the same schedule twice: at 20898b2, and after the
fixes below, and others made meanwhile, at dcf47d0.

| | first run | second run |
|---|---|---|
| **violations** | **0** | **0** |
| committed (of those, empty); aborted; stalled | 37 (3); 3; 0 | 38 (3); 2; 0 |
| accepted; of those, never told their outcome | 3,655,630; 0 | 3,665,457; 0 |
| replies checked; messages among them | 3,357,057; 1,732,858 | 3,465,643; 1,793,570 |
| pieces between positions; repeats, all identical | 1,375; 1,797 | 1,347; 1,700 |
| machines restarted; nodes that died unasked | 86; 0 | 86; 0 |
| the 21 rounds\* with at most one machine of a position at fault: committed; 99.9% later than 15 s; worst | 21; 6; 35.9 s | 21; 2; 16.2 s |
| 99.9% in the worst round of all | 108 s | 34 s |
| servers' CPU a round; peak memory | 65 s; 8.7 GB | 73 s; 9.0 GB |

\* Without 27 and 29, which the fault of the round before had emptied.

In round 22 all of position 1 lost power during intake, and each of the 74,027 onions accepted before got its right reply. In 19, 24 and 28 a
whole position lost power within 2 s of the deadline, and the round committed after a cold start of its ledger. The second run's two
aborts had a whole position down for 20 and 26 s.

## What was slow, and why

- **Full gateways.** A gateway that returns stays empty, since nobody leaves a working one. After three faults most gateways were full, so a
  displaced client was mostly turned away, and doubled its pause each time. Claims were answered in 0.1 s; the rest was finding a seat.
  Clients now try the other gateways quickly first (d175293). Round 10 went from 35.9 to 16.2 s.
- **Rounds 10 and 18 still miss 15 s**, by 1.2 and 0.2 s. A silent gateway's clients leave it after 9 s, and up to 19,600 of them then need
  a handshake with one of the few gateways that have room. The latest were on the busiest load machine; the other six had 99.9% within
  15.0 s. Nothing evens the gateways out yet. With 120 gateways, a client's eight quick tries will not always find the empty ones.
  *Later:* clients go back to a gateway that has recovered (eec0f1c). This schedule was not run again; at the full size, one failed machine
  of each position took 11 s at worst ([full-size.md](full-size.md)).
- **A restart of all of position 1 after the next intake is logged empties that round** (27, 29; in 26 it was down for nearly all of intake).
  Intake is logged 35 s before the deadline, and a restarted holder takes no uploads. Every sender is told, and no promise breaks, but
  `committed` flatters such a round. Not fixed: it needs a second intake record for a round.
- **In those rounds all clients also changed gateway**, having had no receipt, on top of the restart's own storm. A gateway whose shards all
  refuse now says *waiting* (134fef4). Some clients still move after the deadline, probably because searches without a receipt are rationed.
- **Two gateways down leave 98,000 seats**, so rounds 8 and 30 lost 4% of their uploads. The network is sized for one.
- The calm warm-up round took 6.9 s, and the fastest rounds 3 to 4 s. We did not profile that.

**Not shown.** We did not run a build without its syncs, to see this test fail. Power cuts seldom fell between a commit and the last
reply, so the reply tables' syncs are tested less than the intake's and the ledger's. No machine came back with an old disk, no clock of
position 1 was drawn, and position 3's output has no noise count to watch.

## Every round

Machine 2.4 is number 4, from 0, of position 2; numbers 0 to 2 have the replicas. A cut parts the named machines from all others,
clients included. Times are seconds: the fault's start from the deadline, its length, and the time to 99.9% of the replies (with the
number accepted, if not all).

| round | fault | at | for | first run | second run |
|---|---|---|---|---|---|
| 1 | cut, from: 1.0, 2.6, 3.0 | +0.4 | 25 | 11.6 | 11.4 |
| 2 | power: 1.4, 2.1, 3.4 | +1.3 | 8 | 12.1 | 11.5 |
| 3 | power: 3.0, 3.1 | +0.7 | 20 | aborted | 25.8 |
| 4 | power: 2.4 | +1.4 | 7 | 4.8 | 5.6 |
| 5 | disk at 20 operations/s: 1.0 | -9.6 | 20 | 5.8 | 5.4 |
| 6 | kill: 1.2 | +0.5 | 3 | 28.0 | 8.2 |
| 7 | power: 1.0, 1.1 | +2.0 | 5 | 49.5 (99,988) | 22.1 |
| 8 | power: 1.0, 1.1 | -11.5 | 4 | 29.7 (97,915) | 10.1 (96,051) |
| 9 | power: all of 2 | +0.4 | 20 | aborted | aborted |
| 10 | pause: 1.6, 2.2, 3.1 | +1.1 | 24 | 35.9 | 16.2 |
| 11 | power, emptied disk: 2.2 | +0.7 | 6 | 5.5 (99,386) | 5.7 |
| 12 | cut: 1.3, 2.0, 3.2 | +1.5 | 3 | 7.5 | 7.8 |
| 13 | clock: 2.0 by -40 s | -9.2 | 20 | 4.8 | 5.9 |
| 14 | cut: 1.1, 2.2, 3.1 | -13.8 | 8 | 3.7 (99,106) | 5.6 |
| 15 | cut, positions: 2 and 3 | -12.2 | 9 | 3.2 | 4.1 |
| 16 | cut, from: 1.3, 2.3, 3.1 | -6.3 | 4 | 3.6 (99,721) | 3.8 |
| 17 | power: 2.4, 2.5 | -4.1 | 4 | 6.3 | 5.7 |
| 18 | power, emptied disk: 1.2 | -0.4 | 4 | 33.6 | 15.2 |
| 19 | power: all of 3 | +0.6 | 6 | 12.1 (99,769) | 11.8 |
| 20 | power, emptied disk: 3.1 | +1.9 | 24 | 3.0 | 6.4 |
| 21 | clock: 3.0 by +40 s | -0.1 | 20 | 4.1 | 4.4 |
| 22 | power: all of 1 | -6.1 | 3 | 30.6 (73,777) | 24.4 (74,027) |
| 23 | cut, positions: 2 to 3 | -3.9 | 4 | 6.9 (93,418) | 7.1 |
| 24 | power: all of 3 | +1.6 | 4 | 13.7 | 12.8 |
| 25 | power: all of 1 | +0.7 | 26 | aborted | aborted |
| 26 | power: all of 1 | +1.1 | 4 | empty | empty |
| 27 | power: 3.0 | -7.7 | 18 | empty | empty |
| 28 | power: all of 1 | +0.5 | 3 | 108.0 | 34.1 |
| 29 | power: 1.6, 2.1, 3.1 | +0.5 | 4 | empty | empty |
| 30 | power: 1.4, 1.5 | -12.9 | 6 | 29.5 (96,735) | 10.7 (95,432) |
| 31 | cut, to: 1.0, 2.2, 3.1 | +0.8 | 3 | 8.0 (99,294) | 8.9 |
| 32 | cut, to: 1.0, 2.1, 3.1 | +1.0 | 20 | 33.8 (99,985) | 12.2 |
| 33 | pause: 1.6, 2.0, 3.0 | +1.4 | 5 | 8.0 (99,612) | 8.1 |
| 34 | pause: 1.2, 2.1, 3.2 | +1.5 | 6 | 8.9 | 8.9 |
| 35 | kill: 1.6 | +1.8 | 5 | 16.5 | 9.4 |
| 36 | power: 1.0, 1.1 | -7.2 | 6 | 35.8 (97,728) | 15.8 (99,947) |
| 37 | power: all of 2 | -5.4 | 4 | 6.6 (99,317) | 10.2 |
| 38 | power: 1.3, 2.4, 3.5 | +1.2 | 8 | 23.3 | 14.8 |
| 39 | disk at 20 operations/s: 2.2 | -10.1 | 20 | 5.6 (99,999) | 5.4 |
| 40 | power: 1.2, 1.3 | +0.6 | 3 | 31.3 | 16.0 |
