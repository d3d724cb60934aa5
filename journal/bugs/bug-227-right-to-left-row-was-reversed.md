# Bug 227: a right-to-left table had its rows of numbers reversed

**Found by** an independent test of converted files.

**How it showed.** A debit and a balance changed places in a Hebrew PDF. In Arabic text, 10-20 became 20-10.

**Cause.** Each line chose its own direction, and a row of numbers has none. Numbers were joined across a hyphen even after Arabic letters.

**Fix.** All the rows of a table take one direction, and hyphens follow rules W2 and W4 of UAX #9.

**Tests.** `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.
