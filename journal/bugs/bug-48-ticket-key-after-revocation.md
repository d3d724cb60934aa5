# Bug 48: a thief kept or got the newest ticket key after a revocation

**Found by** the independent review of security at commit 4cd39cd.

**How it showed.** In two ways. An hour after a stolen issuer was revoked, its thief still had the newest ticket key. And a revoked gateway that polled without a break could fetch the key that was made to shut it out.

**Cause.** Replicas replace the key when the *revocation level* rises. The level was the latest revocation's time and their count. A thief could date a revocation in the future, and the level then fell when the root undid it.
The level also rose before the revoked node's connections were closed.

**Fix.** The number of the root's revocations now counts first, and times are capped so that they cannot overflow into it. The level rises only after the connections are closed.

**Tests.** `replica.TestRevokingAStolenIssuerReplacesTheTicketKey` and `replica.TestARevokedGatewayNeverGetsTheKeyThatFollowsItsRevocation`.

**Cost.** If position 1's root has revoked something before, the level changes with the upgrade, and every client makes one handshake. Upgrade that position's replicas before its gateways.
