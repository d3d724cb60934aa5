# Bug 838: A message is not shown if it draws the ID of an earlier one

**Open in part.** It can still happen after a restore, with a chance of about 2⁻²⁴ for each message that the restored store has lost, and after a side's 2,048th message in one conversation.

**Found by** an independent reviewer, a model, by reading. Only a forced collision has shown it.

**How it showed.** The receiver took the message for a repeat, and dropped it. Its sender then saw it as *delivered*.

**Cause.** A record's ID has 24 random bits and 8 that count. The receiver remembers up to 256 IDs for each of the two ways, however old they are, and compares every record with those of the other way. So from a conversation's 257th record on, a message was lost with a chance of up to 6 in 10⁸. Only the partner can force it.

**Fix.** For each value of the counting byte, the sender remembers which values an ID's first four bits have had, and draws among the others. No ID then repeats in the first 2,048 records, whichever way they go and whatever release the partner runs. It cannot avoid the IDs that an earlier release drew.

| option | why not |
|---|---|
| The receiver remembers a keyed digest of the record. | The key is in the same store, so a thief could test guesses of a message that has disappeared. A digest that is too short for that collides as often as the ID. Rows also confirm records by ID alone, so the sender would still erase a message that the desk lacks. |
| The sender remembers just the IDs that its partner holds. | It cannot know them. A desk puts every text in the row, and is not told whether one that the line delivered was read there first. |
| Count with 16 bits, and draw 16. | A restored sender repeats its counts, so its chance would be 256 times higher. |
| IDs of eight bytes. | This would close the rest. But a row with a long answer has no room for longer names, and a desk must go on serving sources that never upgrade, so it would keep both formats for ever. |

These four were only reasoned about.

**Tests.** `convo.TestNoRecordDrawsAnEarlierRecordsID` makes every random draw the same, and lost the 257th record without the fix. `TestDrawnIDsKeepHalfOfTheirChoices` bounds the cost. `TestBugARecordWithAnEarlierRecordsIDIsShown` overwrites an ID after it is drawn, as only a restore now can, and is still an expected failure.

**Cost.** A conversation's record grows by about 700 bytes, within its padding. The chance after a restore rises by up to a factor of about two in a long conversation.

**Verdict.** An independent tester, a model, read the change, and repeated its tests 21 times each with `.ci/new`. The new list took 686 bytes, and a record's padding had over 8,000 to spare during a renewal. No collision was forced on real processes.
