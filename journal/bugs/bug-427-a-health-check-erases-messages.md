# Bug 427: The only way to check on a desk erased unread messages

**Found by** an independent trial of the commands, at commit 6c501405.

**How it showed.** An administrator ran `inbox --json` to see whether the desk was connected, as the guide advised. That started the lifetime of a source's disappearing message, which was erased before any journalist had seen it.

**Cause.** Only `inbox` printed the status, and it prints every message too.

**Fix.** `deaddrop status` prints the state and the warnings, and fails unless the messenger is doing its job. It asks the running messenger, and never opens the store, so it needs no passphrase. It also works while the messenger is locked, but then says only whether there are warnings.

A warning about the past, such as a repaired file, does not make it fail, because a monitor could not clear that. A hung or full disk, an expired configuration, a wrong clock, unread boards, an unreadable table and unpublished answers do.

**Tests.** `messenger.TestHealthSaysWhetherTheMessengerDoesItsJob`, `messenger.TestHealthStartsNoLifetime`, `web.TestALockedMessengerTellsItsStateAndNoWarning`, and the script `proxy.txt` in `test/commands`.

**Cost.** None.
