# Bug 871: a source that paid after a brief tip stayed hidden among the junk

**Fixed.** A desk with 101,000 requests still drops unpaid knocks, as any finite desk must.

**Found by** two independent testers, both models, on real processes.

**How it showed.** A desk had 1,050 unpaid requests. A source sent a brief tip, knocked again and added to its tip, and both of those paid. The desk showed nothing of it until the junk was declined, and then still called it unpaid.

**Cause.** The desk discarded a knock whose source it knew, and the payment with it. It also discarded at once an addition whose request it had dropped or missed.

**Fix.** Any paid knock of a source makes its request a paid one, whether that waits in the log, is shown, or has been saved. A repeated knock adds a payment to the log, which stays until the request's own record holds it. Changing the first knock's entry would have taken a write that shows that someone knocked.
A paid addition without a request now waits for two days of boards, so that it is shown if its source knocks again. One to a declined request is still discarded.

**Tests.** `messenger.TestARequestThatPaysLaterIsAPaidOne` and `messenger.TestAnAdditionWaitsForItsSourceToKnockAgain`.

**Cost.** The log has one more entry for each such source, of a kind that earlier releases do not know. The number of writes is unchanged. Paid additions to nothing take places in the log for two days, unless it is full.
