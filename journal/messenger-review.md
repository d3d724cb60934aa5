# An independent review of the messenger

Someone who wrote none of it attacked tips, cancelling, turns, lifetimes, the shared desk, backups, the lock and the traffic gate. The attackers were two corrupt positions with any number of clients,
a hostile source, a thief of a store or a backup, a revoked journalist, and another page in the user's browser. It was a short review, mostly by reading. It took no timings on real hardware, and ran no browser attack of its own.

## Fixed

The worst comes first. Each test was seen to fail without its fix.

| | finding | what was seen | fix | test |
|---|---|---|---|---|
| 1 | A cancelled text stayed whole in the store, even after it was deleted. Its record waited for room in the window, which only the partner can make. | A cancelled tip's text was in the store's records, and would have stayed until the desk answered. The documents promised at most four pieces. | Cancelling zeroes the record. Before the meeting it also refills the window, and erases the tip's key. | `TestACancelledTextLeavesTheStore` |
| 2 | A corrupt position could strip a tip of ML-KEM. It makes the tip fail, and the text then goes as the first message, under X25519 alone. | After 16 aborted rounds, the text left in epoch 0. | The stream waits for the first turn. | `TestATipIsSentAgainOnlyUnderHybridKeys` |
| 3 | One knock could double the size of a journalist's updates. The attacker knocks until the state is just under a power of two, lets only a suspect through, and watches the tunnel. | The 76th request took an update from 128 to 256 KiB. | Requests have a fixed 128 KiB of their own. | `TestKnocksDoNotChangeTheSizeOfAJournalistsUpdates` |
| 4 | Access outlived a revocation or a lock by up to a minute. It was checked on a request's headers, and the sender chose when the body came. | A revoked journalist read a conversation and wrote to its source. A journalist was added to a locked desk. | Access is checked once the body has come. | `TestAnUnfinishedRequestDoesNotOutliveAccess` |
| 5 | One knock could double the desk's store, and that work ran on past the gate. | The 2,049th and the 16,897th knock each did so. With 40 ms for a write, most steps began while traffic could leave. | Each step waits for the gate to shut. | `TestTheStoreGrowsOnlyWhileTheGateIsShut` |
| 6 | The page's state carried every contact's last text whole, and JSON makes six bytes of `<`. | Ten texts of 4,000 characters made 245 kB. A full inbox would make 24 MB, every three seconds for each journalist. | The page gets 120 characters of each. | `TestTheListCarriesOnlyTheStartOfEachText` |

Two of these fixes have a price.

- **A failed tip arrives 36 rounds later** than it did, and later messages wait behind it. Holding back only the tip was the other option. It would have put follow-ups first, under the weaker keys, and needed an exception in the order of the window.
- **A journalist's page lists only the oldest 200 or so requests,** says so if there are more, and takes twice the bandwidth. Space for all 1,000 would cost over 1 MB every three seconds. The owner's page and the commands list them all.

## Recorded, and not fixed

