# Bug 303: the format of a cell's first word spread over the cell

**Found by** a second independent test of converted files.

**How it showed.** A struck-out 500 before a plain 900 was sent as `[struck out: 500 900]`. The fix for bug 225 caused this.

**Cause.** A run fell back on the cell's font, although its own is complete.

**Fix.** A run with its own font inherits no colour or effect.

**Tests.** `extract.TestStruckOutTextIsMarked`.

**Cost.** None is known.
