# Bug 810: During an upgrade, `status` called a working position stalled

**Fixed** before any release had it.

**Found by** [a trial of the upgrade from 6c501405](../upgrade-from-the-third-release.md).

**How it showed.** The operator's machine had the new program, and position 1's gateways still had the old one. `status` said "STALLED. No gateway in service works, so no client gets into a round", and below that listed 410 clients and eight committed rounds. The gateways are upgraded last, so every operator would have seen this.

**Cause.** `status` tries each gateway as a client would. A gateway that refused version 7 of the protocol counted as one that is down.

**Fix.** Such a gateway counts as working if the last round had clients. The position is then *degraded*, and the gateway's line names the version. Without clients it is still *stalled*, since another program might have taken the gateways' ports.

**Tests.** `status.TestGatewaysOfAnotherProtocolAreNoStallWhileRoundsHaveClients`.
