# Bug 98: a restored operator folder put a replaced signing key back into force

**Found by** a tester of the operator's tools.

**How it showed.** An operator replaced a stolen signing key, and later restored an older backup of its folder as the guide says. Its next routine edition named the stolen key again, every command succeeded, and clients trusted that key for another year.

**Cause.** The part took its key from `operator.toml`, which the restore leaves old.

**Fix.** The folder's key goes into a part only if it is the newest edition's, or is known to be later. It is later if `rekey` made it while that edition's key was in force, which `operator.toml` now records, or if it comes later in `signing.pem`.
If it comes earlier there, the part keeps the edition's key. If the file cannot tell, `part`, `draft` and `sign` refuse, and say to take the file from a replica.

**Test.** `operator.TestARestoredFolderNamesNoReplacedSigningKey`.

**Cost.** `operator.toml` has one more key after a `rekey`, so earlier programs refuse it.

**A first version offered a harmful remedy.** Its error also suggested `rekey`. A tester did that, and copied the resulting file to the replicas, which took the key in force from them. Rounds aborted once they had restarted.
`rekey` now refuses if `signing.pem` lacks the newest edition's key, unless `--key-lost` says that no replica has it either (`operators/refusals.txt` in `test/commands`).

**Rejected.** Taking the last key of `signing.pem` is simpler, but that file comes from a replica, whose thief could have added one.
