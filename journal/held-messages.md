# What a restored store sends, and what the messenger claims

The code was added in b40effb1, 0194960e and f454861e.

## Queued messages are held

After `send`, `backup`, `cancel` and `restore`, the partner received the cancelled text. A backup cannot know of a later cancellation, so the restored store must ask.

| option | why not |
|---|---|
| Stop the whole stream until the user has decided. | A new message, and the notice that tells the partner of the restore, would wait behind an old one. |
| Cancel each queued message, and queue it afresh when it is confirmed. | It gets a new ID, so one that the original had delivered is shown twice. |
| Hold each record with its ID, and restart the stream when one is released. | Chosen. The receiver looks for repeats only after a restart, and the restart also finds out whether it has forgotten the ID. It costs three or four rounds, and no new frame. |

Only the third was built. `TestARestoredStateSendsOnlyWhatIsReleased` passed 5,000 random histories. A held tip posts no knock and no box.
A folder that is copied back by hand cannot be told from one that was switched off, so it holds nothing, unless it is [a listed desk's](bugs/bug-1140-a-listed-desk-that-is-put-back.md).

## A cancellation is certain only in the process that wrote the message

The messenger counted the rounds in which another copy could have sent a message, by the device's clock. A clock that went back with the folder made it say *cancelled* of a message that had been read (bug 124).
It now claims certainty only if the message was written since the store was opened, and its last piece never left. That deleted the counting. The cost is a needless *may have arrived* after every restart, and for `send` and `cancel` on a stopped messenger.

The rest of bug 124 is a limit. If both partners put back whole disks from one moment, every byte that either can read is as it was then, so nothing can tell them. A counter outside the folder would catch copied folders, but would also be a trace of the messenger that survives moving or deleting its folder.

## One label

The page, the list, the commands and two exports each derived a message's fate from its flags, and disagreed in six numbered bugs. `Message.Label` is now computed once, and they print it.

## A backup from a conversation's first minutes

The first renewal of the keys follows the meeting at once, so such a backup was dead after 18 minutes, while the restored store called the conversation active.

| option | result |
|---|---|
| A recovery mailbox that lasts for ever. | Not built. Whoever had any old backup of a desk, and position 3, could watch for each source's visits there for good. |
| Delay the first renewal by a day. | Not built. The first day's messages would not resist a quantum computer. |
| Keep epoch 0 for a day, and look there in every third silent round. | Tried, and not committed. Two running copies then got through in those rounds, and `TestEveryoneInACrowdIsTold` never finished. |
| Look there only in the rounds that backoff skips anyway. | Chosen. It changes nothing for crowds or reunions. A store that has just been restored does not back off, so it is found in six rounds on average. |

The price is that a thief who copied a store in those first minutes can take the owner's place for a day, as with a copy from any other time, and not for 18 minutes. A thief who only listens reads no more than before.

An older backup cannot know whether the keys have been renewed since. So a restored conversation is not shown as active until its partner is heard, and says at once how to start a new one.

## The clock hides, and only proven time erases

One command under a clock that was two hours ahead erased a message for good (bug 15). The messenger believed the clock unless it had a reason for doubt. Now it never erases by the clock, which deleted the state of doubt and the wait after a jump.
This is a choice between two harms. Hidden text stays encrypted on the disk until the time is proved, by the network or by the machine's running time. That is the cost of [bug 43](bugs/bug-43-messages-kept-in-doubt.md), and it now applies to any device that was off and stays offline.
One case remains. A clock that is behind while a message is first read offline, and is set before any gateway is heard, shortens the lifetime. No evidence gives an upper bound on the time, so that looks exactly like time that has passed.

A certificate whose dates exclude the clock is now `datesDisagree`, and no longer `clockWrong` (bug 104). A user who obeyed the old advice and set the clock back would have made a stolen, expired certificate valid again.
