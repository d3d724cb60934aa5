# Bug 1051: Lookups wait in turn behind a hung disk

**Fixed.** It was in no release. An independent tester, a model, found it with scripted workers.

**How it showed.** A table's nearer holder hung, and the other answered in 0.4 s. Ten lookups ended one every 5.4 s, the last after 49 s. At 9dc7ef3f all took under 2 s.

**Cause.** Lookups now share the batches' `RepeatBudget`, without their exemption for a hung disk. A backup that takes over 0.3 s counts as useless, so only the overdraft remains.

**Fix.** Lookups have no budget again, as in every release. So a late lookup can still be made twice.

**Test.** `relay.TestLookupsPassAHolderWhoseDiskHangs`.
