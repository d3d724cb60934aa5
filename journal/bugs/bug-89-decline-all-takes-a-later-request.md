# Bug 89: "Decline all" destroyed a request that the user had never seen

**Found by** a tester of the clients, on the real programs.

**How it showed.** A user saw five requests, all junk, and chose *Decline all*. A real source's knock arrived while the question was open. All six were erased, and the source's tip was lost although it showed *posted*.

**Cause.** The page listed the requests when the user confirmed.

**Fix.** It declines only those that were listed when the question opened.

**Test.** `web.TestDeclineAllSparesARequestThatCameLater`.

**Cost.** In a flood that goes on, the requests of those few seconds stay until the next time.
