# Slow and dead workers

Written afterwards, from the history and the other pages, which have the runs.

**The problem.** Every bucket needs a cell from every shard, so one slow worker holds up the round. A paused or cut-off machine sends no
reset, and from outside looks just like one that is busy peeling. With one such machine in each position, replies are still due in 15 s.

**Options.** Only the last was built.

1. *A batch framework, such as Spark or Flink.* It would show the shuffle in the sizes of its transfers, and spill secrets to disk.
2. *A coordinator that reassigns tasks,* with a failure detector. It needs its own failover, and all-to-all pings would be about 14,000
   requests a second at 60 workers ([pure-round.md](pure-round.md)).
3. *Whoever needs a piece pulls it, and asks the next worker too if it does not come.* Chosen. Any worker can compute any piece, so a
   wrong suspicion costs only work. Calls are plain `net/http` over mutual TLS (`internal/link`).

A server that is working or waiting sends a beat every 400 ms. The next is asked after 1.5 s of silence, or when a piece is still missing
0.3 s after two thirds of its siblings arrived. No node's own account of why it is late counts.
*Later:* the timeout adapts to measured round trips ([failure-detector](failure-detector.md)).

**What it gives.** At the full size, with one machine of each position killed, paused or without power, all nine rounds committed, and
99.9% had their replies in 5.8 to 11.0 s ([performance.md](../docs/performance.md)).

**What we got wrong** ([bugs.md](bugs.md), [privacy-review.md](privacy-review.md), [long-links.md](long-links.md)):

- *A beat is not health.* A machine that could speak but not hear held a round for 13 s or more. Callers now ask for an echo (7d94d8e),
  and the same round took 6 s.
- *"A third may be late" fails with few shards.* One stuck machine was more than a third of the keepers, so nobody stood in.
- *Patience leaks.* It followed the last scatter's time, which the network could then read to 1 ms (2b55bfd).
- *Asking is an attack.* A corrupt neighbour could have every worker compute every piece. A worker now does five times its share at most.
- *Hanging up on the loser* of a race left its connection cold, so it lost again.

**Left.** A stand-in starts cold, and must compute its piece. That did not save the one calm round of thirty that missed 5 s
([full-size.md](full-size.md)).

## Two silences in a row

The audit lost a round of 6 s when one machine of each position was cut off together; in two runs before, such rounds had taken 4.7 to 5.0 s against
a cutoff of 5. All three silences are noticed at once, after 1.5 s. But a stand-in then calls the neighbouring position's dead worker, which it
had never called before, and waits 1.5 s more. That was found by reading the code. We first took it for three silences in turn, and only noted the
limit in the documents.

| option | |
|---|---|
| a shorter silence for short periods | reasoned only: a beat and a cold connection need about 0.7 s, and busy machines would draw needless stand-ins |
| a stand-in treats its own calls as late from the start | reasoned only: after one early failure it would draft two more workers in each position |
| every worker watches every neighbour | reasoned only: 150 more calls a second at 30 machines |
| a worker watches the one or two that it would call as the first stand-in | chosen (6e0c435): an echo to each every 400 ms, while a round is under way |

On one machine, with 80 ms links and a machine of each position paused 20 ms after the deadline, half the replies took 3.37, 3.37 and 3.28 s before,
and 2.53, 3.44 and 2.50 s after, in one run of each, side by side. We did not find what held up the second; a ledger's election may have.
On 13 machines the three such rounds then took 4.64, 4.18 and 4.48 s, in one run: a gain of about 0.4 s, well under the 1.5 that we hoped for.
So something else is slow there too, and the margin is still thin.
