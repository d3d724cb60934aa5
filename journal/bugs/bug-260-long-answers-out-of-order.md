# Bug 260: long answers were shown out of order, and a receipt was asked for twice

**Found by** an independent test of waiting answers.

**How it showed.** Answers of 3,000, 3,100 and 2,700 bytes arrived as 1, 3, 2. After posting the receipt that it was asked for, a source was asked again until its next read, which can be hours later.

**Cause.** A row skipped a text that did not fit, and took later ones. The advice looked only at the last row.

**Fix.** As on a line, only a short text overtakes, and only a long one. A source remembers what its latest whole post confirmed, and is asked again only if a row has searched past that, or has more to confirm.

**Tests.** `messenger.TestLongAnswersKeepTheirOrderAndAreConfirmedOnce` fails without either fix.

**Cost.** A row can have unused room while a long answer waits.
