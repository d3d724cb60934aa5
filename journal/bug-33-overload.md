# Bug 33: gateways that fell behind collapsed, and stayed so

**This bug is fixed only in part;** the end of this page says what is still open.

**How it showed.** With 20,000 clients and two thirds of the processor time that they need, three gateways left up to 1,168 accepted onions without a reply for good, and about 100,000 other uploads without an outcome. With half as much again as they need, one slow round left them at a tenth to a fifth of the uploads, and they did not recover.

**Cause.** This was congestion collapse. A client that is left out by chance costs far more than one that is served: it repeats its upload, claims, polls, probes, and then makes a handshake. Nothing told a client to stay away, and the sockets held seconds of a slow gateway's work, so most answers came too late. [Bug 2](bug-02-slow-lookups.md) made it worse.

**Fix.** A gateway that does not keep up [sheds whole clients](../docs/protocol.md#overload) before they upload, by withholding the announcement, and tells them that it is *busy*. They then [spare it](../docs/protocol.md#sparing-busy-gateways). The code is in `gateway/overload.go` and `core/busy.go`.

- **Who is let in follows from a hash of the serial,** and not from who asks first. So a flood has no allowance to use up, and TLS clients are shed like any others.
- **The share has a floor that a flood cannot move.** It follows from the rate at which the gateway reads while it is behind, and from its quota. At the reference size, a gateway that reads 46,000 to 95,000 requests a second (with 30 or 15 gateways) never sheds anyone.
- Nothing in it depends on whether a client talks.

**Tests.** In `bench`, with real processes: `TestBugEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts`, `TestGatewaysThatAreALittleShortStillCarryManyUploads` and `TestGatewaysRecoverFromOneSlowRound`. They measure what the gateways need in two free rounds, and then pause each whenever it has used more than its part of that.
Each rule has a test on a fake clock, in `gateway/overload_test.go` and `core/busy_test.go`.

| the gateways get | before | after |
|---|---|---|
| two thirds of their need | replies lost, as above | In one of two runs, every uploader learnt its outcome, every board was read, and about a tenth of the uploads got in. **In the other, 214 accepted onions had no reply,** 5,466 other uploads no outcome, and two boards were not read. |
| 1.14 times their need | 10% of the uploads got in | about half, in a run that includes one collapse |
| 1.56 times, and 0.61 for one round | 22%, 13 to 20 rounds later | every upload from the tenth round on |

The first two figures for before are from the tests' earlier form, which used a busy loop.

**Cost.**

- The protocol has a fourth state of Waiting, in version 4.
- Shedding is coarse. After a collapse the share is near its floor for a few rounds, and everyone is back about ten rounds later, even if the gateways have a whole core again.
- Partners talk only in the rounds that both are in, which is the square of the share.
- A busy gateway drops hedged Claims. For eight rounds after *busy*, a client that loses its Outcome claims it half a period after the deadline, and a TLS client takes up to two periods to leave a dead gateway.
- The TLS clients of one slow gateway stay there for up to 16 rounds, although another might have room.

**Floods.** Three workloads were scaled to 5,000 clients and a 10 s period, and run once before and once after, with no violation. The honest uploads that got in were 100% and 100% for `flood`, 30.1% and 30.4% for `flood-wide`, and 41.6% and 41.5% for `flood-neighbours`.
A gateway that is too slow for its quota can be held at its floor by a flood that keeps it behind for a part of each round. While it is busy, connections wait in the kernel's queue, which is not fair among prefixes.

**What is still open.** Each has a test that is marked as an expected failure.

| | figures, from one run | test |
|---|---|---|
| Only datagrams show a gateway that it is behind, so one whose clients all use TLS never sheds. | With 12,000 such clients and two thirds of the need, 4,376 accepted onions had no reply. | `bench.TestBugEveryTLSUploaderLearnsItsOutcomeWhileAnOverloadLasts` |
| A deep overload still loses replies, and one of two thirds sometimes does. | With a tenth of the need, 337 accepted onions had no reply. The audit's plan `long` (seed 9613, 800 clients, three replicas) lets the gateways run for 0.5% of the time, for 32 periods. 150 onions had no outcome, and 49 real lines' replies expired. | `bench.TestBugEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts` |
| The share rises too slowly once an overload has ended. This fix caused that. | In the same run, clients were still left out in the fifth to seventh rounds after the overload, which the audit counts as a violation. | `gateway.TestBugAGatewayLetsEveryoneInSoonAfterAnOverload` |

A gateway cannot tell that it has more processor time again without using it, and a share that rises too far brings the next collapse. No further fix has been tried for any of the three.
Six runs at two thirds passed with earlier versions, whose readers yielded after every batch. So the present rule in `queueWatch.yield` is the first suspect for the run that failed.

**Attempts that failed.**

- Turning away all but a fixed number of Polls once a queue has stood. It recovers, but a flood of half a second in each period would keep honest clients out of any gateway.
- Calling a queue standing only if it never empties. A shortened queue empties often while the kernel drops most datagrams, so the share rose in the middle of a collapse.
- Dropping datagrams that had waited for 2 s. The readers were so starved that for four periods this dropped every Claim.
- Yielding after every batch, or never. With the first, hundreds of TLS connections starved the readers. With the second, Claims were read and not looked up.
