# Bug 403: A source was advised to post a receipt that ended its conversation

**Found by** An independent test of the clients.

**How it showed.** A desk was restored from before a conversation's first turn, within a day of it. The source's rows were locked, and it was advised to post. After that post the two never met again. Without it they met in 35 rounds.

**Cause.** A post erases the keys of epoch 0, with which the line looks for such a desk. The advice ignored that.

**Fix.** While the source has those keys, it is advised to stay on a line, and to post nothing. A post that its user makes anyway still erases them.

**Tests.** `messenger.TestNoReceiptIsAdvisedWhileALineCanFindARestoredDesk`.

**Cost.** If the desk gives it no line, the advice to post, and then to reconnect, comes up to a day later.
