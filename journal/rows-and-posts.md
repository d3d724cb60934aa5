# Rows and posts in the conversation

The code was added in a6eeac3a and fb995430.

[waiting-answers](waiting-answers.md) is the design on paper, and [answers.md](../docs/answers.md) the result. This page says what changed while `convo` was built, and why. The changes have been tested, but not reviewed.

## What differs from the paper

| the paper | the problem | now |
|---|---|---|
| `down` and `up` are the line's binary ratchets | Five generations would be 18 KB of JSON, in a record that was padded to 11.9 KB and is written in every round | A tree shaped like Megolm's ratchet, with five nodes. A generation is 0.6 KB. A search costs 9 µs for each contact and board, or 18 ms for 2,000 |
| A row is a hello, as on the line | The tip would stop, and the line change its mailbox, in the round after the read. Reads are public, so a seized desk would narrow two million clients to about 4,000 without blocking anyone | The source takes the keys, but its tip goes on. Its line stays at the rendezvous until it hears the desk, or the user posts |
| The line finishes a record that was delivered by name | A parked line never does. The text would stay in both stores after it had disappeared | It is cancelled on the line. The window keeps only the hashes that recognise an acknowledgement, which also helps every cancelled text |
| A receiver ignores a row or post that is older than what it has forgotten | A restored sender puts an old record into a new row, and it is shown twice | Each record says when it can first have been sent. One that may be a forgotten repeat needs a line, so it does not block the row. That can also hit a new text, if over 128 others arrive first |
| 32 more IDs, in one set with the line's | Rows would age the line's IDs in the middle of a restart | A second list, of 128 to 255 |
| A sender never draws one of its last 256 IDs | 1.4 KB more in the record | An ID's last byte counts. After a restore, or 256 messages later, two IDs match with a chance of 2⁻²⁴ |
| Entries are stored sealed, with a nonce | Up to 8 KB more in the record | The desk stores the entry's key, which depends on the record's ID. A cell takes 42 µs when full, 44 empty and 49 for a dummy (one run) |
| Entries are sealed anew when a post omits one that is a day old | A seized source could open more of what it had stored, and a real fault lasted a day | The source says that it could not open one |
| A tip to a listed desk begins with `FC ‖ 0` | The source must know the desk's release, and an old desk shows garbage | A trailer in the padding, which old desks never read |
| Two forms of (0, 0) | A tip can become whole after the desk has accepted, and erased the chain | The tip's secret renews (0, 0) to (0, 1) |
| An addition holds a secret from the first note | The desk shows it as a request for the 25 rounds until it is whole | Its note names the conversation |
| Five kinds of post, and the last 32 posts' numbers | None, but they were not needed | One post with optional parts. Taking it twice changes nothing |
| A lost tip is sent as a tip again | The source has erased its note by then | It renews, for about as many boxes, and then posts the text |
| A source keeps its newest row's generation | A desk's line is at most one epoch behind, so an older one only helps a thief | It goes with its epoch |

We kept the paper's ranks, and its erasure of the line's chain key. `testdata/released.json.gz` has 14 pairs of states that cadb7796 wrote, one for each step of a meeting and three turns. Upgraded, they confirm that program's answers, and all go on without a line.

## What the random histories found

A history has up to 30 scenes of up to 71 rounds. Each scene draws who is parked, offline or late, how many rounds fail, and a jump of up to a month. It starts from a knock, a tip or a released pair.

