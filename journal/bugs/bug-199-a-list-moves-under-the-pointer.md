# Bug 199: the desk's list moved under the pointer, and an answer went to the wrong source

**Found by** an independent test of the web page in Chromium.

**How it showed.** A journalist rested the pointer on a conversation. A new request moved every row down, the click opened the neighbouring conversation, and its source got the answer.

**Cause.** Lists are drawn again whenever something arrives, and a click went to whichever item was then under the pointer. The buttons of messages and of requests moved in the same way.

**Fix.** `page/aim.js` notes when each item of any list moves. A click on an item that has moved since the pointer came to rest, or in the last second, does nothing, takes the focus from the open box, and says why.

**Tests.** `web.TestAClickOnARowThatHasMovedOpensNothing` and `TestAClickOnAMessageThatHasMovedOpensNothing` fail without the fix. The first failed once by chance while it was written, and not in 18 further runs. The likely cause is the banner about gateways, which moves the whole page, so the test now hides banners.

**Cost.** A user sometimes has to click twice.

**The tester of this fix** sent a text to the wrong person with a double click, whose second press counted as a new aim. A refusal now lasts a second, and the test clicks twice.
