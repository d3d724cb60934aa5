# Changes under load

Operators must be able to change a running network without a client noticing. `go test ./internal/lab/bench -run TestChange -long`
holds them to that, on real processes and through `internal/operator`. Each story is a network of its own, with 2,000 clients and 5 s
rounds (`testdata/changes.toml`: Zipf desks, a surge, half of the uploads in the window's last half second, knocks, churn). A story passes
only with 0 violations and **a checked reply for every client in every measured round**. Plain `go test` runs a small form of the noise story.

One run: four stories at a time on 4 cores, 191 s in all. All 88 rounds committed, with 176,000 of 176,000 replies and 0 violations.

| story | rounds | worst 99.9% | what shows that it happened |
|---|---|---|---|
| every node restarted, lap after lap, as fast as `/readyz` allows | 14 | 0.37 s | 66 restarts, each with exit status 0 |
| gateways told to stop during the last uploads | 5 | 0.48 s | |
| a worker in each position and a gateway added, others drained, stopped, removed | 15 | 0.57 s | the drained worked up to the named round and the new from it; the old gateway's uploads fall to 0 in four rounds; logged shards 3, then 5, 4 and 6, then 3 |
| every certificate runs out three times | 9 | 1.52 s | every node shows the new one; the old is refused on open and new connections |
| noise from 3,000 to 6,000 | 8 | 1.52 s | counted on the links, each position's is within the old law up to the named round, and the new law from it |
| each ledger's leader killed, and replaced at a new address with an empty disk | 9 | 0.55 s | ready 1.1 s after the edition; rounds go on with a second replica stopped |
| a worker and a ledger's leader stolen, and left running; signing key rotated | 10 | 1.40 s | the keys fetched a secret before; then waiting, open and new connections get nothing, and the old key's signature is bad from the named round |
| upgrade to a program with another `mix.Format`, and really other bytes | 18 | 1.44 s | logged formats went 3, 4, 3, 4; each worker served exactly the rounds of its own |

## What failed in the system

- **"It answers" is not "ready".** Going on as soon as a port answered, all of position 1's workers restarted within a second. The round
  committed with none of its 2,000 onions, since a restarted holder takes no more. `/readyz` waits for a round that the worker can hold.
- **A gateway stopped at once.** Stopped 0.56 s before the deadline, it cost 10 clients their round. Now it waits until early in a round, when its
  clients have their replies and most of a period to find another. Draining by an edition also works, but takes three signatures.
- **Readiness set no pace** for gateways, or for workers past position 1: they were ready in 0.1 s, so a script could move every client twice in a
  second, or restart all workers inside one round. 250 restarts a position in 55 s aborted nothing at this size. At full size each costs
  seconds of recomputing, so both now wait for the next round. That is reasoned, not measured; 60 workers then take half an hour.

## What failed in the test, and wrong guesses

- **Two messages lost** in a round of the new format. The test's own "other format" reversed the order of tags, and so broke the search that deals
  them into cells: 594 entries went astray in 1,000 random shards, and none without the change. It now reverses a gathered bucket.
- **Clients could not reconnect for up to a minute**, in three runs, with rounds missed and accepted onions left with no outcome. We blamed the
  gateways' handshakes, then busy cores; but one story beside eight busy loops passed. Then a dial failed with "cannot assign requested
  address". The generator bound a source address before connecting, which takes a port from everyone until a minute after the close, and other
  load ran on the machine: 18,000 such ports were waiting on one address. With `IP_BIND_ADDRESS_NO_PORT` the same stories passed. We did not
  profile the earlier two runs, so there the cause is inferred.
- Two checks were wrong. One wanted work from a worker that is upgraded before its first round; it now wants work in every whole round of its format. One
  took a stolen replica's note that it had no majority for a record.

## Still open

A later run had two stories at a time on **2 cores** of a shared machine (304 s). Six passed. In the restart and the upgrade story every round committed
with 0 violations, but clients had only 25,051 of 28,000 and 30,938 of 36,000 replies: for four or five rounds many missed their uploads, and the
slowest reply took 25 s. The cause was not measured. The generators ran up to 4 s behind, and in the restart story the losses began before any
gateway was stopped, so suspect full processors first. If so, ports may not have been the whole cause above.

## Checked afterwards

Planted bugs were caught: a new edition that keeps the old noise, a revocation that spares open connections, and one aborted round.
The noise and theft stories each failed once while they were being written, and we do not know why. Each then passed 4 runs of 4. Beside six
busy loops on their four cores each passed 2 of 3. In the failed run, with two more networks and a compiler there too, the load fell 5 and 8 s
behind its schedule and clients missed the first rounds; every round committed, with 0 violations. So the stories need their cores.

## Not shown

Full size, and links with delay. The load's clients share one description, so an edition that reaches one has reached all. The drained worker of
position 1 is removed as lost, since it would keep boards for a day. The warm-up round is checked, but may miss clients that are still connecting.
