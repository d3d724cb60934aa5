# Bug 46: a tip was called hidden after the knock budget was spent

**Found by** the independent reviews of privacy and of the recorded defects at commit 4cd39cd.

**How it showed.** With 135 of 109 knocks used, another tip of up to 45 was offered as hidden, and sent.

**Cause.** A tip's worst case was compared with the whole budget.

**Fix.** It is compared with what is left after the knocks already sent and those that other contacts may still send. The check is repeated under the lock that adds the contact, so two tips cannot both take the last of the budget. The refusal is `ErrTipOverBudget`.

**Tests.** In `messenger`: `TestATipIsNotCalledHiddenOnceTheKnockBudgetIsSpent`, `TestATipIsRefusedOnceTheKnockBudgetIsSpent` and `TestQueuedTipsShareTheKnockBudget`.

**A review found** that damage could refill the budget: each line's record held the only count of its knocks. A lost line is now charged with the knocks that the contacts have counted, including removed contacts (`TestALostLineRecordDoesNotRefillTheKnockBudget`).
That misses up to three that were waiting for their results when the record was lost or a contact was removed, and those of contacts that an earlier version removed. A restore still takes the count back to the backup's.

**Cost.** A source whose budget is spent can only knock without a tip, and write once the desk has answered.
