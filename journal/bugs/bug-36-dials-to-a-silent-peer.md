# Bug 36: nodes opened many connections while a machine was silent

**Found by** the independent review of commit 4cd39cd that went through the defects which the project had recorded.

**How it showed.** In [the audit](../audit-runs.md), nodes opened 400 to 1,700 connections in a period around a silent machine, where 55 is usual. On busy cores the handshakes cost rounds.

**Cause.** Each call needs a connection to itself. `net/http` dials for every call that finds no idle one, and finishes the handshake even if the call has ended or has got another connection.
A call to a silent peer is cancelled after 5 s, and its retry dialled again.

**Fix.** A pool of connections may have four unanswered dials to a peer, and begins one more every 500 ms (`rpc/dials.go`). The other calls wait. A call that ends meanwhile, or gets an idle connection, never dials.
As soon as the peer completes or refuses one dial, all that still wait begin. Pings and pieces between positions have pools of their own, so they wait for no other call's dial.

**Tests.** In `rpc`: `TestASilentPeerIsNotDialledForEveryCall`, in which 50 calls opened 50 connections, and those in `dials_test.go`, which cover a long outage, the peer's return, a refusal and a burst of calls on a long link.
The tests show the connections, and not a lost round, which has not been reproduced.

**Cost.** More than four calls that all need new connections take one handshake longer, which is 160 ms between positions. After an outage a new call may wait 500 ms for its turn.

**A caller that is starved** dialled often even with that limit, because it cancelled calls whose answers it had not yet read, which closes their connections. Two causes are removed.
A ping is no longer cancelled when the request that wanted it ends. And if the timer of 5 s itself runs late, the peer gets another 5 s, at most twice (`rpc/idle.go`). So a starved node may need 15 s to give up on a dead connection.
The tests are in `starved_test.go`. In one run each, three gateways with 0.55 of the time that they needed made 911 dials in the first eight periods before this change, and 589 after it. Calls that the gateway itself cancels still close their connections.

**An attempt that failed.** Dials once took turns, four at a time, even while the peer answered them (0a7b776). That was removed (703cd86), because one of the audit's runs with it lost a flooded round.
When every handshake is slow, 50 calls then wait for many handshakes in a row. With this fix they wait for one.
