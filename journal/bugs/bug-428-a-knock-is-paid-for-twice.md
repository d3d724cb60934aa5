# Bug 428: After a restart, a knock had to be paid for twice

**Found by** a simulation of short visits from a phone, at commit 6c501405.

**How it showed.** A restarted messenger threw away its first proof of work. On a slow device, short visits might never post a tip.

**Cause.** After a restart, a conversation knocks only once it has the result of a round that the new process has composed. Only that shows that no earlier knock is outstanding. But while a knock was unpaid, the conversation was not asked to compose, so the first paid round was spent on finding that out.

**Fix.** An unpaid round is now noted in the conversation's history, by `SitOut`. Like `Compose`, it ignores a round that is past or was already composed. The first version of the fix lacked that check, and could have overwritten the note of a knock that had gone out.

**Tests.** `messenger.TestOnePaymentIsEnoughAfterARestart`, `convo.TestSittingOutForgetsNoKnock`.

**Cost.** None. No knock goes out in the first round after a restart, as before.
