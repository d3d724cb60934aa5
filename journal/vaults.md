# Vaults: a source inside a reader

## The problem

[Readers](readers.md) are a crowd only if a source can be one of them, on the wire and in storage. A messenger's store has two files of at least 1 MiB that grow, needs a passphrase to run, and is written when its user acts.

## Who stores the vault

| option | verdict |
|---|---|
| The messenger's own store, with decoy files for readers | Not built. It is 2 MiB for every reader, and a source's files would have other dates. |
| The vault writes one blob itself, and the reader touches it | Not built. Two Workers would share a file, and a kill would leave the date of the user's last action. |
| The vault only returns sealed bytes, and the reader stores them with its line's record | Chosen. No write depends on the vault, and a knock is counted before it is sent with no further rule. |

The price is that a change is safe only a round later, so the view has `saved`. Every reader also writes 256 KiB a round.
The two copies are written in turn, as the store's mirrors are, because a browser's file has no atomic replacement.

The logic is the messenger's: `Vault` has a `Messenger` whose records are in memory, compressed, without the dummies and the network's configuration. It feeds that messenger's one line by hand.
A conversation with a tip, an answer and a post took 42.7 KB, most of it the card's daily keys. Those are now dropped once the desk has answered.

A tip's price needed both privacy budgets, which took 2.3 to 2.4 s as WebAssembly in Node, in three runs at a noise of 300,000. It now computes only that of knocks, in 0.7 to 0.9 s.

A reader keeps no results across visits, so the vault stores the rounds that may have taken a knock. The next result charges exactly those. The messenger's rule for a lost line would have charged several tries at each visit.

## Row locators

A conversation's ID opens its row's header. Stored in the clear, it would show anyone with the table that a conversation exists. The tag now comes from a locator, which is a hash of the ID. Three further things would have shown a vault's use:

- **A stored desk.** A reader's would date from its first visit, and a source's from its tip. So the state has 32 random bytes, which select a listed desk by rendezvous hashing, and a vault tries values until its desk wins. When an edition adds a desk, one source in n + 1 reads the wrong block until it next unlocks.
  A review found that the choice must be among the desks that the app offers. With ten listed and one offered, nine readers in ten were cleared by their storage.
- **A stored cell.** After a tip it would be the old locator's. So it is sealed to a public key in the state, whose private key a reader never has.
- **Choosing among the blocks that were served.** A corrupt position could then choose the desk.

The first plan was to change the tag for everybody, since version 7 makes all clients upgrade. But the test of upgrades reads a released desk's block before that desk has restarted. So four zeros in the salt mark the new kind, and the servers need no change.

A seized desk can still recognise its sources' locators on seized phones. No design that reads the row without the passphrase avoids that.

## The size of the crowd

`knock --check` called a tip hidden on a network with no other client. The figure must reach all clients alike, and nobody may fetch it.

| where | verdict |
|---|---|
| a board's summary | Only desks read one, and it counts knocks, not clients. |
| the signed announcement | It is signed before the round. Signatures would add nothing either, since position 1 can add clients. |
| the Welcome | It costs nothing in a round, but a messenger would show a figure up to six hours old. |
| one byte in every Answer | Chosen, while version 7 is unreleased. A round by datagram costs two more bytes. |

Gateways already hear the length of position 1's logged input from the replicas, for shedding. That input has no noise yet, and its length is public, so the figure shows nothing about the split or about who talks.
A gateway takes what a majority of the replicas say. The limit of 1,000 for a warning is a judgement, and has no derivation.

## Checked

All on the fake clock, which cannot see processor time.

- `observer.TestASourceLooksLikeAReader`: a source that tips, reads and posts, through a vault that sometimes hangs for 45 s, has a plain reader's packets and writes to the nanosecond.
  It failed when the reader skipped the write of an unchanged vault, and when the line's save waited for the vault.
- `messenger.TestNoKillLosesWhatAVaultHasSaved`: 80 kills, some in the middle of a write, lose nothing that was called saved, and leave no knock uncounted. It failed with one copy in place of two.
