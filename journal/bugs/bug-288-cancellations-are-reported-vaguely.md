# Bug 288: a cancelled tip stays on its way, and a cancelled post may always have arrived

**Open.** No fix has been tried yet.

**Found by** an independent test of the web page.

**How it showed.** A desk called a tip on its way 38 minutes after it was cancelled. A post that was cancelled at a third was labelled as one that may have arrived.

**Cause.** A desk is not told of a cancellation, and waits two days for the rest. A source does not record how much of a cancelled post had left.

**A possible fix.** Let the desk say when the last piece came. Call a cancellation certain if the text's last piece has never been composed.

**Tests.** Expected to fail: `messenger.TestBugADeskStopsAwaitingACancelledTip`, `messenger.TestBugAPostThatWasCancelledAtOnceCannotHaveArrived`.
