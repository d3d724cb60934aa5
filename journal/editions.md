# Changing the description while rounds run

**The problem.** A network was the hash of its one description. That hash is in every onion's `info`, every card, every
invitation and every client's stored state, so adding a worker or raising the noise made a new network and ended every
conversation. Reading the code showed three more things tied to the one file: records name workers by their place in its
list, a board's page count is its shard count and boards live for a day, and the size of a cell follows from its noise.
This was settled by argument; there are no timings.

**Options.**

1. *Restart everything on a new file.* No new code, but downtime, and clients would have to be told some other way.
2. *Each position signs its own list of machines; all three sign only the terms.* Adding a worker would need one
   signature. But shards follow workers, and a position's shard count sets its neighbour's cells, so the others must sign
   most such changes anyway. It would add a second signed format for clients to follow.
3. *A chain of descriptions, each naming the one before.* Every node and client would keep, fetch and prune a history, and
   one with a gap would misread yesterday's board.
4. *One file that carries the earlier editions which still matter.* Chosen. Everyone holds exactly one file, the higher
   number wins, and someone who was away for a year needs only the newest. It costs a copy of the list of machines for each
   change of the last day, at most 16.

**What follows.**

- The *charter* (name, genesis, period, the three roots) is the network's name for life. A new period or a lost root key
  means a new network.
- A node's number is its place in the list. One that leaves is first drained, so that it can serve what it keeps, and then
  leaves its place vacant. A new machine in that place is just a worker with an empty disk.
- The plan logs the edition's digest, and offers carry it. A round's bytes depend on the noise law, so a worker that has
  another edition for the round stays out of it. The key set does not name the edition: clients need it only for
  addresses, signing keys and boards, so one that has not heard yet keeps its rounds.
- `Network` has no noise, shards or nodes of its own, only `At(round)`. Keeping those fields would have spared some sixty
  edits, and let any code read a stale value without a compile error.

**Found on the way.** The check of a round's format guarded only peeling. A worker of another format would still have
gathered, and could have emitted other bytes for a logged round. The check now stands before every piece.

**Left.** A corrupt operator can hold back an edition that all three signed and release it after its first round. Rounds
planned just then abort, and boards since its first round may be misread; that operator could abort or drop them anyway.
The noise is always one that the honest operator signed.
