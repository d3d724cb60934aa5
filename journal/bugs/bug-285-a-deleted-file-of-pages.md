# Bug 285: a file of pages that is deleted while the messenger runs is not made again

**Found by** an independent test of the store.

**How it showed.** 65 rounds after `pages.1` was deleted, it was still missing, and there was no warning. The next start repaired it.

**Cause.** Only opening a store repairs one file from the other.

**Fix.** Once a round, the messenger makes a missing file again from the descriptor that it holds, if the file was also missing a round before. It never overwrites a file that someone has put there, and warns of that instead. It also reads one record from both files, past the kernel's cache, and writes it again if either copy is wrong.

**Tests.** `messenger.TestARunningMessengerRepairsAFileOfPages` and `TestAFileOfPagesThatIsPutBackIsNotOverwritten`.

**Cost.** Writes wait while a file is copied. A pass over the records takes as many rounds as the store has records, which is days at a desk with thousands of sources. Free pages are repaired only when the store is opened.

**An independent test of the fix** found that the repair was announced after one record. Any damage now makes the messenger check all records before it says so.
