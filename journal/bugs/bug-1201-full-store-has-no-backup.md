# Bug 1201: a full store could not be backed up

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** `backup` refused a store of 1 GiB, and said to decline some requests, although its size was in notes and files.

**Cause.** Base64 makes the records a third larger, and the padding then doubled the file to 2 GiB. The interface carried 1 GiB, so no store with over 768 MiB of records had a backup.

**Fix.** The largest padded size is 1.5 GiB, which holds any store, and the interface's limit follows from it. The refusal is deleted. The format is the same.

**Test.** `TestAFullStoresBackupIsWithinTheLimit` in `store`.

**Cost.** An earlier release reads only the first GiB of such a file, and calls it damaged. A backup of this size was not tried in a browser.

**Verdict.** An independent tester, a model, restored backups of 256 KiB to 2 MiB from the last release with this one, and the reverse. Every message and file was listed. A full store was not tried.
