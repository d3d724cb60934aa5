# Bug 306: clause letters of other alphabets became digits

**Found by** a second independent test of converted files.

**How it showed.** The Russian clause б) was sent as 2). An RTF footnote with its own mark renumbered the later ones.

**Cause.** Unknown numerals were written as decimal, and every note was counted.

**Fix.** Such a label is sent as `[item 2]`. Only automatically numbered notes are counted.

**Tests.** `extract.TestClausesAndNotesKeepTheirNumbers`.

**Cost.** None is known.
