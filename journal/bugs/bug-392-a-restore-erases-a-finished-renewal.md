# Bug 392: A restored source could erase the keys of a renewal that its desk had taken

**Found by** The random histories of rows and posts, four times in about 80,000. It came from an unreleased fix, which let a cancelled renewal make room at once.

**How it showed.** A source was restored from the middle of a renewal that the original had finished. It held five sets of keys, and renewed again before reading a row. No row opened after that, and it had to reconnect.

**Cause.** A restore ends any post, so the renewal counted as one whose last piece had never left.

**Fix.** A restore clears that mark.

**Tests.** `convo.TestARestoreKeepsARenewalThatWasUnderWay`.

**Cost.** Such a source must read a row, or wait for up to four days, before it can renew again.
