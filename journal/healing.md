# A ratchet that heals

## The problem

A copy of a store gave every later round of its conversations, for ever. The keys also rested on X25519 alone, so a recording would open to a quantum computer.
[The protocol](../docs/messenger.md#renewing-the-keys) now runs ML-KEM-768 with X25519 in turns. Only the chosen design was built; the others below were weighed on paper.

## Beside the stream, not in it

The plan was to send the offer and the answer as records in the ordinary stream, which already resends what is lost. But a piece takes its place in the window before it is sent, and cannot give it up.
With four key pieces there, a new message would wait up to four rounds. The stream's restart after a restore would also have resent half an old offer.

So a turn uses the frames that would otherwise only acknowledge. Their `follows` field is free, and holds the offer's tag and an index. This needs its own small go-back-N, about 40 lines.
In return a turn delays no message: `TestATurnYieldsToMessages` sends one from each side at each of a turn's 36 rounds, and each arrives in its usual four.
A side that never stops writing never finishes a turn. At 71 bytes a round we do not expect to meet one.

## Moving to the new mailbox

The plan had the answerer alternate between the two epochs from the moment that it has an answer. That halves the speed for all 16 parts, although the offerer cannot have moved yet.
It now tries the new epoch straight after the last part, and alternates only while it hears nothing. The second rule covers the loss of the last part's reply.

Our first version used the odd rounds, and cost a round in some turns. A test that counts the rounds in which a contact is heard found 89 of 90. The parity now starts from the last part, and a turn without faults costs none.
Our second version kept alternating after the last part, so one lost part halved the speed of a long message that followed. `TestAnUnfinishedTurnDoesNotSlowAMessage` failed on it.

## How often

| | a thief is shut out after | a backup lasts |
|---|---|---|
| one turn after another | 36 minutes | under 18 minutes |
| **at the meeting, and then daily** | up to two days | up to a day of an active conversation, and for as long as its source stays away |
| weekly | up to two weeks | up to a week |

Back-to-back turns would make a desk's backup useless for every live conversation. A thief who can also speak defeats any pace, so speed buys less than it seems to.
The first turn is not delayed, because most of what a source says comes early, and only a turn protects it from a quantum computer.

## An old backup

A backup and a thief's copy are the same bytes. We considered keeping a second ratchet from the meeting, for a mailbox where a restored store could ask for new keys, or only announce itself.
A thief could then pose as the owner at any later time, or at least see when the partner is online, which is enough to find them. So such a conversation ends.

The restored side is told at once, if it used `deaddrop restore`. The other side can only see silence, and is told after a day. That notice used to need a waiting message, so a source who was waiting for an answer would never have seen it.
It now needs none, except at a desk.

## Timing

A turn's three public-key steps take 1 ms in all. They run while a result is handled, which is in a slot in which no line sends ([traffic-and-work](traffic-and-work.md)), with at least 60 ms to spare.
The turn's state fits in the padded record, so it changes no write; `TestARenewalFitsInThePaddedRecord` checks that.

## What was run

`TestRatchetHealsAfterTheft` copies each side at every round of two turns. The thief gets every mailbox's contents, and runs the real code on them. It must read something, and must outlast one turn in some cases, or the test fails as too weak.
It tests the protocol's use of its secrets, and not the ciphers. `TestATurnSurvivesARestore` goes back from every step of a turn to every earlier one.

We then broke the code in eight ways. The tests caught five at once: a secret of zeros, no confirmation, no chain key, no alternation, and a private key that is kept.
They missed a pending epoch that is not erased as rounds pass, and alternation that ignores silence. `TestATurnSurvivesTheLossOfItsLastReply` was written for those two, and catches them.
The eighth, not erasing a new root's past at once, changes nothing that they can see, because the same result erases it a moment later.

Three older tests now begin after the first turn, and are otherwise unchanged. Two restore or fork a store over hundreds of rounds, and expect it to recover.
`observer.TestBlockingOneContactShowsNothingToAnother` compares mailboxes byte for byte between runs, and the standard library's encapsulation cannot be given a scripted source of randomness.
The fixture of `convo`'s restore tests does the same.
