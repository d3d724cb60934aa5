# Tips: a first message on the boards

**Problem.** A source who wrote and closed the laptop had sent nothing. Text moved only after a journalist had accepted a blank knock, and only while both were online.

**Design.** The text follows the knock on the boards, one box a round. [docs/messenger.md](../docs/messenger.md#tips) has the format. 1,000 characters of English took 33 rounds: one knock, 30 pieces of data and two of parity.
The ML-KEM ciphertext alone fills 22 of them. `deaddrop privacy` allows 40 knocks for such a tip, which is ε = 0.12.

## Decisions

The options that lost were rejected by reasoning, and were not built.

| question | chosen | rejected, and why |
|---|---|---|
| How can the tip key be erased, if it derives from the note, and the note is needed until the partners meet? | The knock carries a *tip note*. Both sides derive the tip key and an ordinary note from it, and erase it | Deriving both from the stored note. Every unanswered request would then give away the rounds in which its source was online |
| How does the desk know that a tip follows? | The unused top bit of the note's X25519 key | Watching every note. The desk could not then say that a tip is missing |
| How much redundancy? | Two parity pieces, and the source repeats a piece whose round did not commit | A rateless code with no repeats. The source already learns each round's outcome, and every extra box costs privacy |
| What if a reply to a box does not open? | The box counts as posted | Repeating it. A server can garble a reply on purpose, and would get a knock for each |
| How often do ML-KEM keys change? | Weekly, so a card is 61 KB | Daily: 350 KB. The daily X25519 key already closes the tip, against everyone but a quantum computer |
| Where does a whole tip live at the desk? | In its pieces, with the text key in place of the tip key. That changes one entry of the log | In a contact's record. That is a write which only a real tip causes, and [writes can be timed](traffic-and-work.md) |
| How does the source learn that the desk has it? | One byte in the desk's hello. The text waits in the outbox until then | An acknowledgement in the stream. The source would have to hold back its first message until that came |

## What we measured

- **Boxes look like fakes.** The test that compares real knocks with fake ones ran on boxes that all held the same piece of one tip. None of its 8,895 checks failed. With a marker that did not depend on the round, it failed.
- **Writes do not show a tip.** A desk that received 3,000 characters wrote the same pages and syncs, in every round, as a desk that received nothing. Without the rule that an unsaved tip is not moved to the history, it wrote 92 pages in one round in place of 88.
- **A flood.** 100,000 tips of 33 pieces each arrived between two honest ones. Both honest tips were read, and every piece of the flood was still stored. That test took 112 s on one core, and 2.9 GB at its peak, with the reopening of the store.
  The first version took 295 s on three, because it searched the tips in a map's order. That scattered each one's pieces over the whole log, and declining 1,000 requests rewrote most of it.

## What remains

- A flood displaces nothing, but it buries later tips: the inbox shows the oldest 1,000 requests, and a journalist must decline those to see more.
- The log is on the disk, and all of it is also in memory.
- A tip that the desk did not get is sent again in the conversation, before its keys are renewed, and so without ML-KEM.
- The first knock has no redundancy. If a corrupt position drops it, the source sees *posted*, and is told only after a day without an answer.
