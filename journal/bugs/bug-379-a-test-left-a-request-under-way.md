# Bug 379: a test of the page ended with its own request under way

**Found by** running the page's tests against a server that delayed a third of the browser's requests, and a third of its answers, by up to 0.3 s.

**How it showed.** `web.TestADraftStaysIfAnotherTabSentSomethingElseInItsPlace` failed 9 of 17 such runs, with "Failed to fetch" on the browser's console.

**Cause.** The test was wrong. Each time that it looked for a saved draft, it started a request and read the answer to an earlier one. So the last request could still be under way when the test ended and stopped its server. Any error on the console fails a test.

**Fix.** The test waits for each answer. Six other places that started a request without waiting now wait too. No condition or limit has changed.

**Tests.** With the same delays it passed 15 runs of 15.

**Cost.** None.
