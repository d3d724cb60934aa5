# Bug 900: An emptied vault was silently replaced, and neighbouring losses were not mended

**Fixed.** Both were left by the fix of [bug 896](bug-896-a-damaged-vault-is-silently-replaced.md).

**Found by** an independent tester, a model, at 9e6abe4c.

**How it showed.**

1. The second copy was empty, and the first was empty or short. The source was told that its passphrase was wrong, and the next round overwrote what was left.
2. One copy had lost a block of 4 KiB, and the other the next block. The vault was called damaged and did not open, although every byte was still there.

**Cause.** The first looks like a first write that was cut short. In the second, `mend` saw one difference, and neither copy was right for all of it.

**Fix.** The line's record is only ever saved after both copies, so a storage that has it has had a vault. If no mixture is whole, `mend` splits one difference at each block's end in turn.
It does that for up to nine differences, so a wrong mixture still passes once in 65,536 times at most.

**Tests.** `reader.TestCopiesThatHaveBeenEmptiedAreNoFirstWrite` and `reader.TestCopiesThatHaveLostNeighbouringBlocksMakeAWholeOne`. Both failed before.

**Cost.** An app that deletes only the two copies now gets `ErrVaultDamaged`, until a vault is created. Losses that meet in two places, or inside a block, are still not mended.
