# Bug 430: A full store refused a new passphrase, a restriction and a removal

**Found by** a review of the known issues, and reproduced on a fake disk.

**How it showed.** A desk's store had no free page, and could not grow. `passphrase` and `restrict` failed, and so did `remove` for a restricted conversation whose source had reconnected. A flood can fill a store, and these are what its owner then needs.

**Cause.** Each had to write a record that did not exist yet. The first change of passphrase creates the record of the spool's keys. A request has no record until something is saved for it, such as its readers. A removal first saves the readers of any request that has them only from the removed conversation.

**Fix.** A desk reserves a page for the spool's keys when it opens. Reserving one for every request would take too much, so it also keeps 16 pages of slack, which only a write of readers can take. The slack is topped up from the free pages ten times a period.

**Tests.** `messenger.TestAFullStoreRefusesNoProtection`.

**Cost.** 68 KiB of a desk's store. The slack is enough for about a dozen requests. After that, decline some to make room.
