# Bug 292: a list's ticks and crosses became dots

**Found by** a review of the converter.

**How it showed.** An item whose bullet was a cross was sent like one whose bullet was a tick.

**Cause.** Every bullet was written as •.

**Fix.** Ticks, crosses and boxes are kept.

**Tests.** `extract.TestAFormKeepsItsAnswers`.

**Cost.** None is known.
