# Bugs that the fault tests found

What each would have cost if it had shipped. Privacy holes are in privacy-review.md, and parsers' bugs in fuzzing.md.

## The first load test

- **A gateway forgot a round's shards when the next round's were logged**, a sixth of a period before the deadline. Every later
  upload went unanswered and was left out: 18% of messages, every round, with no promise broken. The bench now counts them.

## The simulation

- **A restarted intake holder stayed useless for the round** (seeds 201, 266). If its neighbour then failed, their shard could not be
  sealed. Two restarts in a row, never overlapping, aborted a round: so would a rolling upgrade. It now catches up (intake.md).
- **A machine that still beat, but could not finish, blocked the commit** (seeds 22, 151). It keeps two shards' replies, and with under
  six shards that is more than the third that may be late, so no stand-in was asked. Any machine cut off one way aborted the round. Now a
  shard's second keeper is late as soon as its first has answered.
- **A stand-in made a reply table, and went on waiting for the stuck worker's** (seed 19). With three machines nobody else could keep
  it, and the round aborted.
- Seen while writing it: **a failed ledger write was not repeated.** Today's ledger retries by itself, so this cost nothing yet.

## The baseline runs

- **Late uploads were accepted: 124, in one run of three** (baseline.md). The logs were lost, so the cause is inferred. The host had
  frozen the whole machine, which stops the monotonic clock; the wall clock is then set forward. Nodes count monotonic time between
  readings of the replicas' clocks, so for up to a second all of them, the seal too, ran behind. It broke the promise on late uploads,
  and gave no wrong reply. A gateway now counts a jump of its wall clock against the deadline until it has read two replicas again
  (`clerk.Clock.Latest`). A freeze that no clock on the machine shows is still caught only by the seal.

## The independent check

It has its own client, faults and checker, and cuts links by dropping packets.

- **With half of position 1's machines down, gateways said *cut off* instead of *stalled*.** They wanted a majority of the workers. Every
  client kept changing gateway while the position was trying to recover. Two workers now suffice.
- **After `ledger replace`, claims for older rounds hung** for up to 25 periods, if their replies were lost too: gateways remembered that
  the round had committed. They now ask again when a lookup is slow, and say *expired*.

## Hostile clients (hostile-clients.md)

- **Idle sockets took a gateway's seats.** Strangers who sent nothing could shut out everyone who had to reconnect. With 70,000 such
  sockets and a storm, 97% of the honest onions missed a round, though an overloaded generator shares the blame.
- **Handshakes were paced by a guessed rate, abandoned ones included.** On the full network's share of processor, a storm kept a third of
  the clients out of the next round, and replies took 22 s. With less processor than guessed, it did not end.
- **The seal cut off uploads that had reached a gateway in time**: up to 18% of the honest onions in a round, when most came in the last
  second. Their senders were told "not included".
- Seen while reading: **a client that was backing off slept through its upload**, for up to half a period, though a gateway had room.

## The fault workloads

None gave a wrong answer. The runs are in fault-injection.md.

- **A full gateway cost a client as much patience as an outage.** After one failure the room is all on the repaired machine. At the
  next, clients drew among eight gateways of which two had room, and doubled their pause at each miss, to 15 s. Last replies came after 61
  and 98 s (on an overloaded machine), and thousands missed later rounds: so would any second failure, or a rolling upgrade. A client now
  tries up to eight others at once. The first version of that fix doubled the dial timeout too early, and failed `TestAStormConverges`.
- **A machine that could speak but not hear looked healthy.** Its beats on old calls wiped out the silence that new calls found, so each
  stage waited for it afresh. With one in each position the round stood for 13 s or more, and last replies took 21.6 s. Callers now ask a node
  that only beats for an echo; the same round took 6 s.
- **A gateway that was cut off said so only every 6 s.** Cut 3 s after the deadline, it said *slow* at 6 s and *cut off* at 13 s, too late
  for its clients to move in time. It now looks twice a second.

## Left over from those runs

