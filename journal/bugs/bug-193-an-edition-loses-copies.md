# Bug 193: an edition that changed a zone lost replies and boards that a healthy worker had

**Found by** two independent tests, of the servers' core and of the operator's tools. A review of the causes found the same mistake in the gateways.

**How it showed.** A lost worker was removed, and its successor fetched its copies. Later another worker got a new machine in another zone. Between 11% and 24% of the unclaimed replies were then called *expired*,
while the first successor still had them, and that worker deleted the last copy of a page. The edition that first names zones had the same effect. It also left two copies in one zone for a day.

**Cause.** `record.Holders` computed the successor from the present zones. That one result said where to copy, whom to ask, when a file was lost, and which pages to delete. Workers looked at their rounds again only when the set of workers changed.
In the same way, a successor could be a worker that had been drained and switched off, a gateway could delete a board whose home it had been, and a gateway gave up for good on a board that the computed holders lacked.

**Fix.** The configuration now says only where a copy should be made.

- `Holders` keeps the named workers, and adds workers that serve until the copies are in two zones. So named workers that come to share a zone get a third copy.
- Once any edition has followed a round's, `record.Sources` lists every worker. A file is lost only if all of them deny it. That also finds the copies that earlier releases left with former successors.
- No worker drops a page of a committed round before it lapses.
- Any change of a worker's zone or duty (`record.Placement`) makes every worker look at its rounds again, and it is not ready until it has.
- A gateway stays a board's home if any edition since the round made it one. It keeps the pages that it has of a board that is gone, and asks for the others every 24 rounds.

**Tests.** `sim.TestAFormerSuccessorsCopyIsKeptAndFound`, `TestCopiesThatComeToShareAZoneAreCopiedToAnother`, `TestASuccessorIsAWorkerThatServes`, `TestAGatewayAsksAgainForABoardThatWasGone` and `mirror.TestAGatewayStaysABoardsHomeAfterAnEdition`. Each fails without the fix.
Two tests of `Holders` demanded the old behaviour: that a drained successor stays one, and that copies in one zone get no third. They now demand the new one, and that the former holders are still asked.

**Cost.** Third copies and former successors' copies take room until their rounds lapse. The edition that first names zones copies every table and page whose two workers share a zone.
After an edition, a file that is really lost is reported only once every listed worker has answered, so its claims wait while any is down.

A successor that is down but still listed as serving stays one, as a named holder does. `status` shows the risk until it returns or is removed.

**What was rejected.** Choosing a successor by the zones of the edition that removed the holder fails once that edition is forgotten, and leaves both copies in one zone.
Deleting a surplus page once the holders have it is unsafe, since two workers with different editions could each rely on the other.
A gateway's lookup asks only the holders until one reports a loss. If it hedged over all sources, slow holders would send every lookup to every worker.
