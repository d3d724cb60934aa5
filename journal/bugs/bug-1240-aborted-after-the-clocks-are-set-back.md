# Bug 1240: after fast clocks were set, a new ledger called committed rounds aborted

**Fixed.** No release had it.

**Found by** an independent tester, a model, on real processes.

**How it showed.** Every clock was 24 s fast. They were set, and the ledger was replaced with `--clock-is-right`, from a round after the last that had run. Eight clients whose partners had got their messages were then told *aborted*.

**Cause.** The commits of the rounds that lay in the future again were dropped. A worker whose time goes back starts afresh, so it told the new ledger that it had stored [no replies](../third-copies-and-witnesses.md#open-rounds) since that earlier time. The workers' copies of the commits would have contradicted that, but they are read only for rounds that no database has closed.

**Fix.** The workers' denial now also counts only for those rounds. The database that closed the others shows which of them aborted.

**Test.** `ledger.TestWitnessesDenyNoRoundThatADatabaseHasClosed`.

**Cost.** A round that one replacement left unknown stays so after the next. The dropped commits are *expired*, as in 358ee502.
