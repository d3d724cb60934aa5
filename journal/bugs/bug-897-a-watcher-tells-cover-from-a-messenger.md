# Bug 897: A watcher could tell `cover` from a messenger

**Fixed** for the three signs below. What a restart still shows is in [privacy.md](../../docs/privacy.md#readers-brief-tips-and-short-visits).

**Found by** an independent tester, a model, at 358ee502.

**How it showed, and why.** Both programs ran the same line and the same schedule of reads, but each had a branch that the other never took.

1. A messenger that had run before uploaded in the round in which it started, if that was under half over. A line without a record skipped that round, and `cover` never has one. That marked over a third of a messenger's starts.
2. A reader left out any read whose issue it had read, and remembered that in memory too. So in one start of eight it made no second read, where a messenger did.
3. A messenger stored its turn before it dialled for a read, so its dials were later by one write. The tester gave this as a lead.

**Fix.** `Line.Run` always skips the open round. `lookup.Client.Run` asks `Has` only about a run's first read, and runs `Begin` while the read connects.

**Tests.** `observer.TestAReaderStartsLikeAMessengerThatHasRunBefore` compares the two from their first packet, at three moments in a round. `lookup.TestAReaderAndAMessengerReadAtTheSameTimes` compares their dials under 16 schedules. Both failed before.

**Cost.** A restart in the first half of a round loses that round, as one in the second half always did. A line that replaces one whose store has failed would lose a round too, so it now starts after a tenth of a period, and not a quarter.

**What is left.** A write that outlasts a read's handshakes and heads still delays its shares. `cover` forgets editions, so with an outdated file it fetches one at each start, which a messenger does only once.

An independent tester, a model, then tried six starts of `cover` beside a messenger with a new store, and both skipped the open round each time. It only read the changes to reads.
