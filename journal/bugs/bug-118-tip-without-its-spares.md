# Bug 118: a source was told that the desk could not read a tip that it had whole

**Found by** the tester who tried to break the fix of [bug 103](bug-103-stuck-tip-shown-as-sending.md), on the real programs.

**How it showed.** Rounds aborted once 23 of a tip's 25 pieces were posted, until its retries were spent. Two pieces are spares, so the desk showed the tip. The source was told that the desk "cannot read it yet", and the export said "not delivered".

**Cause.** Both sentences took a tip that was not posted in full to be unreadable.

**Fix.** The source is told that the desk may not be able to read it, and the export says "not confirmed yet".

**Test.** `messenger.TestATipThatLacksOnlyASpareIsNotCalledUnreadable`, for the first of those sentences.

**Cost.** None. The tip's state is still `failed`, and it is still sent as the first message.
