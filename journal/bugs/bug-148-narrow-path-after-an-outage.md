# Bug 148: after an outage, a path that lost long datagrams kept a client out of every round

**Found by** the tester who tried to break the fix of [bug 130](bug-130-long-datagrams.md), on the real programs.

**How it showed.** A path dropped UDP of over 900 bytes, so the messenger rightly used TLS. Its link was down for two rounds. Afterwards 9 messengers of 13 went back to datagrams, said that they were connected, and were *not included* in every later round.

**Cause.** With no connection, Polls and Claims go by datagram, and they are short. The answer to any datagram counted as proof that datagrams work. It also restarted the count of misses, and ended any probe.

**Fix.** While long datagrams are in doubt, only the answer to an Upload or a probe counts. They are in doubt if a probe has failed while a connection worked. They are also in doubt if it has happened twice, with no long datagram answered, that three long ones were lost and then a short one was answered.
That second case starts a probe. [The protocol](../../docs/protocol.md#choosing-a-transport) has the rules.

**Tests.** `core.TestAPathThatLosesLongDatagramsLeadsToTLSAfterAnOutage` brings the link back at 60 moments of a round. Without the fix, it fails at 30 of them if the path was always narrow, and at 43 if it became narrow during the outage.
`core.TestAnOutageOfAGoodPathSeldomCostsAHandshake` guards against the opposite mistake: 60 outages cost 6 handshakes, with the fix and without it.

**Cost.** A path that became narrow during the outage may cost one more round than one that was known to be narrow. In the hardest case of `core.TestACrowdRecoversFromCongestion`, 99.5% of the clients have a reply in the first round after the squeeze, where 99.6% did.
A client that had found UDP blocked goes on dialing until an Upload or a probe is answered. No format changed.

**What failed.** Doubting long datagrams after any eight were lost in a row. Congestion does that too. Clients then went on with handshakes that they had no need of, and in the same test only 81% had their replies.
