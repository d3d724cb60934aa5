# Bug 36: nodes open many connections while a machine is silent

**This bug is open.**

**How it showed.** In [the audit](../docs/audit.md), nodes opened 400 to 1,700 connections in a period around a silent machine, where 55 is usual. On busy cores the handshakes cost rounds.

**Cause, as far as it is known.** Each call needs a connection to itself, and `net/http` dials for every call that finds no idle one. A call to a silent peer is cancelled after 5 s, which closes its connection, and its retry dials again.
Slow calls do the same: a gateway that was short of processor time opened 87 connections to workers and replicas in one period, and usually opens none.

**Test.** `rpc.TestBugASilentPeerIsNotDialledForEveryCall` is an expected failure: 50 calls to a silent peer open 50 connections. It shows the connections, and not a lost round, which has not been reproduced.

**Attempts.** Letting dials take turns (0a7b776) was removed again (703cd86), because the audit's runs did not show that it helped. No other fix has been tried.
