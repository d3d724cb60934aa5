# Bug 229: number formats gave wrong values

**Found by** an independent test of converted files.

**How it showed.** 5.25 in `??.??` was sent as 5, 3/2 as 1/2, 1.005 in `0.00` as 1.00, and several dates as 45000.

**Cause.** Excelize formats those codes wrongly, and returns the raw value for those that it lacks.

**Fix.** `numbers.go` formats numbers, fractions and durations in decimal arithmetic. Excelize writes only dates, and a raw result is detected.

**Tests.** `extract.TestNumbersAreSentAsTheyAreShown`.

**Cost.** Built-in formats that depend on the reader's country give year, month and day, and ¤ for the currency.
