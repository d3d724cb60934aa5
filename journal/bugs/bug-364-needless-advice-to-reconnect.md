# Bug 364: a source can be advised to reconnect although one more post would do

**Open.**

**Found by** the random histories of rows and posts, once in 58,000.

**How it showed.** A source could not open its rows, and posted to say which keys it had. The desk changed to those. Six days later, when the post had left the boards, the desk was restored from before it. The source had read nothing in between, and was then advised to reconnect. Reconnecting works, but costs more knocks than a post.

The same advice comes without a restore if the desk misses that post, or is over an hour behind with the boards. One history in 21,000 showed that, after an upgrade in the middle of a turn.

**Cause.** The source sees just what it sees if a desk cannot open its post: a post, and then rows that are still locked.

**No fix.** No rule can tell the two apart. A confirmation could lapse after a day, so that the source posts again, but a source that reads once a week would then never be advised to reconnect. Allowing two posts only moves the fault to two restores. A row's header could name the desk's keys, but that changes the format, and would show their changes to whoever has an old copy of either store. It has not been tried.

**Tests.** Expected to fail: `convo.TestBugASourceNeedNotReconnectIfItsDeskGoesBackPastAConfirmation`. The random histories allow this advice only if the desk held the source's keys and had taken no post under them, and then require that one more post repairs the conversation.
