# Changing the store's key, and holding the desk's port

The code was added in f2d63358 (the key) and f600ef87 (the port).

## The key

A change of passphrase only sealed the same master key again. So an old copy of the key file, with the old passphrase, opened every later copy of the store. The guide told the owner to back up, wipe and restore, which ends the journalists' access.

The desk must keep running during a change, because stopping shows on the network. The first two options were only reasoned about.

| option | why not, or why |
|---|---|
| Write a new store beside the old one, and rename it. | It needs twice the room, and three files cannot be renamed at once. Every write must wait for the copy, and the running store takes replaced files for a move. |
| Encrypt each page again where it is, below the records. | After a failed write only one mirror is whole, and only the record knows which. Tearing that one loses the record. |
| **Keep both keys in the key file, and write every record again by the ordinary path.** | It needs no room and no new rule for recovery. A writer waits only for its own record. Free pages are borrowed a few at a time, and erased as a deleted record's are. |

The hard part is a page that moves during the pass, from a record to the free list or back. Free pages go first, and during a change `Delete` also overwrites a record's spare pages, so no page with the old key can get behind the pass.

`TestAChangeOfPassphraseSurvivesACrash` cuts the power at each of a change's 564 writes and syncs, with the unsynced pages kept, dropped and torn, and then again while the next opening finishes the change.
Every record must survive, and the old key must open no page. It replaces a test of the same name, which spliced the key files from before and after a change. No crash can leave those mixtures now, and its three cases are calls 2 to 4 of the new test. No run of it has failed.

A change takes 0.41 s with 10 records, most of it in three runs of Argon2id, and 6.0 s with 10,000 records of 16 kB (`BenchmarkChangeSecret`, one run each).
A running messenger starts each write only in the 12% of the time that is set aside for work on secrets, so we expect it to take about eight times as long. The command therefore waits for up to an hour.

A desk's spool keeps its key. It holds only boards, which anybody can download.

On real processes, we killed a running desk 40 times, each within 250 ms of the first write of the key file. Every command reported a failure. Each time the new passphrase opened the store, with its message and no lost page.

## Normalised passphrases

The same passphrase typed on another system, or saved by an editor, had other bytes and was called wrong. Trying several forms at each opening would multiply the cost of Argon2id, and could not find an unusual original.
So the magic string of a key file or a backup says whether the passphrase is normalised. An older store keeps its exact bytes until its passphrase is changed.

A byte order mark in a passphrase's file is no longer part of the passphrase. The first release refused to make a store from such a file, so none of its stores is affected.

## The desk's port

A journalist's address holds a lasting secret, and a browser sends it to whoever listens at the port. While the desk was down, that could be any user of its computer. Only the last option was built.

| option | why not, or why |
|---|---|
| Put the secret in the address's fragment, and have the page authenticate the desk. | Whoever has the port also supplies the page, which can read the fragment. |
| Listen on a Unix socket. | sshd's `PermitOpen` cannot name one, so the tunnel's account could no longer be limited to the desk. |
| Use TLS with the desk's own certificate. | Journalists would learn to click through the warning that is meant to protect them. |
| Give each journalist a program or a local file that authenticates the desk first. | It would protect both ends of the tunnel, on any system. But every address, and every script that uses one, would stop working. |
| **Let systemd hold the port from boot, and pass it to the desk.** | Nothing changes for journalists. The port is never free during a crash, a restart or a wipe. |

**What remains.** A desk that is started without systemd is safe only on a port below 1024. The journalist's own end of the tunnel is not protected. A connection to the port starts a desk that was stopped, unless the socket unit was stopped too.
A test plays systemd's part with a real desk, and `systemd-analyze verify` reads the units, but they have not been run under systemd.

**What remains is an open bug, and not a limit,** because the fourth option would end it. We found no smaller fix. A browser cannot authenticate a server at a plain loopback address, so either the port is never free, or the journalist runs something that can.

| further option | why not |
|---|---|
| Leave a process behind that holds the port | The port is still free from each boot until someone starts the desk, and stopping would no longer stop everything. |
| Refuse a port above 1023 unless systemd holds it | `deaddrop serve` would need privileges, and every tunnel would change. macOS and Windows do not reserve low ports as Linux does. |
| Choose a random port at each start | Journalists' tunnels still lead to the old one. |
| End every address when the desk stops | A collected secret would be useless, but each restart would need new addresses for everyone, and a false page could still take what is typed. |
| Revoke everyone if the port is found taken | The other user can let go first. |

The fix is a command for journalists that serves the page itself, with a new secret at each start as `chat` does, and reaches the desk through the tunnel by TLS with a pinned key. It needs new addresses, and a program on every journalist's computer.
It has [since been built](bugs/bug-1213-the-desks-ports-can-be-taken.md), in a way that keeps the addresses.
