# Bug 44, in the page: the list showed a disappearing message without starting its lifetime

**Found by** the independent reviews of the messenger and of the page and hostile peers at commit 4cd39cd.

**How it showed.** The list shows 120 characters of each conversation's last message, so a short message could be read there. It then stayed until its conversation was opened. A search's excerpts did the same.

**Cause.** Only the open conversation told the messenger that a message had been shown.

**Fix.** Until a received message's lifetime has started, the list says only "A disappearing message", and the search skips it. Starting the lifetime from the list would erase long messages unread.

**Tests.** `web.TestAMessageThatTheListShowsStartsItsLifetime` and `TestASearchDoesNotShowAnUnreadDisappearingMessage`.

**Cost.** A search does not find such a message until it has been read.
