# Bug 35: the checker passed runs that had shown nothing, and raised two false alarms

**Found by** the independent reviews of the recorded defects and of overload at commit 4cd39cd.

| how it showed | cause | fix |
|---|---|---|
| Gateways sent no outcome and said *stalled*, while every round committed. `bench` exited 0. | The checker took the gateways' word for a stall. | A round that position 1's ledger committed counts as committed, so each missing reply is *no outcome*, and each *aborted* is *split outcome*. |
| Gateways that ignored every upload also passed. | Nothing required a reply. | *Nothing checked*, if clients should have sent and no measured round had a reply. |
| A run had 60,942 uploads whose senders never learnt their fate, and no violation. | Only accepted onions were owed an outcome. | *Never told*, for any upload that was not finally refused. A hostile client counts only if it sent a Claim. |
| *Undelivered*, for a TLS upload that had been finally refused. | The library had told its application of the refusal, and so rightly passed on no *not included*. The record did not show that. | The record has the final refusal. It excuses any outcome but a reply, which is *refused included*. |
| *Split outcome*, for a second copy of a reply. | The generator had discarded its keys, so the copy did not open. | The record has a digest of each reply as it came, and every copy must equal the first. |

**Tests.** `bench.TestBenchFailsWhenCommittedRoundsAreCalledStalled`, and those in `check/vacuous_test.go`, which have the real case beside each false alarm.
Three cases of `TestWhatIsNoViolation` had a sender who never learnt its outcome. They are now `TestAnOnionInDoubtMayHaveBeenInOrOut`, which demands *never told* for that sender, and nothing else.

**Cost.** An outcome takes 16 more bytes in the record, so a record must be judged by the build that wrote it. A run fails if it ends in a stall that began between a commit and its replies, since those could not be checked.

**The library's word.** The checker then believed the client library when it called a refusal final, so a library that gave up wrongly passed. Now that excuses a missing outcome only if the record shows that the library
had uploaded the onion exactly once, and that the same gateway had then refused it over TLS. Uploads that the generator adds, and refusals in datagrams, are marked for this. `check.TestAFinalRefusalMustShowOnTheWire` shows it.
