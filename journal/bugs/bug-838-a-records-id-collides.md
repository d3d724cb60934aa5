# Bug 838: A message is not shown if it draws the ID of an earlier one

**Open.**

**Found by** an independent reviewer, a model, by reading. Only a forced collision has shown it.

**How it shows.** The receiver takes the message for a repeat, and drops it. On a line, its sender then sees it as *delivered*.

**Cause.** A record's ID has 24 random bits and 8 that count. The receiver remembers up to 256 IDs that came in rows and posts, however old they are, and compares every record with those. So from a conversation's 257th record on, or after a restore, a message is lost with a chance of about 6 in 10⁸. Only the partner can force it.

**Options.** None was built.

| option | why not yet |
|---|---|
| Count with 16 bits, and draw 16. | A restored sender repeats its counts, so its chance would be 256 times higher. |
| The sender remembers the IDs that its partner may hold. | It adds 1 KB to each conversation, and does nothing after a restore. |
| IDs of eight bytes. | This is the fix. It changes the frames, rows and posts, so both partners must upgrade, and it belongs with the next change of protocol. |

**Test.** `convo.TestBugARecordWithAnEarlierRecordsIDIsShown` is an expected failure.
