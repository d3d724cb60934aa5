# One independent client, and documents that say each thing once

**The problem.** Two clients were written from `docs/protocol.md` alone: one in `test/conformance`, and the audit's. Every change to the protocol had to be made in both, and
the first had already fallen behind, since it refused a position with five replicas. No vector had five, so no test noticed. The documents had the same fault: admission was on five pages.

| this work's five commits | before (2abe9b3) | after |
|---|---|---|
| product code, lines, with the lab | 58,548 | 58,548 |
| the audit, without its tests | 3,094 | 3,354 |
| tests | 46,360 | 45,695 |
| documents without the journal, lines | 4,583 | 4,516 |
| the same, words | 71,523 | 70,077 |
| the README, words | 2,243 | 1,454 |

"After" adds only these commits to "before", and leaves out the other work of that day.

## The client (95f51cb)

The audit's client stays, because it also retransmits, fails over and records. It gained the other's strict parser, and now runs the vectors (`go -C audit test`) and the checks against a live network
(`TestConformance`, in CI's cluster lane). Those checks use the audit's own transport, which also fails on an Edition or a Leaf inside a response. Three new vectors cover the number of replicas.

The comparison of the two parsers needs both in one test. We weighed three ways, and built only the last.

- The product's module could require the audit's. That needs a `replace` line, with which `go install` of a published version fails.
- The audit's module could require the product's. Its `go.mod` would then no longer show that it is independent.
- **The test runs `audit parse` as a program,** and sends it one file on each line. That costs a few seconds to build. The fuzzer is now guided by the coverage of our parser alone, where it used to see both.

**What is lost.** `go test ./...` still compares the parsers on every configuration vector, but only CI now holds the independent client to the other vectors. `docs/vectors` holds our own code to all of them, as before.

### Bugs planted

We planted 23, one at a time, and the changed tests caught 22. The live test passed before and after them with no bug.

| test | bugs that it caught |
|---|---|
| `FuzzParsersAgree`, on its seeds | our parser takes an offset of 24 hours; a leading zero; four replicas; a number of replicas that changes between editions; a signing key that two positions share |
| the audit's vector tests, after the vectors were written anew from the faulty product | a wrong label in the onion, the mailbox, the knock, the board, the response, and the edition's encoding |
| the same, with the fault in the audit | it takes only three replicas, which is the old client's bug; it does not check a round key's order |
| `TestConformance` | a Poll that is a byte too short is answered; a hedged Claim gets Waiting; a second onion is accepted; an upload to an ended round is refused as *early*; a malformed frame is refused as *flooding*; a Fetch's box is not checked; *not included* is reported as *aborted*; a response is sealed twice; a Poll gets more bytes than it paid for |

The one that it missed refuses an upload as *early* between the deadline and the round's end. The old test missed it too, because both upload late only after the commit. `TestLatenessGoesByArrival` catches it.
The second onion was caught only as fifteen missed rounds, which took 280 s.

### Two runs of the audit, neither of them a pass

We had three cores of a busy machine, where the audit asks for eight idle ones. So **we made no whole run of the audit with this client at its proper size.**

- With 300 clients in place of 4,000, it reported 94 onions as *left out*, and nothing else. In the flood's rounds, 144 honest onions had been refused as *full*, and no accepted onion was left out.
  At that size a gateway's share is 200 uploads, fewer than the flood's 256 prefixes, so the draw cannot spare everyone. The small run was our mistake.
- With 4,000 clients, the load process reached its limit of 20,000 open files as the flood began, and stopped. Until then it had followed a new edition and recorded 355,391 outcomes, with no bad frame, signature or certificate. The record was not checked further.

## Not done: the simulator's events in `lab/check`

We counted, and did not build it. The checker could replace about 40 lines of the simulator: the mailbox rule, a knock's place on the board, and five rules about one upload's answers. Turning the simulator's frames into ten kinds of event
would take at least as many. The rest must stay, because it compares what a client is told with the ledger and the disks, which the checker cannot see. The checker is also weaker on one shared rule: it demands an outcome only for
an accepted onion, and not in a stalled round, while the simulator demands one for every upload that was not finally refused.

## Nothing to do: the load generator's TLS clients

They are already driven from the datagram clients' event loop, by the same state machine (`load/loop.go`). Each connection keeps one goroutine that dials and reads, because `crypto/tls` has only blocking calls.
What is left outside the loop is `load/raw_tls.go`, 293 lines for clients that withhold bytes, never read, or send bad frames. Those block on purpose, so moving them would need a second state machine, and would save nothing.

## The documents

| subject | its one page | what the others now do |
|---|---|---|
| workload files, and the test bed | `bench.md` | `workloads.md` is gone |
| admission, and what a flood costs | `protocol.md` | `design.md` names the file, `operating.md` says how to choose the capacity, and `alerts.md` and `promises.md` link |
| what a thief gains | `privacy.md` | `operating.md` says only what to do |
| the mechanism behind each promise | `design.md`, `protocol.md`, `privacy.md` or `messenger.md` | 27 rows of `promises.md` name it and link. A mechanism that no other page describes stays in its row |
| the programs; an example script; the comparison with other tools | `install.md`; `scripts.md`; `privacy.md` | the README links |

The README has three rows of speed. The row for the first version on one machine went, and [earlier-runs](earlier-runs.md) has those runs.

**The documents shrank by only 2%.** Most of their length is facts that appear once. We kept the overlap between `messenger.md` and the guides for sources and newsrooms, because a source should not need a specification to learn what a backup risks.
