# Bug 845: A replaced gateway was ready, and had no WebSocket

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** Both gateways were replaced in turn with `revoke` and `enrol`, as the manual says. Both were ready, `status` said *well*, and no browser could connect.

**Cause.** `enrol` cannot know a node's web certificate, so it writes no `[websocket]` table. Only `doctor` compared the node's file with the edition.

**Fix.** A gateway or table server is not ready while the edition lists a WebSocket that it has not opened, and says what to do. So the procedure stops before the next node.

**Test.** `node.TestAGatewayWithoutItsListedWebSocketIsNotReady`.

**Cost.** None. The node still serves its other clients.
