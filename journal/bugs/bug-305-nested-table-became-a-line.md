# Bug 305: a nested table became one line

**Found by** a second independent test of converted files.

**How it showed.** Its cells and rows were separated only by spaces.

**Cause.** A cell is written on one line.

**Fix.** Inner cells are separated by a bar, and each inner row ends in `[end of row]`.

**Tests.** `extract.TestACellKeepsItsColumn`.

**Cost.** None is known.
