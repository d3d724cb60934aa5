# Bug 224: micrograms became milligrams

**Found by** an independent test of converted files.

**How it showed.** 5 µg, with its µ in the font Symbol, was sent as 5 mg or 5 g.

**Cause.** No reader looked at a run's font, or at a `SYMBOL` field without a result.

**Fix.** Symbol and the common signs of Wingdings are mapped to Unicode. Any other character of a symbol font becomes U+FFFD, with a note.

**Tests.** `extract.TestASymbolFontGivesWhatItDraws`.

**Cost.** None is known.
