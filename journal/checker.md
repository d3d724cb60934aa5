# What the checker is given

**Problem.** A run of 2,000,000 onions a round must have every reply checked, from load processes that may one day be on
many hosts. Partners are on different processes, and whether a message is due depends on whether the partner's onion made
it into the round, which only the partner's process saw.

**Options.** These were reasoned through; only the last was built.

1. *Each client checks its own reply against the traffic plan.* No record is needed. But a client cannot tell a lost
   message from a partner whose upload was refused, nor see a split outcome, and a bug in the plan hides the same bug in
   the check.
2. *One summary for each client and round.* Small, but it is made from what the courier returns, and the courier drops a
   second outcome, which is the very thing to catch.
3. *An event for each frame, and a checker that knows nothing of the plan.* It groups onions by mailbox and applies the
   mailbox rule, so crowds, copies and absent partners need no cases of their own.

**Choice.** The third. Bodies are kept as 16-byte digests, so a calm round costs 112 bytes a client on disk. There is a file
for each round and process: the checker holds one round at a time, and hosts' records are joined by copying. Telling
"misrouted" from "wrong round" needs every round's bodies, so it is a second pass, made only if some reply was wrong.
*Later:* more events for each client made it about 140 bytes, and `fleet` did join many hosts' records ([real-machines.md](real-machines.md)).

**Limits.** If a sender never learnt its onion's fate and had no receipt, the checker allows either. Such onions are
counted as `unanswered`. "Late" is judged by the load's clock, which on one machine is the servers' too.

**What the first run showed.** It had no violations, and 16,353 replies of 20,000. Every upload in the last sixth of the
window got no receipt and then "not included", which breaks no promise, and which no figure counted. The gateway dropped a
round's shards as soon as the next round's were logged. The first guess, the earlier round's cutoff, falls at the same
moment; but round 1 has no earlier round, and failed too. `not_included` is now in the figures.

**The generator** runs the whole town's conversations from the seed in every process, and keeps its own share. That costs
a pass over all clients a round, and spares the processes any word with each other.
