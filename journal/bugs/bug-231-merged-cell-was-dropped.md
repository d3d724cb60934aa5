# Bug 231: a merged cell was dropped if its first column was thin

**Found by** an independent test of converted files.

**How it showed.** An exported report lost the name of every row.

**Cause.** A merged cell was judged by its first column, which counted as hidden.

**Fix.** A merged cell goes to the first of its rows and columns that shows.

**Tests.** `extract.TestACellKeepsItsColumn`.

**Cost.** None is known.
