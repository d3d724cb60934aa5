# Bug 896: A damaged vault was silently replaced

**Fixed.**

**Found by** an independent tester, a model, that [attacked the site](../site-attacked.md).

**How it showed.** If both copies of a vault were damaged, the source was told that its passphrase was wrong, and the next round overwrote both with an unused vault.

**Cause.** The reader took two bad checksums for two missing files.

**Fix.** The two copies are normally the same, so `mend` finds the places where they differ, and takes the mixture whose checksum is right. That needs no new format, as a checksum for each block would.
It tries up to 16 places. A wrong mixture passes once in 65,536 times at most, and then only fails to open.

If no mixture is whole, the reader leaves both copies as they are, so a fault that passes loses nothing. `OpenVault` gives `ErrVaultDamaged` for every passphrase, and the status has `vaultDamaged`, whether or not the vault was used. Only `CreateVault` replaces the copies.
Nothing can help if the same bytes are gone from both.

**Tests.** `reader.TestTwoCopiesThatAreDamagedInDifferentPlacesMakeAWholeOne`, `reader.TestAVaultThatCannotBeMendedIsReportedAndKept`, `reader.TestAFirstWriteThatWasCutShortIsNoDamage` and `messenger.TestADamagedVaultIsNotCalledAWrongPassphrase`.

**Cost.** A storage that is still damaged shows that nobody has created a vault in it since.

An independent tester, a model, then tried ten kinds of damage, and found the two of [bug 900](bug-900-two-kinds-of-damage-to-a-vault.md).
