# Bug 172: a replica whose clock was days wrong made its peers repeat handshakes until rounds were lost

**Found by** an auditor, in [run 71](../audit-runs.md#runs-since-4cd39cd) of the audit (`audit/all.sh CORES FOLDER clocks`).

**How it showed.** One replica of each position had its clock set 30,000 periods, which is 42 hours, ahead and later as far back. Each time the whole run's use of its three cores doubled, and rounds aborted.

**Cause.** A node checks certificates against its own machine's clock. They are valid from 24 hours before they are issued, and the audit's expire within minutes, so that replica refused every certificate, whether it called or was called.
Its peers repeat each of their calls to it after 50 ms to 1 s, and etcd's streams and heartbeats are repeated every 100 ms. A dead peer refuses those attempts for almost nothing. But here each was a whole handshake, with a key exchange and signatures on both sides.
No one process took the time. It was spread over the wrong replica, all that called it, and the audit's proxy, which makes two handshakes for each. An expired certificate can cause the same load.

**Fix.** A node backs off from a peer with which handshakes keep being refused (`connlimit.Refusals`). After two refusals in a row it pauses for 125 ms, and the pause doubles up to 1 s. During a pause its calls to that peer fail at once, as they would if the peer were dead.
A refusal is either this node's rejection of the peer's certificate, or the peer's closing a new connection before it has sent any data. Dials that are under way together count as one, so a crash causes no pause. An operator's commands never pause.

The same plan and seed on the same three cores, one run each. The figures are for the whole run, from samples of 2.5 s.

| | before | after |
|---|---|---|
| rounds that had to commit, and did | 34 of 37 | 37 of 37 |
| connections accepted a second while a clock was that wrong; otherwise about 40 | 620 to 960 | 350 to 520 at first, then 130 to 230 |
| cores in use meanwhile; otherwise about 1.4 | 2.5 to 3.0 | 2.0 to 2.8 at first, then 1.4 to 2.0 |

**Tests.** `rpc.TestAPeerThatRefusesCertificatesIsNotDialledForEveryCall` makes 100 handshakes without the fix. `connlimit.TestRefusedHandshakesAreRepeatedOnceASecond`, `connlimit.TestOtherFailuresCauseNoPause`
and `connlimit.TestACrashThatEndsManyNewConnectionsCausesNoPause` check the backoff on a fake clock.

**Cost.** Once the clock or the certificate is put right, the two nodes may take up to a second longer to connect.

**The tester of this fix found** a regression. `doctor` took the word "refused" in the error of a skipped dial for a refused connection, and said that nothing listened at a running replica. The error is reworded, and `doctor.TestAdviceIsTheSameWhileAPeerIsNotDialled` fails without that.
The tester also found that a node does not back off from a revoked peer that still runs, which cost about 150 connections a second in a small network, and no round. That is [bug 318](bug-318-revoked-peers-are-dialled-without-pause.md).
After a late renewal of expired certificates, nodes were ready in 1.6 to 3.8 s, against 1.3 to 2.5 s without the fix.

**What is left.** Such a replica still counts as down, so if one of the other two is down as well, the position stalls until either returns. That takes a clock which is ahead by more than the certificates have left, at most seven days by default,
or which shows a time more than a day before they were issued. `rpc.TestBugAReplicaWhoseClockIsDaysWrongStillReachesTheOthers` shows it.

A second run with the fix, at e888bbd2, also passed. Run 71 lost a fifth round, four periods after all workers and gateways had restarted while a replica was down. None of these three runs lost that one, but that restart filled the three cores for 8 to 15 s, with or without the fix.

**Rejected.** A running node could check certificates against the position's agreed time. But to a node, a jump of its clock looks like the end of a suspension, after which the agreed time is the one that is wrong.
It could learn which only from peers whose certificates may really have expired, so stolen keys would outlive their certificates. We did not try it.

**A later review of that argument** found it right for the agreed time, and for a node that starts with a fast clock, which sees the same as one whose certificate has expired. It does not rule out two partial fixes:

- A node's own certificate shows a time that has certainly passed. Using that in place of an earlier clock would help with a slow clock.
- A node whose clock jumps while it runs could go by its monotonic clock, for as long as its own certificate lasts by that. After a suspension it would trust expired keys for up to seven days, as a node with a slow clock does today, but without anyone having to set its clock.

Neither was built. Both change every check of a certificate or a revocation, to spare one replica that a position of five can lose anyway.
