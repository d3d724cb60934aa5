# Importing a replaced ledger's commits

The code was added in e955b24f, and the check of Raft's senders in ec4c341b.

**The problem.** The fix for [bug 97](bugs/bug-97-replaced-ledger-loses-boards.md) kept a replaced ledger's commits in a file on each replica. Those files needed their own copying, checking, repair and quorum reads, in 961 lines beside Raft,
and that code caused bugs 136, 139, 150, 153, 174, 176 and 186. A thief's forged commit also survived a replacement, unless the operator remembered to delete a folder.

**The design.** The new ledger's leader fetches what every replica has saved, writes it as ordinary outcome records, and then writes a mark. No replica answers anything before the mark, and each write is conditional on its absence.
Raft then copies and repairs those records, and they expire oldest first, like any others. Each replica deletes its file once its database has the mark.

`ledger replace` asks which replicas were stolen, and has no default, because one wrong answer keeps forged commits and the other may lose true ones. On a stolen replica it empties the folder.
On the others it records the names, so the import ignores that replica even if the command was never run there. A commit that a majority contradict is still dropped, in case a theft went unnoticed.

| option | why not |
|---|---|
| Keep the exchange before etcd starts, so that every replica has the union and any majority can finish the import | It keeps most of the second protocol. It would help only if a replica died between etcd's start and the mark, and one that died a moment earlier has always stalled the position. Not built. |
| Put the old commits in one record | A day of them exceeds a record's limit, and they could not expire one at a time. Not built. |
| Have a majority sign each commit | It adds an exchange before every round's replies, and does not remove the limit below. Not built. |

**Traps.** The list of commits calls every round after its start aborted unless it committed, so that start must stay at the new ledger's first round while imported commits are deleted.
The list also dropped the mark *empty* from commits before its start, and the replicas' rule for expiry passed over them, which would have deleted all but 25 at the first cutoff.

**Upgrading.** A ledger that cadb7796 replaced has no mark, and its files are the import's input, so its first start imports them. That start needs every replica of position 1, as it did before.
`ledger.TestFoldersWithInheritedFilesOpenWhole` opens folders that cadb7796 made.

## The limit

A thief who runs a stolen replica before it is revoked can propose a commit through Raft. The honest replicas store it exactly as they store a true one, and the old ledger serves it. After that no disk differs from a history in which the round did commit,
so no import can tell the two apart. Preventing it takes a consensus protocol that tolerates a lying member, in which the other replicas would also have to check each commit with the workers. No design for crashes does that, so it is a stated limit.
Such a record gives wrong answers only about its own round, and expires like any other commit.

## Raft's senders

etcd believes the sender that a message names, so a stolen replica could also vote and acknowledge as the others. Each peer's streams and requests now pass through a filter for the replica that its certificate names (`ledger/senders.go`).
That replaces one more private field of etcd. The alternative was to parse etcd's two stream formats ourselves, and we did not build it.

## What was run

- `ledger.TestAnInterruptedImportIsFinished` stops every replica during the import of a day's 2,907 commits, each of about 1.4 KB. Their next start, with the election and the rest of the import, took 2.1 s.
- `e2e.TestReplacingTheLedgerKeepsBoardsAndReplies` and `e2e.TestANewLedgerKeepsRepliesWhoseWorkersAreDown` passed on real processes.
- Two new tests failed at first through errors of their own. One waited for a round that it had never closed, and one expected a record that three of five replicas contradicted.
- `ledger.TestASlowDiskDoesNotKeepAHalfCutLeaderInPlace` failed once the filter was in place, because etcd's method for cutting a peer off does nothing on a wrapped transport. The test now cuts the same links on the transport itself.
