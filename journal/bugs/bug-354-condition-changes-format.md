# Bug 354: a condition's number format was ignored, and simple conditions marked visible cells

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** An ODS sent a value that a condition's format blanked. In ODS and XLSX, a rule for one word or for a range of numbers marked cells to which it did not apply.

**Cause.** LibreOffice saves a cell's text in its own format, and not in the condition's. Only comparisons with one number were evaluated.

**Fix.** An ODS value to which a condition may give another format is replaced by a mark. Equality with a text and *between* are evaluated.

**Tests.** `extract.TestWhatASheetDoesNotShowOfACellIsLeftOut` and `extract.TestConditionsAreEvaluatedAsTheirProgramDoes`.

**Cost.** The mark is also there if the condition's format is harmless.
