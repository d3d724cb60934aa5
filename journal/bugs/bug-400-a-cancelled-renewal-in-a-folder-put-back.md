# Bug 400: A folder that was put back could erase the keys of a renewal that its desk had taken

**Found by** A review of the fix of bug 392.

**How it showed.** A source's folder was put back to the middle of a renewal that the original had finished. Its user cancelled that post, and renewed again while it held five sets of keys. No row opened after that.

**Cause.** The source took a renewal whose last piece it had not sent for one that nobody had finished.

**Fix.** It assumes that only of a renewal that it began since the store was opened.

**Tests.** `convo.TestAFolderThatIsPutBackKeepsARenewalThatItsUserCancels`.

**Cost.** After four renewals that each failed or were cancelled in a later run, the next can wait for up to four days. Texts can still be posted.
