# Bug 220: a cell that showed No was sent as Yes

**Found by** an independent test of converted files.

**How it showed.** The value 0 in `"Yes";"Yes";"No"` was sent as Yes, and 30 in `[>=50]"Pass";"Fail"` as Pass.

**Cause.** Excelize knows neither the section for zero nor conditions.

**Fix.** `numbers.go` chooses the section. A value whose format is not understood is replaced by a mark, since the raw value could show what the format hides.

**Tests.** `extract.TestNumbersAreSentAsTheyAreShown`.

**Cost.** None is known.
