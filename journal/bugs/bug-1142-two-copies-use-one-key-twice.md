# Bug 1142: Two running copies of a store used a one-time key twice

**Open in part.** Their three visits to one mailbox still stand out. Hellos, the frames before a side has first heard an acknowledgement without a piece, and frames to a partner of an earlier release still have the old cipher.

**Found by** an independent reviewer, a model, by reading.

**How it showed.** Two copies sealed different bodies with ChaCha20-Poly1305 under one key and nonce. Frames are enciphered first, so position 3 read no text. But it could compute the Poly1305 key, and hand the partner a spoiled frame.

**Cause.** Only the round and the side determine the key, and a body has no room for a nonce.

**Fix.** A *wide* body is the payload and 16 zeros, enciphered as one block with EME under a key of its own. That is the usual encode-then-encipher construction, and has the same length. Every client seals both kinds in every round and keeps one, and tries both on every reply. A side sends wide bodies while its partner's latest body [was wide](bug-1250-a-partner-that-goes-back-hears-nothing.md), or was a bare acknowledgement that said that it opens them, in a byte of padding that earlier releases ignore. Position 3 cannot see that byte, or tell the two kinds apart.

AES-GCM-SIV would do as well, but Go's standard library lacks it, and the messenger already depends on EME.

**Tests.** `convo.TestTwoRunningCopiesUseNoOneTimeKeyTwice` replaces the expected failure, which demanded different secrets. No cipher could meet that, because the secret also gives the mailbox. There are also `TestAPartnerOfAnEarlierReleaseGetsNoWideBody`, `onion.TestTwoWideBodiesOfOneDropHaveNothingInCommon` and `client.TestAMessageIsSealedWideOnlyIfItSaysSo`. A desk and a source of the fourth release each talked with an upgraded partner on a network of real processes, through a renewal of the keys.

**Cost.** Two more key derivations and about 30 AES blocks for each line and round.

**Verdict.** An independent tester, a model, found the construction sound by reading, and saw an upgraded partner talk with one of the fourth release on real processes. A partner that went back to that release heard nothing, even after cancelling, which was [bug 1250](bug-1250-a-partner-that-goes-back-hears-nothing.md). The audit's own tests and its test of conformance passed before that fix, and three of the site's tests after it. Two running copies were not tried on real processes.
