# Bug 791: After a burst of drops, a gateway's pace stayed low for seconds

**Fixed.** Only a model has timed the fix.

**Found by** counting packets in a lost zone on six real machines a position. [The journal](../one-pace.md#after-a-burst-of-other-traffic) has the figures.

**Cause.** A gateway cuts its rate whenever its machine drops packets, whoever sent them. Two seconds of unpaced TLS traffic took it to its lowest rate. The growth was chosen to undo one cut, and needed six seconds to undo those.

**Fix.** A rate grows eight times as fast once it has been in use for half a second without a drop.

**Test.** `gateway.TestThePaceRecoversSoonAfterABurstOfOtherTraffic`.

**Cost.** In the model, a calm round drops about 0.06% of its first copies, where it dropped 0.03%.
