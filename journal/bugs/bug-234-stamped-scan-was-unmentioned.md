# Bug 234: a scanned page with a stamp was left out silently

**Found by** an independent test of converted files.

**How it showed.** Only "Page 2" was sent of it, and no note mentioned a scan.

**Cause.** A page counted as a scan only if it had no text at all.

**Fix.** A page that pictures mostly cover, with little text and none that was recognised, leaves a mark and a note.

**Tests.** `extract.TestAPDFKeepsItsMeaning`.

**Cost.** A cover with a large photograph is marked too.
