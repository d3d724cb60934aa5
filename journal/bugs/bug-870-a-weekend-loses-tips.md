# Bug 870: a desk that was off for a weekend lost its tips

**Open in part.** A desk that is off for over a week still misses tips, and so does one that runs for over a day while it is full or gets no boards.

**Found by** our own review of the promises, by a model.

**How it showed.** A source saw *posted*, and the desk came back more than a day later and never got the tip. A shorter `retention` shortened that day. It also let a stolen gateway call an aborted round's board *expired* ([bug 315](bug-315-what-clients-still-believe.md)).

**Cause.** Gateways deleted a board with its replies. A desk skipped every board that was over a day old, and erased its key.

**Fix.**

- Gateways keep a board and its summary for a week, whatever the `retention`. Workers are unchanged. A gateway that is short of room removes the oldest boards, but none that is under a day old. It does so before it would warn or refuse uploads, so a flood costs no more rounds than before.
- The signed expiry now speaks only of the workers' copies. A reader takes it only for a board that is a week old. No message has changed its form.
- A draft keeps a week of earlier editions, as far as the limit of 16 allows, since they hold the keys that signed those boards. A signer still demands only a day's.
- A desk notices an absence of six hours or more, as the rounds that have passed beyond its running time. It then waits for the unread boards for a quarter of that absence in running time, and for a day at most. A board that was already failing an hour before the absence gets no such time. `internal/device/desk/absence.go` has the rule.

**Options that we rejected,** by reasoning only.

| option | why not |
|---|---|
| Never remove a board within its week. | Disks for a week's flood are seven times as large. On today's disks, a day's flood would make gateways refuse uploads for six days. |
| Count old boards among the extra copies, in `board_mib`. | A flood of ten minutes would push out the whole week, on a disk that is nearly empty. |
| Let a desk keep every key for a week. | A withheld board would expose a deleted tip for a week, and not for a day. |
| Erase the keys as soon as the boards fail after a return. | A desk that starts a few minutes before its network would lose the weekend. |

**Tests.** In `messenger`: `TestADeskThatWasOffForSixDaysGetsEveryTipAndPost`, `TestWithheldBoardsKeepAReturningDesksKeysOnlyWhileItMayCatchUp`, `TestAnAbsenceKeepsNoKeyForABoardThatWasFailingBeforeIt` and `TestAShortRetentionTakesNoTimeFromATip`.
Also `gateway.TestABoardIsKeptForAWeekOrOnAFullDiskForADay`, `config.TestOldBoardsGoBeforeAGatewayWarnsOrRefusesUploads`, `fetch.TestASignedExpiryHidesNoBoardOfTheLastWeek` and `fetch.TestOneGatewayCannotCallAnAbortedRoundsBoardExpired`.
The expected failure is `messenger.TestBugADeskThatWasCutOffForOverADayGetsItsTips`.

Four tests of withheld boards stopped a desk for days, and demanded that it erase its keys within minutes of its return. That is the loss itself. Three now count those days as running time, and the fourth stops the desk for nine days.

**Cost.** A gateway needs room for six more calm days of its boards, and `board_mib` is now 4096 by default. A short `retention` no longer lets its disk be smaller. `doctor` fails a disk that cannot hold a day's flood, and warns if it cannot hold the week as well.
A returning desk downloads up to 3 GB, oldest first, and keeps the keys of its absence until it has read them. If the boards are withheld, that is up to a day of running time, where it used to erase them at once. A desk that runs for only an hour or two a day can be made to keep them for the week.
A board that is between a day and a week old, and really gone, needs the word of both its homes. A source is still shown only the day that is certain.

An independent tester, a model, then tried it on real processes. A tip outlasted three skipped days and three kills of its desk, and others an upgrade from 358ee502 and `ledger replace`. The tester found bugs [877](bug-877-gone-boards-starved-a-returning-desk.md), [878](bug-878-a-week-of-editions-was-too-large.md), [879](bug-879-added-gateways-hid-boards.md), [880](bug-880-old-boards-are-not-repaired.md) and [881](bug-881-old-boards-could-fill-a-workers-disk.md), of which 880 is open. No real disk was flooded.
