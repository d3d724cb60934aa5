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
