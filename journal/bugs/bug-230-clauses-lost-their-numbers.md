# Bug 230: clauses and footnotes lost their numbers

**Found by** an independent test of converted files.

**How it showed.** Clauses 7.1 and 8 were sent as 1.1 and 7, inherited lists had no numbers, and an endnote renumbered the footnotes.

**Cause.** Skipped levels were not begun, a list and its level were inherited only together, links to list styles were ignored, and all notes shared one series.

**Fix.** Each of those follows its specification, and notes keep their own labels.

**Tests.** `extract.TestClausesAndNotesKeepTheirNumbers`.

**Cost.** None is known.
