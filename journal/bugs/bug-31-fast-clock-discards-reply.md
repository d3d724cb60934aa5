# Bug 31: a line that started with a fast clock discarded a reply

**Found by** the independent review of the gateway and the client at commit 4cd39cd.

**How it showed.** A line stopped while it was owed a reply, and started again with its clock an hour fast. It reported *expired* for a round that had just ended.

**Cause.** Over 26 periods after the deadline, by its own clock, a restarted line claims with an id of zeros, so that the gateway cannot link its two runs. It took *not included* for *expired*, although that answer shows that the replies are still kept.

**Fix.** On *not included* the line claims again with the real id (`client/line.go`: `send`). That also gets it a reply that has outlasted a stall ([bug 1](bug-01-replies-lost-to-a-stall.md)).

**Tests.** `client.TestAFastClockDoesNotDiscardAReplyThatIsStillKept` and `client.TestAnOnionFromLongAgoIsNamedIfItsReplyIsKept`.
`TestAnOnionFromLongAgoIsNotNamed` still forbids naming the onion after any other answer.

**Cost.** The line cannot check *not included*. So a corrupt gateway can make it name its pending onions after any length of time, and link the new run to the one before. Until now that was possible for 26 periods.
It is limited to a line that was stopped with an outcome pending, and to the ids of those onions, which show nothing of their contents. With an honest gateway, nothing is named unless the reply is still there.
