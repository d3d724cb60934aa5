# Bug 232: a DOCX style without an ID replaced the default style

**Found by** an independent test of converted files.

**How it showed.** A report with a spacer style of one point lost its text as too small.

**Cause.** The default style was kept under the empty ID.

**Fix.** It has a field of its own.

**Tests.** `extract.TestExportedReportsAreRead`.

**Cost.** None is known.
