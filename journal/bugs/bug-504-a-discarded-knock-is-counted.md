# Bug 504: A stop just after a knock was composed spent the budget for it

**Fixed.** The count was too high, and never too low.

**Found by** a whole run of CI, in `messenger.TestAKnockIsTriedThreeTimesUnasked`. It then failed 4 of 519 runs over TLS.

**How it showed.** After four knocks and eight restarts, `knocksUsed` was 5.

**Cause.** A messenger counts what it has composed with the line's next save, which normally holds that onion. A line that stopped before it had built the onion still made a last save.

**Fix.** The line now says that it has discarded the message (`client.Config.Discarded`). The messenger cannot infer that from the stop, because an onion that is saved during a stop is sent by the next run.

**Tests.** The same test, unchanged. It meets that moment only by chance, and passed 1,261 runs with the fix.
