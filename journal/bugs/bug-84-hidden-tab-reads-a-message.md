# Bug 84: a journalist's page in a hidden tab marked a disappearing message as read

**Found by** a tester of the clients, on the real programs.


**How it showed.** A journalist left half an answer in a conversation. Their page was later loaded in a background tab. With no click and no key, it marked the source's new message as read, and the message was erased unseen.

**Cause.** A page that loads opens the conversation that has a draft. Any opening of a conversation counted as a sign that the journalist was there.

**Fix.** Only an opening that the user chose counts.

**Test.** `web.TestAJournalistsPageReadsOnlyWhenTheJournalistActs`.

**Cost.** After a reload, a journalist must click or type in the conversation before it counts as read.
