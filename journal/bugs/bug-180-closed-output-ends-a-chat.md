# Bug 180: `chat` and `serve` died if their output was a closed pipe

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** Both were started with an output that nobody read any more. They opened the store, and died of SIGPIPE as they printed their first lines.

**Cause.** They ignored the write's error on purpose, but Go ends a process that writes to a broken pipe on its standard output or error.

**Fix.** These two commands ignore the signal.

**Test.** `commands.TestAClosedOutputStopsNoLines`.

**Cost.** Such a chat runs although nobody has seen its page's address. The other commands still reach it.
