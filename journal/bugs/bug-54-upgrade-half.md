# Bug 54: the documented upgrade of half of the workers aborted every round

**Found by** the independent review of lasting faults and procedures at commit 4cd39cd.

**How it showed.** Position 3 had ten workers, and its operator upgraded the first five to a new `mix.Format`. Every round aborted from then on.

**Cause.** The procedure. At position 3 only five workers may compute a shard, to limit what their timing reveals, and at least four of them are neighbours in the list. The guide did not say which half to upgrade.

**Fix.** The guide says to upgrade every second worker. Any two neighbours are then in different halves, except one pair if their number is odd, so every shard has workers of both formats.
`status` reports a shard whose workers all lack a format that some replica plans rounds in. No choice of five workers would survive every possible half, so the code cannot make the choice for the operator.

**Tests.** `sim.TestRoundsCommitWhileHalfOfTheWorkersAreUpgraded`, which reads the step from the guide, and `status.TestAnUpgradeOfTheWrongHalfIsReported`. The fix costs nothing.
