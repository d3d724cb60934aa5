# Bug 391: A post that a desk has lost can stay delivered

**Open in part.** A loss stays unnoticed by the source if a desk's folder is put back by hand, the desk finds 80 later posts on the boards again, and the two do not talk on a line. The desk [notices by itself](bug-1140-a-listed-desk-that-is-put-back.md).

**Found by** The random histories of rows and posts, once in about 80,000.

**How it showed.** A desk was restored, and then put back by hand, so that it lacked a post and its rows did not open. The two then met on a line. The source delivered a dozen texts and cancelled five posts before it could check a row, and the lost post was never marked.

**Cause.** A source checks only its last 16 deliveries against a row, and only against one that was made after all of them. A cancelled post takes one of those places.

**Fix.** Each side also keeps the last 15 records that a row or a post delivered. Once eight deliveries have followed one of them, the next delivery on the line asks the partner about them, with the query that follows a restore. A partner that goes back to before that query breaks the stream, which is noticed. This also covers a source that has lost an answer. A row that names fewer than 32 records names all that the desk has, so those 15 are checked against it too.

Keeping more IDs alone would not do, because a row names only the last 32 records of each way. Marking every delivery that leaves the list unchecked would mark most texts of a long talk on a line.

**A second fix.** That left the loss unnoticed if the desk held 32 records and 16 posts were cancelled. A row now also names the 96 earlier records of each way, in bytes that were zeros, unless a long answer needs the room. Cancelled posts no longer displace deliveries from the source's list, and all 16 are checked against such a row.

| option | why not |
|---|---|
| Count cancelled posts against the limit of 16 unconfirmed ones. | It refuses posts, and a desk can still store 32 cancelled ones between many rows. |
| Put a count or a sum of the stored IDs in the row. | The source cannot know which cancelled posts the desk has stored, so one of those hides a loss, or raises a false alarm. |
| Keep more deliveries at the source. | It only raises the 16 of the open part, and the source's record has a fixed size. |

These three were only reasoned about.

**A third fix.** Sixteen later posts still hid the loss. A source now also keeps its last 80 deliveries and cancellations, and checks them against a row that names the earlier records. That is the most for which such a row must have room, and it needs nothing new of the desk. A post could instead name the source's latest delivered record. But one row can deliver several, so the lost one need never be named, and the desk's report would need room in the row. That was only reasoned about.

**Tests.** `convo.TestALineShowsWhatWasDeliveredOffItAndLost`, `TestALineDoubtsNothingThatThePartnerHolds`, `TestALostPostIsNoticedAfterManyCancelledOnes`, `TestATextFromTheLineIsCheckedAfterManyCancelledPosts`, `TestAFullRowDoubtsNothingThatTheDeskHolds`, `TestALostPostIsNoticedAfterManyLaterTexts` and `messenger.TestALineShowsThatADeskHasLostAPost`. The random histories check all of the last 16 deliveries again. `convo.TestALostPostIsNoticedAlthoughTheDeskFindsAllLaterOnesAgain` was an expected failure, and `TestALongTalkOffTheLineDoubtsNothing` looks for false alarms. Expected to fail: `convo.TestBugALostPostIsNoticedAfterAnyNumberOfLaterOnes`.

**Cost.** The query takes one round of the line in each direction, and a conversation's record grows by about 660 bytes. A source that is restored, and whose abandoned copy delivered over 48 records, may mark old ones that the desk has. If a desk stores over 112 cancelled posts among the last 16 deliveries, it forgets the oldest of those, which is then marked as possibly missing.

**Verdict.** An independent tester, a model, read the third fix, and repeated its tests 21 times each with `.ci/new`. On real processes, a post that followed a cancelled one was delivered, also with either side of the fourth release. A loss behind more than 16 posts was not tried there.
