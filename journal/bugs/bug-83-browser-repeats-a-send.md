# Bug 83: one press of Enter could send a message twice

**Found by** a tester of the clients, on the real programs.


**How it showed.** A journalist's tunnel broke one connection after a send had reached the desk. The partner got the text twice, and the page showed no error. A disk that hung for over 120 s did the same on the owner's own page.

**Cause.** A browser silently repeats a request, even a POST, if a reused connection closes before the answer has begun. The server could not tell a repeat from a new request. A tip could have been posted twice in the same way.

**Fix.** The page gives each request that changes the store a random idempotency key. The server keeps the answer for ten minutes, and a repeat waits for it (`web/repeats.go`).

**Tests.** `web.TestABrokenConnectionDoesNotSendAMessageTwice`, in a real browser, and `TestARepeatWaitsForTheFirstAnswer`.

**Cost.** Up to 256 answers for each user stay in memory, and one may hold a tip's text or an invitation. Each such request is 51 bytes longer. A repeated request to create, restore or wipe a store is not recognised. It has no second effect, but the page may show its error.