- **A gateway that paused just after its waiting frame held its clients until 15 s**, so their replies came later still. Waiting
  frames now repeat every 3 s instead of 6, and a client leaves 6 s after the last. Only rounds slower than 9 s pay for the extra frames.

## Separate machines (real-machines.md)

- **Gateways fill up unevenly, and a client that met a full one backed off.** After a few faults, one killed or paused machine delayed 0.1% of
  the replies by up to 36 s, the last by 57 s, and hundreds of clients missed the next round. Quick tries of the other gateways brought that to
  16 s. Nothing evens the gateways out yet. *Later:* clients go back to their own; see the last point here.
- **When no shard took uploads, every client changed gateway**, though none could do better: a second storm after each restart of position 1.
  Gateways now say *waiting*.
- Open: **a restart of all of position 1 costs the uploads of the round whose intake was already logged**, even if it is back 25 s before
  that deadline. The round commits empty, and everyone is told.
- **Clients never went back to a gateway that had recovered.** One machine came to hold 39% of them, and when it failed their
  handshakes took the round past 15 s. A client now goes back, with chance one half, after each prompt outcome; it backs off if its
  gateway is still down, and stays where it is if many gateways failed at once.

## An overloaded hostile run

One run of `hostile.toml`, at a load average of 1,000, ended with 2 aborts and 9,807 violations: 4,846 stray, 4,933 split, 14 bad onions
accepted and 14 unreadable. Its record was deleted. Reading the load generator found three faults of its own that show when it is rounds
behind, and they were fixed: a client claimed an onion that it had never sent; an onion meant for a wrong round (r+3) reached that round; and a
reply whose keys had been dropped passed for unreadable. That left *split* open.

**The second fault gives the splits too.** A wrong-round onion that reaches r+3 is rightly accepted there, and answered as junk. The generator
filed that reply under r: one bad onion accepted, and one unreadable. If r had aborted, the checker now took it for committed, and counted every
client that was told of the abort as split. We staged it with 6,000 clients and 8 s rounds: the load stopped for 2.6 periods amid its
uploads, and position 2's workers until that round's cutoff. The tree before those fixes gave 8 bad accepted, 8 unreadable and 760 split; the
tree after them, an abort and no violation. The strays did not come back. That the lost run went the same way is an inference from its counts.

**Starving it on purpose**, 8 s rounds, all 26 or more nodes and the load on two cores, the generator up to 77 s behind:

| | runs | clients | violations |
|---|---|---|---|
| load, gateways, workers, replicas or whole positions stopped at random, for up to 3.5 periods | 12 | 3,000 to 8,000 | *no outcome* in two: 7 and 46 |
| the seeds of those two, after the fix below | 2 | 8,000 | none |
| nothing stopped | 4 | 15,000 to 30,000 | *no outcome* in three: 520, 370 and 561 |
| two of those three, with the load waiting 110 s at the end instead of 16 | 2 | 20,000 and 25,000 | none |

None gave a wrong or split answer. The 53 were the generator's: a retry on a side connection was accepted and lost its connection, the client's
courier had sent nothing, and nobody claimed. It now claims. The others, as far as we read their records, were clients that had found no lasting
connection when the run ended. The bench still waits only two periods, and still reports them.

## 10,000 simulated schedules

The first such run (seeds from 5,000,000) failed 13 times, all on the check that copies are back ten seconds after the last repair.

- **A worker that started with a slow replica's time skipped the latest round when it fetched its lost reply tables** (seeds 5000962,
  5003615, 5007704). That round's replies then had one copy for good, and one more lost disk would have lost them. It now follows every round.
- **It waited a whole period before writing again to a disk that had been full** (5000700, 5006116). Now a second. These two fixes also
  cleared 5002532 and 5006191.
- **Six were the check's fault.** A secret had reached only two disks, because the third replica was cut off or could not write; then all three
  stopped, and one of the two came back without its share. One share says nothing, by design, so the round aborts, and nothing is drawn again.
  The check now excuses that case, and docs/promises.md lists it. An independent reading found the first form of the excuse too wide: it now
  also demands that no running replica has the secret in memory.
