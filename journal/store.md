# The messenger's store

**Problem.** A device may be seized, lose power at any write, fill its disk or grow bad sectors. A desk saves 500 lines and 500
ratchets in every round. Old keys and disappeared messages must be replaced, not only unlinked. `internal/vault` is the answer.

## Options

Only the last was built. The others were ruled out by argument, and have no numbers.

| option | against it |
|---|---|
| one sealed file, replaced by rename | every save writes everything and waits for every other; a rename frees old blocks without overwriting them |
| a sealed file for each contact | the folder counts the contacts, and sizes and change times date each conversation; each save needs free space |
| bbolt or SQLite with sealed values | one writer at a time; freed pages and logs keep old values; keys, counts and lengths are in the clear |
| two slots used by turns | the other slot keeps the last key, and damage to the newer one silently rolls a ratchet back |
| **two mirrors of sealed 4 KiB pages, overwritten in place** | two syncs a save, twice the space, and the code is ours |

## How it works

- `key` holds a random master key under Argon2id (64 MiB, 3 passes), twice, with a checksum that needs no passphrase. So damage is
  never reported as a wrong passphrase. Wipe overwrites this file first, and then the pages.
- `pages.1` and `pages.2` hold the same pages in the same places, each sealed with XChaCha20-Poly1305. Free pages are sealed too.
- A record is written and synced in one mirror, then in the other. One always holds a whole version, and after a confirmed save both
  hold the new one: nothing old is left, and losing a copy rolls nothing back. After a failed write the next starts with the torn mirror.
- A crash can tear a page in one mirror only. A page that is unreadable in both is therefore damage. It costs one record, is counted
  for ever, and is never reused. A contact's history is in records of its own, and outlives the loss of its keys.
- The files double in the background while a quarter is still free. Lines, and contacts that have a line, hold spare room.

## Measured

ext4 on a virtual disk, 4 cores of a busy machine. A laptop's syncs are slower, and were not measured.

| | |
|---|---|
| save 18 KB | 0.5 ms |
| 500 such saves at once | 87 ms |
| open a new store | 0.11 s |
| open a desk with 500 conversations (twice 32 MiB) | 0.45 s |

A line's state is 18 KB, mostly zeros. Stored whole, a line and its contact would write 12 pages a round: 70 GB a day for 500 lines at
30 s. Without the zeros it is 4 pages, or 24 GB a day (47 MB for one line). Those figures are arithmetic. A big desk needs a disk to match.

## Tests, and what they missed

`TestEveryWriteFailsBothWays` fails each of a script's 104 writes and syncs, lost and landed. The program lives, dies, or dies in a
later write; unsynced pages are kept, dropped or torn; the recovery is cut short too. We then broke the code on purpose. Leaving out the
sync between mirrors, or the empty version that comes before a delete, was caught. Always starting with the first mirror was **not**: it
takes two faults in a row. "Dies later" was added for that, and catches it. The damage test found a real slip: the page that records the
files' size was reused after its loss, and the loss forgotten.

## What is left

- Without the passphrase: that this is a deaddrop store, its size to a power of two (it never shrinks), and when it last ran. Two looks
  at the disk show which pages changed, and so roughly how many lines are in use and how much history was added.
- Flash memory, copy-on-write file systems (APFS, btrfs), snapshots and backups may keep old pages, and the key file after a wipe.
  With the passphrase they can be read. Such file systems may also refuse an overwrite when full. Swap may hold what was in memory.
- Putting the whole folder back to an older copy is not detected, and its conversations will not go on. Nor is running two copies.
- All records share two files, so a sync that hangs holds up all of them, and its error may reach only one of several writers.
- The passphrase cannot be changed. macOS and Windows are compiled, and have not been run.

## Repairs today

A store keeps every page in two files, and repairs an old or damaged one from the other. It refuses to open, and changes nothing, if they come from two copies that were both used, are over 248 openings apart, or give a read error. In the last case, copy them to a good disk with a tool such as ddrescue, or move the failing one away. Whichever command makes a repair warns of it.

A running messenger makes a deleted file of pages again within two rounds, and checks one record in both files in each round, or all once it has found damage. It warns if one file has been replaced.

A running messenger puts its key file back if that is damaged, replaced or deleted. While it cannot, it confirms nothing, and can still make a backup. So deleting that file by hand is no wipe: use `deaddrop wipe`, which marks the store first.
