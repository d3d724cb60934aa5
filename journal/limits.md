# Which limits are bugs, and why the others stay

At 4cd39cd the documents listed many limits under "None of the following breaks a promise". A review named [ten places](first-promise-list.md#where-the-documents-weaken-a-promise), W1 to W10, where they did weaken one,
and the history showed several promises that had been narrowed after a test failed. This page says what became of each. The reasons are arguments, and not measurements, unless they give figures. [promises.md](../docs/promises.md) has the present limits, such as the retention of a day that replaced the 24 commits below.

## Fixed, or now counted as bugs

| | the limit | now |
|---|---|---|
| W1 | A reply was deleted after 25 periods, even in a stall. | Replies lapse only by rounds that committed with onions (bugs [1](bugs/bug-01-replies-lost-to-a-stall.md) and [69](bugs/bug-69-replies-lost-while-gateways-are-down.md)). |
| W1, W3 | Overloaded gateways lost replies, and did not recover. | That is [bug 33](bugs/bug-33-overload.md), which is open in part. |
| W3 | A position with a live majority could stall until every replica was back. | That is [bug 65](bugs/bug-65-two-of-three.md), which is open. |
| W4 | Two old disks committed a round without an accepted onion. | The round aborts ([bug 9](bugs/bug-09-two-old-disks.md)). |
| W5 | A TLS peer could make an upload look 0.2 s early. | The sentence described code that was already gone. A gateway goes by the kernel's time of the last data. |
| W6 | A stored page was never checked. | It is checked whenever it is read, and about once an hour ([bug 7](bugs/bug-07-damaged-files.md)). |
| W9 | A line gave up after 26 later onions, whether or not their rounds committed. | Rounds that aborted or left it out do not count (bug 1). |
| W9 | A line dropped messages while its application was slow. | It idles instead ([bug 74](bugs/bug-74-slow-report-drops-messages.md)). |
| | One slow disk kept a replica out. | See bugs [55](bugs/bug-55-former-leader.md) and [56](bugs/bug-56-slow-disk-admission.md). |

## Still true, and why no fix is possible

**A reply expires once 24 later rounds have committed (W1), and an abort is forgotten a day after its stall (W7).** A server cannot know whether a client will ever come back, and its disk is finite, so some limit must exist.
A client meets it if it stays away for that long. Commits do not count while both workers that store its reply are down, but that too has limits: a day, and 48 rounds at once ([bug 82](bugs/bug-82-replies-lost-while-both-workers-are-down.md)). The client is told *expired*, which claims nothing about the round, and the messenger sends the message again.

**A punctual upload can be *not included* (W2).** Any link can lose an upload, so no protocol can promise that one which was sent is in the round. An intake log that fails, keys that come late and a gateway that sheds a client are such losses.
The promises are therefore about *accepted* onions, and the sender of any other is told the truth. To abort the round instead would let one client with a bad link stop everybody's.

**A lost machine costs the round unless about 5 s are to spare (W2), and slow disks abort rounds.** A dead machine looks like a slow one until a timeout has passed, and its work must then be done again. A record that is not yet synced must not be acted on.
If that does not fit before the cutoff, the round can only abort, and everyone is told so. The operators choose the period, and so the time to spare.
Some margin is unavoidable, but the figure of 5 s follows from our own timeouts, and shorter ones would suspect healthy machines more often.

**Most rounds miss the latency target of 3 s (W3).** That target is our own, and no promise. The README lists it among the known limits.

**Several old disks at once can lose data (W4), and a round aborts if its secret is lost.** If every copy of a record is rolled back, and no machine that saw it kept running, the position is in exactly the state that it had before the record was written.
No code can tell the two apart. More copies would only move the number. A secret must not follow from fewer than a majority of the shares, or one seized disk would give it away.

**After `ledger replace`, earlier rounds are *expired*, and boards are left only on their gateways (W6, W7).** What those rounds did was in the ledger that was lost. To say *aborted* could be false.

**A long flood of knocks evicts boards early, and a desk drops knocks beyond 101,000 (W6).** Nobody but the desk can tell a genuine knock from a fake one, by design, and the desk cannot without accepting it. So whatever is dropped for lack of room includes genuine ones.
Servers can be given disks for a whole day of the largest boards, but a desk's user cannot answer knocks as fast as strangers can make them. Only a price for knocking would change that, and sources must stay anonymous.
The desk is warned in both cases. The source's tip is never shown as *delivered*, and stays in its store.

**A flood with enough prefixes keeps anyone out of some rounds (W8), and fills the kernel's queue of connections.** Clients have no identity, so an attacker with many addresses is indistinguishable from many clients, and a round has a finite size.
For the same reason a client that shares its prefix with an attacker, and has a new ticket, shares the third table of claims with it. In a review's test with 20,000 invented Claims a second, 20 such clients all had their outcomes within 47 s.

**With most gateways down, honest clients are refused as *full* (W8), and a flooded round can have `max_uploads` onions, which is about three times the capacity.** A gateway cannot tell dead gateways from ones that it cannot reach, which go on admitting.
So the quotas must add up without any agreement, and each can be raised only by raising that sum. The noise does not depend on the number of onions.
This is no proof that a fix is impossible. Position 1's ledger could allot the quotas anew for each round, which would be a new protocol, and we have not tried it. The README lists it among the known limits.

**A backup from before the latest renewal of keys cannot continue a conversation (W10).** It holds exactly what a thief who copied the store then would hold, and the renewal is promised to shut that thief out.

**Two running copies of a store send two onions in a round (W10).** They share no state, and each is in the position of a single copy. Both users are told once the histories differ.
