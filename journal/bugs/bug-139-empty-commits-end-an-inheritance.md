# Bug 139: a day of empty commits dropped the replies of an earlier ledger

**Found by** a tester of the operator's procedures, by reading. We reproduced it with real ledgers in one process.

**How it showed.** A ledger was replaced, and no client reached the position for a day, so its rounds committed empty. The earlier ledger's rounds then left the list of commits, which makes workers delete their replies.

**Cause.** Inherited commits counted only until the new ledger deleted one of its own, and it deletes empty ones too.

**Fix.** They also count until the new ledger has 25 commits with onions, just as its own would be spared.

**Test.** `ledger.TestEmptyCommitsDoNotEndAnInheritance`.

**Cost.** In a network that is so quiet, a [forged commit](bug-97-replaced-ledger-loses-boards.md) lasts for longer than a day too.
