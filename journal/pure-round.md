# A round is a pure function

**The problem.** A position that crashes after some output has left must emit the same output again. Two samples of one
batch, with different noise or order, break the privacy bound. And one slow worker must not hold up the round. Both need
someone else to produce bytes that a dead process may already have sent.

**Options.**

1. *Store the output before sending it.* Every position would sync its batch on two disks, forward and back: at 2,000,000
   clients about 480 + 416 MB of output, and the reply keys and the permutation too. Earlier measurements put a 64 MiB sync
   at 0.26 s on the small machines. It also puts the permutation on disk, for whoever seizes it. Rejected on paper.
2. *A coordinator that hands out tasks and reassigns them.* It needs its own failover, and a reassigned task must still give
   the same bytes, so determinism is needed anyway. Rejected on paper.
3. *Log 40 secret bytes and the input's digests, and derive everything.* Chosen. Recovery is recomputation, which costs one
   shard's peel.

**What followed from it.**

- `crypto/hpke` draws its own ephemeral keys, so it cannot rebuild noise. `onion/hpke.go` is the RFC 9180 key schedule over
  the standard library's X25519 and HKDF, held to `crypto/hpke` by tests. Clients and noise use the same code.
  *Later:* servers open and wrap in batches, on our own X25519 and HMAC, to the same bytes ([x25519.md](x25519.md)).
- Cell sizes must be equal on every processor, so they are computed in integers (shuffle.md).
- A worker needs no orders. It computes what it is asked for, once (`worker/round.go`, `once`). Position 1's replicas ask for
  the replies before the deadline, and that demand runs down the chain. We had planned a separate failure detector so that a
  stand-in starts before anyone asks. It was not needed: the requests for the way back are already waiting on the dead
  worker, and move to its stand-in as soon as its beats stop. All-to-all pings would have been about 14,000 requests a second
  at 60 workers a position.
- Workers propose the input and replies records, from the headers of the cells that they hold. Replicas polling the workers
  for digests would have been one more round of calls on the critical path.
- A trap seen while writing `link.Race`: if an early request is *refused*, the caller moves on through every worker, and
  when the round opens all of them compute the same piece. So workers hold early requests, and a race never has more trusted
  calls open than it needs answers.

**Evidence.** `e2e.TestPositionReplaysItsOutputAndRefusesAnotherBatch` kills each whole position after its first piece has
left, all in one round, and compares the bytes. It also offers position 2 its batch less one onion, and asks every worker
for every output. The round still commits.

## The records today

| record | what it holds | it is logged before | what could otherwise go wrong |
|---|---|---|---|
| plan | The secret's hash, the public round key, the number of shards, the edition and `mix.Format` | the round key is published | A restarted position could draw a new secret. |
| keys | All three round keys and shard counts, and the noise | the position signs them or makes noise | Noise could use other keys than the clients did, and so stand out. |
| announcement (position 1) | The keys, with three signatures | clients get the keys | Nothing. It is how gateways get them. |
| intake (position 1) | Which two workers store each intake log | any onion is accepted | Uploads could be assigned to a dead machine. |
| reassignment (position 1) | The reserve logs | they accept onions | A log might not be frozen. |
| roster | [Which workers are working](../docs/design.md#the-roster) | any piece is computed | Nodes could disagree on who may compute a piece. |
| early (position 1) | The length and digest of each shard's early part | that part is scattered | Two workers could cut a shard at different places. |
| input | Each input shard's length and digest, and the previous position's shuffle key | any whole shard is scattered | An attacker could send the batch again without one onion, and compare the outputs. |
| replies (positions 1 and 2) | The digests of the next position's replies | any reply leaves | An attacker could send them again with one changed, and see where that one goes. |
| outcome (position 1) | That the round committed, who stores its results, and the digests of the board's pages | any client is told the result | Some clients could get replies while others are told *aborted*. |
