# Bug 857: after a knock on a borrowed line, nothing said that the answer needs a line

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A source knocked at a desk that is not listed while its one line was taken. It freed the line as it was told to, and the knock went out. The desk accepted and answered, but the conversation stayed parked beside a free line, with no next step. After a tip, the step was `partner`, which needs nothing of the user.

**Cause.** A borrowed line visits no mailbox, and the step for a desk's answers considered only listed desks.

**Fix.** Once its knock is out, a parked conversation with a desk that is not listed has the step `resume`. It is still never resumed without the user.

**Test.** `messenger.TestAKnockOnABorrowedLineSaysThatItsAnswerNeedsALine` fails without the fix.

**Cost.** None.
