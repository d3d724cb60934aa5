# Bug 848: The runbook's firewall dropped every upload by datagram

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** With the sizes that the runbook let a firewall pass, every datagram client lost a round or two, and then stayed on TLS.

**Cause.** Those were the sizes of protocol 6, and nothing compared them with the code.

**Fix.** The runbook has the present sizes, and the changelog tells operators who have the rule.

**Test.** `commands.TestTheManualsFirewallPassesEveryRequest` compares the runbook with the constants.

**Cost.** None.
