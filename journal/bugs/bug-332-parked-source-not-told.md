# Bug 332: a parked source was not told that a restored desk had lost its texts

**Found by** an independent test of the clients.

**How it showed.** A listed desk was restored from before a source's acceptance, or from before its renewal. 25 hours later the parked source still saw plain *delivered*, with no notice. The dialog for reconnecting advised repeating only what had not been delivered.

**Cause.** The notice about a day of silence was only for conversations on a line. Rows that were absent or locked only changed the advice, after up to a week.

**Fix.** If a listed desk's block holds nothing that the source can open, a day after the desk was last heard, or if the source is advised to reconnect, it is told, and its delivered messages are shown as possibly missing. Both end when the desk is heard again, which then confirms what it has.

**Tests.** `messenger.TestAParkedSourceIsToldThatTheDeskHasLostItsConversation`.

**Cost.** A source whose conversation the desk has removed, or has no row for, gets the same notice, which names those causes too. Nothing that the source sends changes.
