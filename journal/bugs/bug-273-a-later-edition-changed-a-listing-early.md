# Bug 273: an edition changed a desk's listing before it began

**Found by** an independent test of answers, on real processes, at commit 0695a79b.

**How it showed.** A full desk was given more rows from 72 hours later. It at once called an answer *published* that was in no block. A source with two desks stopped reading one as soon as its removal was announced.

**Cause.** `Desk.Rows` and `Messenger.listed` asked the newest edition, while a block is built and served by its issue's.

**Fix.** A desk has the rows of its latest block. A source reads a desk that is listed for the present issue or a later one. The tests of whether there is a table had the same mistake, in `status`, in `listing` and in a restore.

**Tests.** `messenger.TestAListingChangesOnlyWhenItsEditionBegins`.

**Cost.** A listed desk does not show that a change of its rows is coming.
