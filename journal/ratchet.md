# The ratchet, meeting, and four bytes of header

The first conversation code kept one secret for ever, so a seized laptop and a recording opened everything, and it spent 9 of 80 bytes
on its header. [The protocol](../docs/messenger.md) replaces it. Figures are from `go test -bench . ./internal/talk` on two cores of a shared Xeon,
and from that package's tests, which play the chain in memory.

## Keys

Partners may be apart for months, and must then find the same mailbox with no message to agree by. So keys step by round number.

| | next round | after a year away | stored |
|---|---|---|---|
| hash chain | one hash | 108 ms | 40 bytes |
| binary tree of hashes (chosen) | 0.04 µs | 3.6 µs | 1,320 bytes |

The plan was the chain. But `Compose` has a twentieth of a period, and must not erase, since the clock may be wrong: it would pay for the whole
gap in each round until a result came, for each of a desk's 500 lines. A chain also needs an agreed first round, which a hostile invitation could
put far back. The tree needs none, and a desk's dated keys are the same structure, by week.

A Diffie-Hellman ratchet would heal after a seizure. We did not build one: both sides must agree on the mailbox before they can say anything, so each
step would need the guest's looking in two places, which halves the speed while it lasts.

*Later:* the keys are now [renewed in turns](healing.md), at no cost in rounds.

## Meeting

The plan derived a knock's keys from the source's key and the desk's dated key. That key lives a week and a day, and boards are public, so a desk
seized in that time would have given away every conversation begun that week, from its start. Now a knock carries what an invitation does, and the
desk answers with a fresh key. It costs the rounds of one hello, and there is one handshake in place of two.

The plan also had the guest move on after a delivery. But the host may hear a hello in a round whose reply the guest loses; the guest then
waits where nobody comes. It now alternates from the start, by the round's parity, which needs no state.

A result does not say which mailbox it came from, and may arrive after the state has moved on. A thief of the invitation could then have text from
the rendezvous shown as the partner's. There is no room for a second tag, so a conversation remembers in memory where it went in the last 64 rounds.
It believes no payload from a round that it does not remember, so a restart loses the rounds in flight, and the partner sends them again.

At first that rule held only until the partners had met. Reading the `messenger` package showed the mistake: a line's store can hold a result from days
ago, for a contact that has since given up the line, and the new contact would have shown that text as its partner's.

## Frames

The four-byte header has since been [replaced](restored-stores.md), because it failed after a restore. The figures here are for the old one.

Waiting for each acknowledgement would carry 280 bytes in 7 rounds. Sending ahead, with up to four pieces unacknowledged, takes 4.
Rounds for 4,000 bytes (53 pieces):

| calm | one aborted round, or absence | the receiver's reply garbled once | every result a round late, on both sides |
|---|---|---|---|
| 53 | 54 | 57 | 54 |

Keeping pieces that come after a gap would save a few rounds in the rare third case, for more state that a partner controls. We did not try it.

## What the property test found

It draws aborts, absences, lost and garbled replies, late and repeated results, unsaved changes, crashes, and the thief. It found one bug: a knock still
in flight when the desk answered an earlier one was never counted against the budget. After the fix, 1,500 histories for each way of meeting passed.

We then broke the code in six ways: believe the rendezvous, take old results, knock at once after a restart, ignore piece numbers, call a sent message
delivered, keep a spent subtree. The property test caught the first five, and the two tests of erasure the sixth.
