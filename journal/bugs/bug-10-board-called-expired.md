# Bug 10: desks were told that a board had expired while three gateways had it

**Found by** the independent review of the servers at commit 4cd39cd.

**How it showed.** One worker with a page was removed. The other came back with an empty disk, and so did one gateway. In the simulator, 11 of 40 desks were then told that the board was no longer kept.

**Cause.** Any gateway said *expired* if the workers lacked a page, and a reader took that as final.

**Fix.** *Expired* now means only that this gateway will never have the board. Within the board's day, a reader believes it only from both home gateways, and from four different gateways in all. The other two cover a home that is stolen, or new.
A gateway that hangs up, is silent or cannot be reached confirms nothing. A desk asks again later, after any board that it has not tried, and stops when the board's day ends.

A review found that this could keep a desk from every board. In a flood of knocks the gateways keep only the last few hours' boards. If one gateway was silent, each older board took over a period to fail, and a desk that had been away never got past them.
So when a home says *expired* and that cannot be confirmed, the desk now looks for the oldest board that is left by binary search. Whenever it finds one, it first reads all the later ones. It tries the boards before the edge last, in turn with later ones that have failed.
Finishing the search first did not work: boards were evicted as fast as its last steps failed.

**What failed.** At first only the homes said *expired*, and the other gateways hung up. A reader counted any failure as lacking the board. Reviews found that a failed dial counted, then that a timeout did, and last that a crowded gateway, which hangs up too, did.

**Tests.** `sim.TestABoardOutlastsARemovedWorkerAndOneEmptyDisk`; `session.TestABoardHasExpiredOnlyIfNoGatewayThatIsAskedHasIt`; `session.TestAGatewayThatCannotBeReachedConfirmsNoExpiry`; `session.TestASilentGatewayConfirmsNoExpiry`;
`session.TestACrowdedGatewayConfirmsNoExpiry`; `session.TestAGatewayThatSaysExpiredTwiceCountsOnce`; `session.TestAGatewayThatHangsUpCannotKeepAGoneBoardDueForEver`; `messenger.TestBoardsWhoseExpiryIsUnconfirmedDoNotHideTheRest`.

**Cost.** A board that really has expired takes up to four connections, where it took one to three. While one of its homes is down or will not answer, or any gateway in a network of at most four, the desk keeps asking for it, for a day at most.
The search reads a backlog in up to 12 runs, the newest first. In a flood the desk may have no room to keep a run until it has read the one before, and then [reads it again](bug-149-boards-read-ahead-lose-pieces.md). Boards that are evicted during the search are lost.
We did not make the reader ask every gateway: after a flood, that would be 120 handshakes for each of a day's 2,880 boards. So a fifth gateway's copy is not found if both homes and two others have lost theirs.

The last change left the protocol's version alone. No frame changed, and version 4 already required a reader to accept *expired* from any gateway, and not to take it as final.
A new reader of a gateway that still hangs up only goes on asking until the day ends.
