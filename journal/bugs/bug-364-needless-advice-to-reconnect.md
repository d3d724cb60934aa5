# Bug 364: a source can be advised to reconnect although one more post would do

**Found by** the random histories of rows and posts, once in 58,000.

**How it showed.** A source could not open its rows, and posted to say which keys it had. The desk changed to those. Six days later, when the post had left the boards, the desk was restored from before it. The source had read nothing in between, and was then advised to reconnect. Reconnecting works, but costs more knocks than a post.

The same advice comes without a restore if the desk misses that post, or is over an hour behind with the boards. One history in 21,000 showed that, after an upgrade in the middle of a turn.

**Cause.** The source sees just what it sees if a desk cannot open its post: a post, and then rows that are still locked.

**Fix.** A row's header had 32 zeros once the desk had heard the source. It now has a value that derives from the block's salt and from that issue's key of the desk's highest generation. A source whose rows stay locked compares it with the generation that it sends under. If they match, the desk holds its keys and has missed the post, so the source is advised to confirm again. The advice is now worked out afresh from each locked row. Before, one block without the source's row removed it for good.

| option | why not |
|---|---|
| Let a confirmation lapse after a day. | A source that reads once a week would never be advised to reconnect. |
| Allow two posts. | It only moves the fault to two missed posts. |
| Put the generations' tags in the header. | Whoever has an old copy of either store can open a header, and would see each change of keys. |
| Derive the value from the generation's chain key. | That key lasts as long as the generation, so a later thief could tell from recorded blocks when it began. |

Only the chosen one was built. Its key is erased with the row's.

**Tests.** `convo.TestASourceIsAdvisedToConfirmUntilItsDeskHasHeardIt`, `TestASourceNeedNotReconnectIfItsDeskGoesBackPastAConfirmation` and `TestOneMorePostMakesUpForAConfirmationThatTheDeskMissed`. The random histories had excused this advice, even without a restore, and no longer do.

**Cost.** One more key derivation for each cell. No size changes, and a side that has not upgraded behaves as before. A desk that is over an hour behind with the boards makes its source confirm again.
