# Bug 222: a raised digit joined the number before it

**Found by** an independent test of converted files.

**How it showed.** 10⁶ was sent as 106 from every format.

**Cause.** No reader looked at the vertical position of text.

**Fix.** Raised and lowered text is written in Unicode's forms, or after `^` or `_`. Endings such as that of 2nd stay plain.

**Tests.** `extract.TestARaisedDigitStaysApart` and `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.
