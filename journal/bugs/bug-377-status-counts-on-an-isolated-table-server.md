# Bug 377: `status` counted on a table server that reached no other position

**Found by** an independent test of the operators' tools, on real processes, at commit 5bb048d4.

**How it showed.** A firewall kept one of a position's two table servers from the other positions. `status` said *well*, and promised the loss of any machine. When the other server stopped, reads of waiting answers failed.

**Cause.** The server reported that it was isolated, but `status` used that only if all servers did.

**Fix.** `status` names such a server, and does not count on it. Its `/readyz` still answers 200, because the same report follows when both other positions are down, which should hold up no upgrade.

**Tests.** `status.TestAnIsolatedTableServerReplacesNoOther`.

**Cost.** None.
