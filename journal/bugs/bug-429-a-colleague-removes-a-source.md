# Bug 429: A journalist could destroy or hide a colleague's conversation

**Found by** an independent trial of the commands, at commit 6c501405.

**How it showed.** A journalist removed a conversation that was assigned to a colleague, with its unread tip and its note. Nothing showed that it had existed.

**Cause.** An assignment was only a label. Removal was one of many ways to the same result. A colleague could also:

- decline an assigned request, or the request with which the source reconnects;
- take the conversation or restrict it, and then remove it;
- delete messages and notes, cancel an answer, or refuse a file;
- park or rename it, dismiss its notice, or make later messages disappear;
- merely open it, which marked the tip as read and started the lifetimes of disappearing messages.

**Fix.** Those calls are now refused, except to the conversation's journalist and the desk's owner. A colleague can still read, answer and add notes, and can take back their own answer or note. What a colleague looks at stays unread. A disappearing message is shown to colleagues only once its lifetime has started, because showing it must start that.

A conversation that nobody has taken is still everybody's, because any journalist must be able to decline junk, and could take it first anyway. So is one whose journalist was revoked. We chose refusal over a log of removals, which would save no tip, and would record sources that were meant to be forgotten.

**Tests.** `messenger.TestAJournalistDestroysAndHidesNothingOfAColleagues` calls every method that takes a conversation, so it covers those that are added later. `messenger.TestARequestThatContinuesAConversationIsItsJournalists`.

**Cost.** If a journalist is away, the owner must reassign their conversations.
