# Bug 953: The activity log counted saves and backups that never happened

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** Sending two files of one size, or opening and closing the dialog for saving, counted as saving a file. A backup that could not be written counted, and so did lifting a restriction that did not exist.

**Cause.** The messenger logged when it read a file or made a backup, and could not know what became of it.

**Fix.** The page and the commands report a file or a backup once they have handed it over, with `MarkSaved` and `MarkBackedUp`. A choice of readers counts only if it changes them.

**Tests.** `messenger.TestTheActivityLogCountsNothingThatDidNotHappen`, `web.TestOnlyAFileThatWasSavedIsLogged` and `appcmd.TestOnlyABackupThatWasWrittenIsLogged`.

**Cost.** A script that only peeks at a file is not logged, just as one that reads messages is not. The page cannot tell whether the user cancels the browser's own download.
