# Splitting the messenger

## The problem

`Messenger` was one type with over 138 methods, and every part of the package reached every other through it. Forty-eight of the first 189 bugs were in it. Six of those were separate readings of the flags that give a message's state,
and three were lists that showed a disappearing text without starting its lifetime. Files, and answers for sources without a line, both had to change the same record.

## What was built (733b1f48)

| package | its job | what it is given |
|---|---|---|
| `history` | messages, their lifetimes, and the one function that decides a state (`Log.Fate`) | a `Transit` for each queued item, a `clock.Moment`, and a function that writes one part of the archive |
| `contact` | saves a history and a `convo.Conversation` in one write, and translates between them in `delivery.go` | a `Storage`, a clock and randomness |
| `desk`, `desk/knocklog` | boards, knocks and journalists | a `Storage`, a clock, and an `Inbox` of five methods that never write |
| `clock` | what time has certainly passed | a `Machine`, with `Now` and `Uptime` |
| `records` | retries, undoing, and noticing a hung disk | the store |

`messenger` keeps the list of contacts, the lines, the settings and the public types. Its tests now pass in a `Machine`, and the product has lost the two fields through which they used to bend its clock.
Some times still come from Go's clock: durations, which need the monotonic one, and the waits that must agree with `client`.

## Options (reasoned, not built)

- **Separate records for the history and the conversation.** A message and its acknowledgement would need two writes, with a crash between them. So only the code is split: a `Log` has a head, which its owner saves, and an archive.
- **An interface for delivery, with `convo` as its one implementation.** Its shape would have been a guess at the second. Instead the history has the verbs (`Add`, `Deliver`, `Withdraw`, `Fail` and `Abandon`), and any means of delivery can call them.
- **`Messages` starts lifetimes.** Then exactly one call would release a text. But bug 17 needs two steps for output that can fail, and programs use `Messages` to look. So `Show` is the one call, `Messages` stays, and `Contact.Last` and `Search` never hold an unshown text.
- **Checking a journalist's access in the web server.** Each new endpoint could forget it. `As` returns a view of the same type, and all of its calls find contacts through two functions in `access.go`.
  The test calls every method that takes an ID, by reflection, and wants the same answer as for an ID that does not exist. A backup in such a view is refused if anything is hidden, since one that silently lacked conversations would lose them.

One thing became safer by the way. The old code showed a message as *delivered* whenever the queue lacked it. `Fate` does so only if the entry says that it has left the queue, and was neither failed nor cancelled.

## Format 4

The layout only gained fields. The number rose because the first release would silently drop them, and so open a restricted conversation to everybody. The conversion writes the few records that change, then the origin, and can be repeated.

| leftover | what became of it |
|---|---|
| `entry.Resent` | converted to `CopyHadTime`, which had the same effect |
| `HasTip`, and `restoreTipID` at every load | done once, in `Conversation.Upgrade` |
| `UnconfirmedTip` | the tip is confirmed, if the source has not been heard yet |
| `confirmedByHello` | deleted |

Only versions before the first release wrote any of these. Two of their states are not carried over, and each lasted only from the meeting until the next rounds with both sides online. A tip that was being sent again would be shown twice,
and a source whose tip a hello had confirmed would be told of a restore. Converting the second would have caused the same false notice in a released store that had cancelled its tip and knocked again.
Both states are handled again, because stored data must open whole: see [files-tried](files-tried.md#the-changed-tests).

## Tests that changed

- `TestAnUpgradeJustAfterATipWasConfirmedIsNotTakenForARestore` went with `confirmedByHello`. The two other tests of earlier versions' tips now call `Upgrade`. `TestAnInterruptedUpgradeIsFinishedByTheNextOpening` is new, and `test/released` opens and restores the released stores as before.
- `TestARemovedLinesDummyIsNotSavedAgain` forces its write with `Update`, because it can no longer set a private flag.
- The other tests changed only names. We had expected some to fail once the dates of records came from the wrong clock too. None did.
