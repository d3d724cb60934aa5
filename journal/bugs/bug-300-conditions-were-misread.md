# Bug 300: a sheet's conditional formats were misread

**Found by** a second independent test of converted files.

**How it showed.** A cell that showed blank was sent, and a bold amount was called struck out. The usual rules that whiten zeros or errors turned every text into a mark.

**Cause.** Every rule that held was applied, although LibreOffice applies only the first. A cell's type decided no rule.

**Fix.** A rule stops the later ones if LibreOffice saved the file, or if the file says so. Tests for errors, and most comparisons of a text with a number, are decided.

**Tests.** `extract.TestConditionsAreEvaluatedAsTheirProgramDoes`.

**Cost.** None is known.
