# Intake and claims

**The problem.** *Accepted* must survive the loss of any one machine, the deadline must fence a paused gateway, and the seal
must not wait for a silent holder.

**Two copies.** If gateways wrote to both holders, the copies would have different orders, and no one copy could be named by a
length and a digest. So a head orders the batches and a tail follows it, and each copy is a prefix of one sequence.

**Which copy to seal.** The first plan was to wait a moment for both and take the shorter, because the head may have onions
that the tail lacks, and a shard named by such a copy dies with the head. Instead a head reports only what the tail has
confirmed, and confirms nothing once sealed. Then either answer names bytes that both hold, and the first one wins with no
timer.

**Knowing that one has restarted.** A marker on disk is no use when the disk is old. The intake record names each holder's
boot nonce, so a worker sees from the ledger that it is not the process that was chosen. If both holders restarted we take the
longer copy; if both files are gone the round aborts, rather than commit an empty shard. `intake_test.go` checks these rules
under random losses, seals and restarts.

**Catching up.** At first a restarted holder just stayed out for the round. The simulation showed what that costs: a machine
restarts during round r, after r+1's intake is logged; its neighbour fails in r+1; their shard cannot be sealed, and the round aborts,
though only one machine was ever down. Now a restarted holder seals the other copy and takes it over. Resuming appends was
rejected: a holder that has forgotten that it was sealed would confirm onions that the input record leaves out.

**Claims.** A receipt could have been a shard and an index, with a second path by digest for clients that never got one. We
kept only the digest. Reply tables are sorted by it, which is done while the worker waits for the way back, and the receipt
is just a hint of the shard. A gateway's own clients and those of a dead gateway are then served by the same code. It costs
16 bytes an onion on disk and in each request.

**The seal is 100 ms after the deadline.** Gateways refuse by the deadline itself. Without the gap, an upload that arrived just
in time would race the seal. Under load the gap was too short, so a busy shard now waits for a lull (hostile-clients.md).
