# Bug 235: a sheet's text box was dropped silently

**Found by** an independent test of converted files.

**How it showed.** Neither the text nor a note mentioned it.

**Cause.** The readers of XLSX and ODS did not look at drawings.

**Fix.** A sheet with a text box or a control ends in a mark, and has a note.

**Tests.** `extract.TestWhatIsNotReadLeavesAMark`.

**Cost.** None is known.
