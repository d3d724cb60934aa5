# Bug 78: a gateway lost a board whose file it could not read

**Found by** the reviewer who tried to break the fix of bug 7.

**How it showed.** A review of [bug 7](bug-07-damaged-files.md) reproduced two faults in the simulator.

- The workers had lost a board, and the gateways restarted with a read error that lasted a minute. They deleted their intact copies, and told a desk that the board had expired.
- After a lasting read error a gateway never copied the board again. Desks cannot ask the workers, so a board that only such gateways had could not be read, although the workers had it.

**Cause.** A file that could not be read at the start counted as missing. When the workers then said that they had no such board, the gateway removed the round's files. A read error at any later time was only logged.

**Fix.** A gateway removes no board while one of its files cannot be read. Nor does it call that board expired, until the error has lasted for 24 rounds.
A file that a reader or the scrubbing could not read is tried again in each round. After two failures the gateway fetches its pages, and stores them as a spare beside it, as a worker does.

**Tests.** `sim.TestAPassingReadErrorCostsAGatewayNoBoard` and `sim.TestAGatewayCopiesAnUnreadableBoardAgain`. Both fail without the fix.

**Cost.** One more `open` call for each read and write of a gateway's boards. A desk may wait 24 rounds longer to learn that a board is really lost. A spare that cannot be read either is not replaced.
