# Bug 130: a path that lost only long datagrams kept a client out of every round

**Found by** a tester of the clients, on the real programs.

**How it showed.** A path passed TCP, and UDP of up to 900 bytes. The messenger said that it was connected by datagram, gave no warning, and was *not included* in 39 rounds of 39. With all UDP blocked, it fell back to TLS at once.

**Cause.** The probe that decides whether datagrams work was a Poll of 560 bytes, but an Upload has 920.

**Fix.** A probe is padded to the length of an Upload. No answer is longer than its request, so that tests both directions. That left [bug 148](bug-148-narrow-path-after-an-outage.md).

**Test.** `session.TestAPathThatLosesOnlyLongDatagramsLeadsToTLS`, with the path narrow from the start, and from just before an upload.

**Cost.** Each probe has 360 more bytes. All clients must send the same lengths, so this is part of version 5 of the client protocol. Gateways refuse an older client, which says that it must be upgraded.

**What was rejected,** by reasoning only: counting rounds in which no Upload was answered. An overloaded gateway looks the same, and all of its clients would then start handshakes together.
