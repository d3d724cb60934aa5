# Bug 272: clients did not find a moved gateway or table server

**Found by** independent tests of the clients and of the operators' tools, on real processes, at commit 0695a79b.

**How it showed.** A gateway moved as the manual says, with an edition that began much later. It was ready, and `status` promised that any one machine could fail. When the other gateway stopped, every client missed every round. With a table server, no source could read.

**Cause.** Servers find a node in the newest edition that lists it, and clients took the edition in force.

**Fix.** Clients use the servers' rule, `Network.Node`. A dial that fails there goes to the address in force, so clients are not stranded if the old machine is still the one that runs.

**Tests.** `session.TestAMovedGatewayIsFoundBeforeItsEditionBegins` and `lookup.TestMovedServersAreFoundBeforeTheirEditionBegins`.

**Cost.** Datagrams go only to the new address. So a gateway that is left on its old machine, against the manual, is reached only over TLS.
