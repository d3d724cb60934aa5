# Bug 380: after a stall, requests for keys kept a narrow link full

**Found by** a test of the fix of [bug 331](bug-331-a-slow-disk-passes-for-congestion.md) on real processes.

**How it showed.** Two gateways served 1,500 lines with a period of 10 s. Each had 650 kbit/s towards its clients, of which it used about 60%, and a queue of 1,000 packets. The ledger then stalled for three rounds.
In each of the last nine rounds of the run, about 950 lines missed their turn. The links stayed full, nobody was shed, and there was no sign of recovery.

**Cause.** After a stall no line has keys. Each then asks three times in a round, and misses the round unless an Answer comes within a fifth of a period.
Those Answers filled the queue, in which they waited for about 4 s. So all came too late, and the same lines asked again in the next round.

**Fix.** While its link is congested and its sockets have over 256 KiB unsent, a gateway ignores datagrams that ask for keys. The Answers that it does send come in time, and their clients get later keys by uploading.
The rule depends only on the queue and the kind of request. In the same test, all lines were back in the second round that had any uploads. With 600 kbit/s and a stall of four rounds, they were back in the third.

**Tests.** `gateway.TestRequestsForKeysKeepNoLongQueueOnANarrowLink` fails without the fix.

**Cost.** A flood that keeps the queue that long denies keys to datagram clients that lack them, as it already denies handshakes.
The fix does nothing if the queue is outside the gateway's machine, or if the link needs over a fifth of a period for about 200 Answers.
