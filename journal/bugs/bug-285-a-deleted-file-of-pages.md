# Bug 285: a file of pages that is deleted while the messenger runs is not made again

**Open.** No fix has been tried yet.

**Found by** an independent test of the store.

**How it showed.** 65 rounds after `pages.1` was deleted, it was still missing, and there was no warning. The next start repaired it.

**Cause.** Only opening a store repairs one file from the other.

**A possible fix.** Copy the open file back once it has been missing for a period. That must not hide a move of the whole folder, or overwrite a file that the user is putting back.

**Tests.** Expected to fail: `messenger.TestBugARunningMessengerRestoresAFileOfPages`.
