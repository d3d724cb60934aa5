# Bug 405: A desk that was listed again called answers *published* that were in no block

**Found by** An independent test of the operators' tools, at commit 56c41323.

**How it showed.** A desk was removed from the table, and its answers rightly became *queued*. As soon as an edition announced a new listing, they were *published* again. The desk was switched off on that word, and the source never got its answer.

**Cause.** The desk compared each answer with its last upload, although the servers had deleted that block when the listing ended.

**Fix.** An upload counts only if every edition since has listed the desk.

**Tests.** `messenger.TestAnAnswerIsPublishedAgainOnlyInABlockOfTheNewListing`.

**Cost.** None. A configuration keeps its earlier editions for only a day. So a desk that was off from before its removal until a day after its return cannot know of the gap, and shows the old state until its next upload.
