# Bug 450: After a restore during a turn, messages could wait for a day

**Found by** The random histories of rows and posts, once in 64,000, as a line that never settled.

**How it showed.** Both sides were online and heard each other, and the desk sent no piece.

**Cause.** After a renewal by post, a side holds its text back until the next turn, and asks for that turn in its acknowledgements. The desk had asked, and had answered the source's offer. The source was then restored from before that offer. The desk went on sending its answer, which leaves no room for the request, and the source ignored that answer until its own turn was due.

**Fix.** An answer to an offer that a side does not have counts as a request for a turn.

**Tests.** `convo.TestAnAnswerToALostOfferBringsANewOne` and `TestHistoriesThatHaveFailed`. The latter also keeps five more histories that failed at commit 6c501405. One lost a text without telling its sender, and four advised the source to reconnect. Those five already passed before this fix, with no open bug excused.

**Cost.** None. A hostile partner could already ask for a turn at any time.
