# Bug 335: with a cut link, `status` promised to survive any machine

**Fixed,** in three steps.

**Found by** an independent test of the operators' tools, on real processes, at commit 6c501405.

**How it showed.** Two followers of three could not reach each other. `status` said *well* and "any one machine", and stopping the leader stalled the position. With two workers of three, stopping the third left every upload out.

**Cause.** `status` counted nodes, and no report said which of its own position's nodes a replica or a worker reaches.

**Fix.** Nodes already keep connections to those. The report now lists the ones whose last dial failed. `status` names such a link if it reaches both ends itself, unless the peer started within about 10 s, and judges each further loss on nodes that can all work together.

**Tests.** `status.TestACutLinkMakesThePositionDependOnTheThirdMachine` and `node.TestANodeReportsThePeersThatItHasFailedToReach`.

**Cost.** One optional field in the report, which the node's traffic already shows. With several cut links, `status` may name a risk that the position would survive.

**The tester of this fix found** that it missed a cut between the gateways and one replica, because an operator gets no report from a gateway. Replicas now list the gateways that have not polled them for 10 s, and `status` counts that as a cut link if the gateway is ready (`status.TestGatewaysThatMissOneReplicaDependOnTheOthers`).

## `/readyz` and the ledger's port

**Cause.** `/readyz` still answered 200. A node could not tell a cut link from a dead peer, and if it were unready in both cases, one dead worker of 30 would hold up every upgrade. `status` also missed a link on which only the ledger's port was cut.

**Fix.** A node that lacks a connection to a peer asks the replicas to ping that peer (`/probe`). If it answers one of them, the link is cut. A node that has just started is unready until no link is cut. After that it allows 15 s, in which a peer that has come back is dialled again.
Allowing that time from the start was rejected: a node can be ready sooner, so a rolling restart would have gone on. A replica also misses a peer whose ledger port has not responded for 13 s, and lists it for `status`.

**Tests.** `monitoring.TestANodeIsNotReadyWhileALinkIsCut`, on real processes, and `node.TestOnlyACutLinkMakesANodeUnready`. They replace an expected failure that gave `/readyz` a made-up report, which fitted a dead peer as well.

**Cost.** While a peer is down, each node calls each replica once a second. A start takes up to 3 s longer to become ready. Replicas that lack the call count as reaching nobody, so nodes can upgrade in any order.
A peer that answers no replica within a second counts as dead. `status` lists a node with a cut link as ready, and names the link.

## A node that nobody reaches

**Cause.** A node checked only its own dials. One that returned behind an inbound firewall was ready, and its peers took it for dead, so the next restart stalled the position.

**Fix.** A worker or replica also asks the replicas to ping itself, and is unready unless one of them has an answer. No endpoint changed.

**Tests.** `node.TestANodeIsUnreadyWhileNoReplicaReachesIt`, and `monitoring.TestANodeThatNobodyReachesIsNotReady` on real processes.

**Cost.** Each such node calls each replica once in 15 s. After a restart it waits until a replica has dialled it again, which takes up to 5 s. A firewall that stops only some of its peers makes those unready, as before.
