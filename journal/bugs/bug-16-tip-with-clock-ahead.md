# Bug 16: a tip that was written with the clock ahead was never sent

**Found by** the independent review of the messenger at commit 4cd39cd.

**How it showed.** The tip stayed *sending*, with "13m left" and no problem, until the day that the wrong clock had shown.

**Cause.** A source keeps 32 of a card's daily keys, from the clock's day on. With no key for the true day it sent nothing, and it gave up only on a card that had expired.

**Fix.** The kept keys begin two days earlier, which covers every wrong time zone. For larger errors the card's public keys get a record of their own, `card/ID`, written with the contact.
When an outcome shows that the true day is before all the kept keys, the source chooses them again and encrypts the tip again, in the write that every result makes anyway (`Conversation.Redate`). No piece has left by then.
The card's record is deleted only with the contact, so no write shows when the knock went out.

**Tests.** `messenger.TestATipWrittenWithTheClockAheadIsPostedOnceTheClockIsSet`, `messenger.TestATipWrittenWithTheClockWeeksAheadIsPosted`, `messenger.TestATipWithAWrongDateReachesTheDesk`, `messenger.TestACardsRecordGoesWithItsContact`.

**Cost.** A source can knock again for 30 days instead of 32. Each knock stores about 50 KB more, unless the card is under three days old. Choosing again costs one ML-KEM encapsulation, once, and only after a wrong clock. The store's format is not raised.

**Left.** If the card's record is missing, because an earlier version wrote the tip or the disk was full, the first outcome fails the tip, and the user is told that nothing was sent and what to do (`messenger.TestATipWrittenWithTheClockWeeksAheadIsReportedAsNotSent`).
Two copies of a store that each encrypt the tip again make different pieces. A desk that gets some of each calls the tip damaged, and it then arrives as the conversation's first message (`messenger.TestATipThatTwoCopiesEncryptedAgainIsNotLost`).
