# Bug 955: A thread left out a message without saying so, and a journalist could pass for the owner

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A colleague's thread and export had no trace of an unread disappearing message. A journalist could be named "You", and then looked like the owner in the activity log.

**Cause.** The messenger withholds such a message from colleagues, and told the page nothing. Any name was accepted.

**Fix.** A contact says how many messages are withheld, and the thread and the export end with that. A new journalist cannot have a name that the page or the commands use for the user, the owner or nobody.

**Tests.** `messenger.TestAJournalistDestroysAndHidesNothingOfAColleagues`, `messenger.TestNoJournalistIsNamedLikeTheOwner` and `web.TestAColleagueIsToldOfAWithheldMessage`.

**Cost.** A journalist who already has such a name keeps it. Names that merely look alike are not refused.
