# Frames and pooled memory, reviewed

Someone who wrote none of it read [the transport](framed-calls.md), [the pool](round-memory.md), and the pool's users in `worker`, `mix` and `entry`. **Nothing was found that loses data or gives a wrong answer.**
This was reading only: nothing ran under load or with the race detector, and no timing was measured.

## Fixed

**The transport left secrets in its own buffers.** An answer passes through a pooled buffer of 16 KiB, and a short body is copied behind its header. Neither copy was erased, so a round's secret could outlast its round on a quiet node.
Both are now erased. `multiplex.TestTheCopiesOfABodyAreErased` failed for each before the change.

## Left as it is

The second of these has since been fixed as [bug 317](bugs/bug-317-spare-answers-are-not-erased.md), and the third by keeping a copy.

| finding | why it stays |
|---|---|
| `crypto/tls` keeps the last record that it decrypted. A request of up to 8 KiB, such as a share, is copied to Go's heap. | It was so before. [privacy.md](../docs/privacy.md#assumed-or-not-bounded) now names these buffers. |
| The second answer to a hedged request, which may be a cell, lies on Go's heap and is not erased. A worker that makes little garbage reuses that heap later than it did. | Erasing it needs an owner for each such buffer. The changelog no longer says that every piece is erased. |
| `serveCheck` keeps its request's body, which the handlers of a worker must not do with a pooled one. | Only bodies over 4 KiB are pooled, and a bulletin has at most 2,048 bytes. **Raising `api.MaxBulletin` past 4,096 would make it read freed memory.** |
| A disk write that hangs holds all of that round's reply tables, and not only its own. | Such a worker fails `/boot`, and gets no more logs. |

## What held

| question | answer |
|---|---|
| Can a slow reader get a later round's bytes? | No. The sender reads a body only under its lock, `cut` takes that lock, and the handler releases its arena only after `Write` has returned. `Lend` fails once the arena is gone. |
| Can an answer be written after its call? | No. The reader checks under the call's lock that it has not ended, and a losing call holds its arena until its check has run. |
| Is a worker's answer to itself freed too soon? | No. Cells are used only by steps that the round's erasure waits for, and `serveKeep` holds the tables' arena. |
| Is an intake log freed while it is peeled? | No. It is closed after its last reader, or when the mixing has stopped. An append holds it while it syncs and forwards. |
| Can a tail confirm what is not on its disk? | No. It confirms after the sync, and after one failed write it refuses every batch, a repeated one too. A copy that is read back is checked against the input record, so damage can only abort the round. |
| Does an allocation at position 3 depend on a secret count? | No. Each size comes from a shard's length, the slots of a cell or the noise total, and each buffer is touched and erased in full. The board's part grows by appending, but its length is public. |
| Is a queue unbounded? | No. A connection has at most 2,048 handlers, each open until its answer has left. Heartbeats and loss probes are paced. Answers to TLS key updates collect below TLS without a flush, but `connlimit` allows a peer only 256 bytes of those. Before authentication a socket borrows no buffer. |

## Are the replaced tests as strict?

We compared the tests with commit 3a81626d. For `rpc` and `node` we read the whole difference, and for `test/privacy` the wiretap and its rules. In `session`, `core` and the gateway's packages, 179 of 285 tests kept their names.
A script listed those whose numeric limits had changed, and we read that list and eight of the tests. The other 106 were only matched by name or by file with the journal's lists, so **their successors' strictness is not confirmed.**

| test | change | verdict |
|---|---|---|
| `rpc`'s stopped body, flood of heartbeats and loss probes | They moved to `multiplex`. | As strict: the limits are the same, and a long body is new. |
| `node.TestTouchedMemoryCountsAsHeap` | It was deleted with its code. | Fair. |
| the wiretap | It predicts each message's exact bytes. | Stricter for lengths. It no longer checks what a head holds, but a head now has a fixed length. A round's Answers are left out of a client's byte count, as receipts were. |
| `TestCorruptNeighboursCannotExhaustAPilotsWorker` | It reads 200 kB a second, where it took one byte. | The limit of 2 GB is the same, and the new transport would hang up on the old reader. Neither form checks that an answer stayed unfinished. |
| `core.TestAClientIsSmallAndItsRoundsAllocateNothing` | Its limit rose from 900 to 1,000 bytes, with 30 gateways in place of three. | **Looser, and not listed.** A client takes 934 bytes. With three gateways it took 878 to 881 in three runs, so the old limit would still hold. |
| `core.TestAClientLeavesAGatewayThatKeepsPuttingItOff` | It allows ten dials in 24 rounds, where it allowed one in 20. | **Looser, and not listed.** The limits on lost rounds are the same for the old excuses, and six excuses are new. |
| `session.FuzzGatewayStream` | A hostile gateway may draw 192 messages, where it was 64. | **Looser, and not listed.** It now counts every kind of message. |
| `gateway.TestAnAddressGetsNoMoreThanItSent` | It counts IPv4's headers, and no longer IPv6's. | Fair for IPv4, whose padding is now shorter. IPv6 is covered only by `wire`'s test of the lengths: 570 + 48 = 393 + 129 + 2 × 48. |
| `gateway.TestClaimsForOldRoundsAreCheap` | Its claims come half as fast, and its flood of 70 is gone. | The budget changed, and `streams` now ends a flood. |
| `gateway.TestAReceiptComesBeforeItsClientRepeats` | It allows 40 ms for the network in place of 100, and its last upload is 100 ms earlier. | Stricter for the gateway, which has 60 to 710 ms, and had 150 to 900. |

[timetable.md](timetable.md#tests-that-were-replaced) already lists the client's other loosened limits.
