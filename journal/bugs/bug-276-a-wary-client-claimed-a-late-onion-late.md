# Bug 276: one lost answer could make a wary client wait a period for its reply

**Found by** a chance failure of `sim.TestFloodSchedules/51`, in one run of five.

**How it showed.** A client that had lately lost datagrams uploaded 0.07 s before the deadline. The onion was accepted, but the Answer and the Outcome did not come, and the hedged claim went to a dead gateway. The client next asked 34 s later.

**Cause.** A wary client takes an onion whose upload had no Answer to be in no round, and claims it only once a period. That is sound after five uploads, but this onion had time for one.

**Fix.** The rule needs three unanswered uploads.

**Tests.** `session.TestOneLostAnswerDoesNotMakeACongestedClientWaitAPeriod`.

**Cost.** A few more claims for an onion that was sent in a round's last moments.
