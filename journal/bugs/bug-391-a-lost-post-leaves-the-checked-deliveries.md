# Bug 391: A post that a desk has lost can stay delivered

**Open in part.** A loss stays unnoticed if the two do not talk on a line, the desk holds 32 or more of the source's texts, and 16 posts are cancelled or delivered before the source can check a row. The row then cannot show whether the desk has the post.

**Found by** The random histories of rows and posts, once in about 80,000.

**How it showed.** A desk was restored, and then put back by hand, so that it lacked a post and its rows did not open. The two then met on a line. The source delivered a dozen texts and cancelled five posts before it could check a row, and the lost post was never marked.

**Cause.** A source checks only its last 16 deliveries against a row, and only against one that was made after all of them. A cancelled post takes one of those places.

**Fix.** Each side also keeps the last 15 records that a row or a post delivered. Once eight deliveries have followed one of them, the next delivery on the line asks the partner about them, with the query that follows a restore. A partner that goes back to before that query breaks the stream, which is noticed. This also covers a source that has lost an answer. A row that names fewer than 32 records names all that the desk has, so those 15 are checked against it too.

Keeping more IDs alone would not do, because a row names only the last 32 records of each way. Marking every delivery that leaves the list unchecked would mark most texts of a long talk on a line.

**Tests.** `convo.TestALineShowsWhatWasDeliveredOffItAndLost`, `TestALineDoubtsNothingThatThePartnerHolds`, `TestALostPostIsNoticedAfterManyCancelledOnes`, `TestALostPostIsNoticedAfterManyLaterTexts` and `messenger.TestALineShowsThatADeskHasLostAPost`. Expected to fail: `convo.TestBugALostPostIsNoticedWhenCancelledOnesFillTheRow`. So that the random histories do not fail by chance, they check fewer than 16 texts where cancelled posts have taken places.

**Cost.** The query takes one round of the line in each direction, and a conversation's record grows by about 130 bytes.
