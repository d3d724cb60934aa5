# Backups and passphrases

**Problem.** The only backup was a copy of the folder. A copy of a running store can be torn, stopping the desk to make one shows on the network, and nothing told the user what a copy gives a thief.

## Reading a running store

| option | against it |
|---|---|
| stop all writes during the backup | A line that cannot store its onion misses the round. |
| build the backup from the messenger's memory | Every new kind of record would need code in the backup too, and a forgotten one is lost silently. |
| read the records one at a time, in a safe order | The order is a hidden rule. A knock that moves from the overflow to the inbox between two reads is in neither. |
| **read them one at a time, and overlay whatever was written meanwhile** | A second copy of those writes, in memory. |

The result is a state that a crash could have left, so the existing recovery handles it. `TestASnapshotShowsOneMoment` moves a record between every two reads. The lines' records are not read at all, so no
line waits. A backup of a new desk with 32 lines took 0.4 s, most of it Argon2id, and had 262,241 bytes.

The format reuses the key file's parts: Argon2id, XChaCha20-Poly1305, and a checksum that tells damage from a wrong passphrase. age would have given a standard format, but it adds two modules to the program that a source installs.

## What is left out

- A line's latest onions. They would tie a stolen backup to a recording of the network, and a restored line does not need them.
- Journalists' access. A restore would otherwise readmit someone who was revoked after the backup.

We considered leaving out the conversations' keys, so that a stolen backup opens nothing later. But the desk's card keys must be in it, or it does not save the desk, and they derive all later card keys.
So the backup is as dangerous as a seized desk whatever we do, and the command's help, the dialog and the guide all say so.

## Changing the passphrase

Only the key file is rewritten, one copy and then the other, so a crash leaves one of the two passphrases working. Re-encrypting every page would be better after a theft, but it would rewrite
the files under running lines. A backup and a restore give the same result, and the user is told that.

## Trivial passphrases

We tried `ccojocar/zxcvbn-go`. It added 73 ms and 19 MB of allocations to the start of every command, and gave `contraseña123` three points of four. The rule that we use is short: ten characters, of which seven
continue no repetition or keyboard sequence, and not a very common password with digits around it. It stops only the worst choices. The real protection is the suggestion of six words from the EFF's list (77 bits), from `sethvargo/go-diceware`.
The words are English in both languages.
