# Bug 351: a store that failed to double kept all the free room

**Found by** an independent test of the clients.

**How it showed.** 4,700 unpaid knocks on a disk that was 40% free stopped a desk from reading boards, even after every request was declined and the desk restarted.

**Cause.** A growth that failed left its unused pages in the files, so the spool had no room.

**Fix.** The store does not try to grow if the disk is known to lack the room, and cuts off what any failed attempt has left.

**Tests.** `messenger.TestAStoreThatFailsToGrowGivesTheRoomBack`.

**Cost.** None.
