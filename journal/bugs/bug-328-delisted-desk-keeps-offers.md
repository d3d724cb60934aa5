# Bug 328: a desk that was taken off the list kept its last keys for renewals

**Found by** a review of the journal.

**How it showed.** Five days after the listing ended, the store still held the private keys of its offers.

**Cause.** Only building a block erased old offers.

**Fix.** A desk that is not listed erases them at the time when it would have built.

**Tests.** `messenger.TestADeskThatIsNoLongerListedErasesItsOffers`.

**Cost.** None.