| | finding | how we know | where it is recorded |
|---|---|---|---|
| 7 | Enough clients can keep a desk's log full, and later tips are then lost. Knocks are free and anonymous, so this needs a cost for knocking. | by reading | [messenger.md](../docs/messenger.md#tips), [newsroom.md](../docs/newsroom.md#working-at-the-desk) |
| 8 | Withholding one board delays the erasure of that day's X25519 key by up to a day. The ratchet cannot erase a key for all rounds but one. | reproduced: the key was still there an hour after its day, and was gone without the attack | [messenger.md](../docs/messenger.md#what-a-seized-device-gives-away) |
| 9 | A source cannot delete a posted tip until the desk answers. The two errors sent the user in a circle; one now says to remove the conversation. | reproduced | [sources.md](../docs/sources.md#afterwards) |
| 10 | A desk keeps the round of a tip's knock, and the boxes usually follow it directly. Erasing the tip's key hides only the exceptions. | reproduced: the tip's time is the knock's deadline | [messenger.md](../docs/messenger.md#what-a-seized-device-gives-away) |
| 11 | Two running copies reuse a Poly1305 key. Position 3 can then forge a hello that confirms a tip. Two copies of a source post equal markers. | by reading | [messenger.md](../docs/messenger.md#what-a-restore-still-costs) |
| 12 | Whoever has a desk's identity key and its web site can give each visitor another card with the same fingerprint. | by reading | [privacy.md](../docs/privacy.md) |
| 13 | The page's state is built outside the gate. A hostile source whose conversation is left open can still bring a journalist's updates near a doubling. A store's doubling still causes extra writes. | by reading | [privacy.md](../docs/privacy.md#assumed-or-not-bounded), [newsroom.md](../docs/newsroom.md#reach-the-desk-safely) |
| 14 | A revoked journalist can use an invitation that is still open. | by reading | [newsroom.md](../docs/newsroom.md#give-journalists-access) |

Three small things are recorded only here, all from reading. A tip's cost is checked against the whole knock budget and the noise that is known when it is written, so the page shows what is left but does not refuse.
A gateway that releases withheld boards from the newest to the oldest makes the desk search and pad the held ones again each time, which keeps its disk as busy as a flood does.
A desk that is restored to between accepting a knock and having its tip, before the first turn, may lack a tip that the source shows as delivered and does not mark as possibly missing.

## The design's rules

| rule | verdict |
|---|---|
| Boxes look like fake ones. | Holds. Both begin with a fresh multiple of the base point, and every other byte is keyed by the round. |
| Every box is charged; retries are capped, and follow only public outcomes. | Holds, across restarts too. |
| Tips are offered only where the noise covers one. | Holds for one tip; see above for a budget that is already spent. |
| The same work for every board, and bounded work for each marker. | Held, except for findings 3 and 5. |
| Watched notes never displace one another. | Holds up to 101,000; see finding 7. |
| Tip keys are erased, and the window is documented. | Held, except for findings 1, 8 and 10. |
| The source chooses how long to stay before writing. | Holds on the page. `knock --wait` does not stop the messenger. |
| A tip resumes, is never shown in part, and is sent again if lost. | Holds. Sending it again was finding 2. |
| A desk never listens on a spare line by itself. | Holds. |
| Messages are compressed alone, and the decoded size is bounded. | Holds. |
| A turn's secrets are stored with its first piece; the answer is confirmed; the answerer alternates; old epochs are erased. | All four hold. |

## What was tried and failed

All by reading, unless it says otherwise.

- **Reusing a key or a nonce.** A tip's text key is new with each encapsulation, and a box's pad is new in each round, so a restored source repeats neither. Pages, key files and backups draw fresh nonces or salts.
- **Showing part of a tip, or crashing on one.** The text is authenticated whole. Piece counts, indexes and lengths are checked before they are used. The smallest count leaves room for the ciphertext and the tag.
- **A decompression bomb or loop.** A minute of fuzzing, 243,000 inputs, found nothing. The window is fixed, and the output is cut off.
- **A false *delivered* by crashing a desk** between confirming a tip and saving its contact. The pieces are on the disk before the hello, and the same round's result saves the contact. It would take a flood, a crash in one particular round and withheld boards together.
- **Splitting a conversation during a turn,** with late results, lost rounds, failed writes, or an answerer that restarts. Without a second copy, no frame makes the answerer drop keys that the offerer has moved to.
- **A hostile status, setting or restart** that overflows a count, grows the list of seen IDs, or leaves a state that cannot be loaded.
- **A hostile card** whose span or first day indexes outside its keys.
- **Injecting script or forging an export.** Text enters the page only as text, under trusted types. Exports and the inbox prefix every line, and control characters are dropped.
- **Reaching the API from another page,** by a rebound name, another port or a link. Also a journalist reaching the owner's endpoints, and a backup readmitting a revoked journalist.
- **Making a journalist's page react by itself** to an arriving message. It marks messages read only when it is touched.
