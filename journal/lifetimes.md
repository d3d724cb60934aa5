# Lifetimes, wrong clocks, and files of different ages

Testing from outside found that a disappearing message could stay for ever, that a saved message could be destroyed, and that a conversation could stop in silence.
Each case now has a test that failed on the old code. The alternatives below were rejected on paper.

## A lifetime belongs to the message

The lifetime was a setting that each side applied to what it received. A restored desk had lost the setting, and the repeat was queued behind a message. A restored source also repeated its old setting over a newer one.

Sending the repeat first would have fixed only the first case. Now each message carries its lifetime, at a cost of five bytes if it has one. The setting has a version, and the later choice wins.
A plain counter was not enough for a version: a restored store would count from an old value, and lose its user's newest choice. So the version is the round of the choice.
The price is that a later *Never* now beats an earlier short lifetime that it had not heard of. Messages that were already written keep theirs.

We did not let the receiver shorten a lifetime to its own setting, since a restored receiver would then erase what its sender meant to keep.

`inbox` starts lifetimes, but leaves messages unread. We first marked them read unless the output was JSON. A test script that waits with `inbox --wait` and then fetches with `--new` missed its message, as any user's would have.

## Wrong clocks

The network only tells us that a round is over, so the store has a lower bound on the time. A timer with more than its lifetime left must have been started by a fast clock, and starts again.
That rule alone would let a slow clock cut every timer short, so no timer starts or restarts while the clock is before the bound.
Running timers on confirmed rounds alone would be exact, but then nothing would ever disappear from a machine that stays offline.

A contact's first round on a line had a special case for values far in the future, which ended 64 rounds too early. The special case is gone, and maintenance corrects the value.

## Which messages a restore lost

The notice named a time of delivery, and messages show their time of writing. Each delivered message now keeps the count and round of its acknowledgement, and is marked if the restored partner's status does not cover both.
The property test then found messages that were lost and not marked: both stores had been restored, to different branches. Neither side has the information, so the notice now says that this can happen.

## Files of different ages

Recovery took each record's newest whole version from either file. A free page had no version, so a record that the newer file had deleted came back from the older one, on pages that had been reused.

| option | against it |
|---|---|
| Take the newer file whole | A copy that was interrupted leaves one file that is part old and part new. |
| Refuse to open whenever the files differ | Every crash leaves them different. |
| **Stamp freed pages, and compare page by page** | Chosen. A record is deleted if its first page has been overwritten by a later write. |

Files from two copies that were both used cannot be merged, because a contact's record and its history would disagree. Each page names the opening of the store that wrote it, which tells that case from a crash. The store then refuses to open.

## The property test

`TestEveryMessageArrivesOrItsSenderIsTold` uses real stores, but passes payloads between the lines itself. A history through the scripted gateways costs 2.7 CPU-seconds, mostly for onions, and one without them about 0.4.
It gives each messenger its own clock, and plays the gateways' verdict on that clock itself. Besides the case above it found one slip: a message that expired in the same pass in which it was archived stayed for one more pass.

The first run of 10,000 histories passed. It had 36,036 clock jumps, 35,933 full disks, 26,805 restores of one file and 7,966 of a whole store. 299,056 messages arrived, and restores lost 8,442 that had been delivered.
Of those, 4,977 were marked, 3,279 had already disappeared from their sender's store, and 186 were lost between two restored stores. The sender had a notice in every case.

With cancelling and renewals added, six of the first 6,000 histories failed, from three defects that the first run had not shown:

- **A contact was silent for as long as its clock had been ahead,** up to 64 rounds. A conversation composes each round only once, and remembered the future rounds that the wrong clock had asked for. It now forgets a round for which no onion was built.
  The first run had waited such silences out. The new check for partners who have lost each other did not.
- The notice about a partner's full disk hid the one about a day of silence.
- When both stores had been restored, a sender could be told only of the other's restore, by a notice that claimed that every lost message was marked.

After those fixes the same 10,000 seeds passed, with 10,138 renewals of the keys and 32,795 cancelled messages. In 395 histories a backup from before a renewal ended the conversation, and both users were told.
`go test ./messenger -run TestEveryMessageArrivesOrItsSenderIsTold -quick-histories 10000 -timeout 1h` repeats that, in about 15 minutes on three cores with `TMPDIR` in memory.

## The rules today

A message carries its own lifetime, so no restore can change it. The sender's copy is erased that long after it is delivered or has failed, and the receiver's that long after it is first shown. The page shows it only in an open conversation that has the focus, an export shows every message, and `deaddrop save` shows only its file. A command that fails shows nothing.

A message is hidden when the machine's clock reaches its expiry, but erased only when that time has certainly passed, or the messenger has run for its lifetime. A backup that is made in between leaves it out, and says how many such messages there are. If the clock is ahead, set it and make another backup.

If the clock is known to be behind, no expiry date is set, and the user is told. But if a slow clock is set after a message is read and before any gateway is heard, the message goes early.

The messenger erases keys by a lower bound on the true time, so neither a wrong clock nor a gateway can destroy one early. A round's signed keys and its outcome raise the bound. In between, it follows the monotonic clock, but never passes the machine's date. Two running clones of a virtual machine count as one boot, so a store that moves between them can take on a wrong date.

Gateways that withhold all keys can therefore [delay erasure](../docs/known-issues.md#open-bugs). A desk warns when its bound is a day behind its clock. A store that has never had signed keys erases none.

A clock may have been ahead, so a side also adopts a choice that it had not known, under a new version, in two cases: its running time and the uptime prove that its own came first, or its own is dated in the future and the other is shorter.
