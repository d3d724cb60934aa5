# Bug 441: a declined source was offered no knock for a day

**Found by** an independent test of the web page in Chromium.

**How it showed.** A source whose tip had been declined by mistake had no *Knock again* on the page until the boards had dropped the tip.

**Cause.** The page hid the button while the desk could still collect the tip. A source is never told of a decline, so the page cannot tell that case from the others.

**Fix.** The button shows once the tip is posted, as it does after a knock without a tip. Its dialog already says that the desk may just not have answered, and that each knock costs privacy.

**Tests.** `web.TestAKnockIsOfferedOnceATipIsPosted`.

**Cost.** An impatient source can spend knocks sooner.
