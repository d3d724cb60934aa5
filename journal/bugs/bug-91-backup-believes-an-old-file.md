# Bug 91: a backup silently left out messages if one file of the store had gone back

**Found by** a tester of the clients, on the real programs.


**How it showed.** `pages.2` was overwritten with an older copy of itself while the messenger ran. `deaddrop backup` reported success, and the backup had none of the four messages that `pages.1` still held.

**Cause.** A backup read each record from one file, and believed any version that passed its check. It took a free page to mean that the record's first write had failed.

**Fix.** The store remembers each record's last confirmed write, and believes no older page. It then reads the other file, and fails if that is old too.

**Test.** `store.TestASnapshotBelievesNoOldMirror`.

**Cost.** 16 bytes of memory for each record.
