# Bug 856: a repeated tip left although its user had parked it

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A source knocked again while its one line was taken, and then parked the conversation. Once the line was free, the tip was posted all the same. A first tip that is parked stays where it is.

**Cause.** A repeat travels as an addition, and any post without a line asked for one, whether or not it had been parked.

**Fix.** Parking ends a repeat that still waits for a line. The tip is shown as it was before, and the next step is to knock again, which shows the cost anew. A repeat that has a line keeps it until it ends, like any post.

**Test.** `messenger.TestARepeatThatIsParkedWhileItWaitsSendsNothing` fails without the fix.

**Cost.** None.
