# Bug 237: with one working gateway left, one missed upload stopped a client

**Found by** independent tests of the clients and of the whole cluster, on real processes, at commit 0695a79b.

**How it showed.** A zone with two of three gateways was down, or one of two gateways was cut off from the servers. Rounds went on committing. After one lost upload, a messenger showed nothing for 28 rounds.
A line without `Resends` reported nothing more and stopped uploading, while its partner was told *delivered*. A line that restarted after 30 rounds never got its reply, on either transport.

**Cause.** A client believes a denial only with position 1's signature or from two gateways, and nothing fetched that signature. By datagram, *not included* had one only in an overload. It never had one for an old empty round, or for the zero ID of a restarted line.
A gateway also cached a denial whose signature it had once failed to get. Results are reported in order, so all later ones waited.

**Fix.** A gateway proves *not included* for any claim that comes over half a period after the deadline, and tries again for a proof that it lacks. A client whose denial nobody has confirmed asks the denier again.
The denial of the zero ID only leads to the real claim, so one gateway's word is enough for it once the others have had their turn. Nothing else is believed that was not before.

**What was rejected.** Dialing TLS for the proof would cost a handshake for each such client, just when one gateway carries them all. Ignoring *elsewhere* would give a stolen gateway the last word.

**Tests.** `sim.TestOneGatewayEndsEveryWait`, `session.TestTheOnlyGatewayIsAskedAgainForItsProof`, `gateway.TestADenialThatLackedItsProofGetsOneLater` and `TestProofsByDatagramAreOnlyForLateClaimsAndAreLimited`.

**Cost.** Anyone can invent claims, so a gateway asks for at most 300 such signatures a second for each of its three classes of claim. A larger crowd waits longer. The result comes about one period late. No message changes.
A reply whose copies are all lost has no proof, so that *expired* still needs two gateways.
