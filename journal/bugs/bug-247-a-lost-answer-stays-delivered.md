# Bug 247: an answer that a source's restore had lost stayed *delivered*

**Found by** an independent test of waiting answers.

**How it showed.** A source read an answer in its row, posted a receipt, and was restored from an earlier backup. After 50 rounds on a line, the desk still called the answer delivered.

**Cause.** The sender asked what its partner holds only after the stream had restarted. Rows and posts are outside the stream, so their loss restarts nothing.

**Fix.** It also asks when the partner announces a restore. It then asks about each of its last 128 messages, since holding a later one no longer implies holding those before it.

**Tests.** `messenger.TestAnAnswerThatARestoreHasLostIsMarkedOnALine` fails without the fix.

**Cost.** After a restore, the queries take a few more rounds of the line.
