# Bug 635: When all workers were starved at once, the first to notice was ejected

**Found by** `sim.TestOnlyAWorkerThatIsStarvedAloneSaysSo`, once [the roll call had moved](../late-roster.md) and its fault began while the replicas were watching.

**How it showed.** In about one run of three, one of five starved workers was ejected for a second, and told its operator to check its machine.

**Cause.** A worker's timers can fail their test 0.8 s after an overload begins. The others, whose next test was already overdue, still reported their last pass.

**Fix.** A test of the timers that is overdue no longer counts as a pass. Our first fix made the replicas wait 0.4 s for newer answers. That delayed every such ejection, and `sim.TestAnyOfThreeWorkersMayStarveAfterItWasGivenLogs` then lost a round.

**Test.** The one that found it, unchanged.

**Cost.** None that we know of. With pauses of under 0.2 s, the timers can still fail before another worker's test is overdue.