| found after | the fault | the cure |
|---|---|---|
| 84 histories | A line was parked between the two last steps of a turn, and the source then renewed. The desk entered the epoch weeks later, so its offer was not due, and the source held its text back for a day | A side that holds text back asks for the turn |
| 116 | A desk was restored from before a turn. Its rows still opened, but it found no post, and nobody was told | The row lists the desk's generations, and the source is advised to reconnect |
| 772 | A post was stopped, the source crashed, and a box that was on its way was not counted. A cancelled tip had the same gap | Such results count until the first that this process has composed |
| about 1,500 | A restored source saw that it lacked an answer, but 16 more were delivered before its user reported that. The desk was never told | The source keeps the loss until a row shows that the desk knows |
| about 6,500 | The desk missed the end of the first turn. The source posted under epoch 1, later found the desk still in epoch 0, and went back. That used to cost only a turn, and now erased its only generation | Such a post erases epoch 0. We first blamed a late result, wrongly |
| about 7,000 | A restored desk was told of a loss, and then delivered that text again. It ignored the report when the source lost it a second time | A delivery clears the report |
| about 9,000 | The advice to confirm stayed after the line had finished a turn that the old release left half done | Hearing the desk withdraws any advice |
| about 14,000 | One copy of a desk missed a renewal, so the source erased it. A restored copy then accepted it | The source keeps [up to four](early-scatter-attacked.md#what-was-wrong) such renewals |

The test of restores first claimed that every loss is marked. That is false by design, since a row names only 16 deliveries, so it now checks those. `TestALossIsReportedHoweverLateAndHoweverLarge` covers the fault that it found.
It also demanded that a lost tip be offered again at once. The source stores only the hour of its tip, on purpose, so the test now allows the rest of that hour.
The histories have no files, and never run two copies of one store at once.

## Each rule's test fails without it

We removed or broke 32 rules, one at a time, and saw these tests fail.

| rule | test |
|---|---|
| A source erases `down` at each row | `TestASeizedSourceOpensNoEntryThatItHasStored` |
| The source, its post and the desk each erase `up` (3) | `TestASeizedSideFindsNoEarlierBox` |
| The desk moves to a renewal, and a stale line carries no text (2) | `TestARenewalShutsOutACopy` |
| Old generations retire, and late additions are refused (2) | `TestAnOldCopyCanNeitherPostNorAdd` |
| Offers are daily, and erased (2) | `TestAnOffersKeyIsErasedOnceNoAnswerCanCome`. It first passed without daily offers, and gained a check |
| No tip or addition goes under X25519 alone (2) | `TestATipIsNotPostedUnderWeakKeys`, `TestALostAdditionWaitsForTheLinesFirstTurn` |
| Both sides erase the line's pieces (2) | `TestATextThatWentBothWaysLeavesNoPieceInEitherStore` |
| The chain key and the note are erased (2) | `TestAnUpgradedStoreHoldsNoChainKey`, `TestARowErasesTheMeetingsSecrets` |
| A row starts, stops and moves nothing (6) | `FuzzRowsCauseNoSending`, on its seeds. A row that starts a post already fails its set-up |
| Pads and row keys are never reused (2) | `TestAPostsBoxOpensOnlyUnchangedAndInItsRound`, `TestNoPartOfACellRepeats` |
| All of a box is encrypted | `privacy.TestAPostsBoxesLookLikeFakeKnocks` |
| A forgotten repeat is refused | `TestATextThatMayBeAForgottenRepeatWaitsForALine` |
| Repeats on the line, an entry's round, three rules of rank, and old rows raising no doubt (6) | `TestRowsPostsAndALineDeliverExactlyOnce`, within 110 histories each |

## With repeated knocks

The histories now also knock again, give a knock up, and borrow a line. That found [bugs 348 to 350](bugs/README.md) within a few thousand. After their fixes, 58,000 histories passed and one failed, with the seed 4175210815456417505 in `TestRowsAndPostsSurviveRestoresWithRepeatedKnocks`.
In that one, a desk is restored to the last step of a turn, days after a post has confirmed the turn, and the source has opened no row since. The source is advised to reconnect, although one more post would probably do. We have not fixed that.

## Checking deliveries against rows

A row names the last 32 records stored by each way, and if its entries leave room, the 96 before those. So each side's last 16 deliveries are checked against the other's store. Lost ones are marked *possibly missing*, and all earlier ones if the oldest is among them.
Each side also keeps its last 15 deliveries by row or post. After a restore, or once eight deliveries have followed one of those, the line sends a [query](../docs/messenger.md#restored-and-copied-stores) about them. A source also checks them against any row that has the earlier records, or names fewer than 32. Against any other row it checks only the deliveries that fewer than 16 deliveries and cancelled posts have followed.
