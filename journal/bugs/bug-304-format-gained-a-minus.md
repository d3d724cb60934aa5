# Bug 304: number formats gained or lost a minus sign

**Found by** a second independent test of converted files.

**How it showed.** A red `500.00 DR` gained a minus, `-5.0K` lost one, a date with an era lost its time, and `0.00 kr` gave a date. The fixes for bugs 220 and 229 caused most of that.

**Cause.** A minus was added to every coloured negative amount, and dropped from every section for negative values. One letter made a format a date.

**Fix.** A coloured amount gets a minus only if its words are those of a positive one. A section with a condition keeps the sign. A format that mixes a date's letters with others gives a mark.

**Tests.** `extract.TestNumbersAreSentAsTheyAreShown`.

**Cost.** None is known.
