# Bug 157: a desk that could not read the boards gave no warning

**Found by** a tester of the clients, on the real programs.

**How it showed.** With TCP blocked and UDP working, a desk fell 51 boards behind while its page and `inbox` said *Connected*. It showed no new tip, and would have warned only after a day, once boards were lost.

**Cause.** The state is that of the lines, which need no TCP. Only the JSON had the number of unread boards.

**Fix.** A running desk warns once 20 or more boards have been unread for five periods, and until fewer are. That depends only on which boards have come.

**Test.** `messenger.TestADeskThatCannotReadTheBoardsSaysSo`.

**Cost.** The warning also shows while a desk works through a long backlog, in a long stall of the network, and while a flood's evicted boards are being retried.
