# The client's second pass: one request, one list of gateways

**Problem.** The client's session had grown to 2,896 lines, and much of its state machine served mechanisms that version 3 of the protocol removes: reserved
places with a home and a backup gateway, failing back to the home, and detecting a NAT from the shape of an answer. Uploads, polls and the probe of datagrams each had their own
timers and their own rule for the next gateway. A dead gateway cost its clients about 6 s by datagram and 9 s over TLS. And two simulated floods failed without a known cause.

[protocol.md](../docs/protocol.md#what-a-client-does) gives the rules that came out. This page says why they are as they are. Times are for a period of 30 s.

## The design

| before | now |
|---|---|
| requests, a poll and a probe, each with its own step function and timers | one `request` type in one list. One function sends it, one handles its timeout, and one handles Waiting |
| frames on TLS, and sealed datagrams | one sealed request. `AppendRequest` and `Open` serve both transports |
| home, backup, fail-back, and a record of failures with a score for each gateway | a shuffled list. A gateway that fails goes to the end, behind the others on its host |
| separate backoffs for requests, dials and board reads | one function, `Backoff` |
| two copies of the Outcome from one gateway, and 32 rounds of extra claims behind a NAT | one hedged Claim to a second gateway |
| over TLS, leave a silent gateway 9 s after the deadline | claim twice before the outcome is overdue, and leave after 1.5 round trips plus 750 ms |

A machine with a round in progress takes 763 bytes (it was about 720; it now keeps the Upload's ticket for the hedged Claim), and its decisions allocate nothing.

## Choices

- **When a TLS client claims.** The plan was one Claim soon after the deadline. That finds a gateway that is already dead, but not one that hangs just after answering. The usual claim, at up to
  1.25 times `ask after`, would then cost about 4 s by calculation, and the target is 3 s. The first version (fea7468) claimed again 5/8 of `ask after` after the first Claim. `TestAGatewayFailsAfterTheDeadline`
  pauses the gateway at 20 moments of a 4 s round, and saw replies up to 3.4 s late. The second Claim is now drawn from the last quarter of `ask after` (1e24f11). The worst case is then 2.75 s plus the new handshake, and
  in a round of the usual length that Claim is never sent. It costs every TLS client one more request in each round.
- **A busy gateway must not lose its TLS clients.** The timeout is now short, so each client remembers the connections that it left for silence, and doubles the timeout for every two. It forgets one about every four rounds. The first
  is free, so that two real failures in a row are both noticed quickly. This was reasoned, and it is [not enough](#make-before-break-an-open-fault).
- **An entrant repeats its Upload at half the time that is left.** That gives a repeat shortly after the first draw without a rule for it, so the client does not depend on when the draws are.
- **Datagram clients reshuffle.** A new order costs them nothing, so they draw one in 1 round of 32. After 100 rounds, 600 clients that began at one gateway are spread over all three.
- **TLS clients go back after all.** At first they moved only when they renewed. After two gateways had restarted in turn, all were on one for hours, and its next restart needed twice the handshakes. Picking afresh soon after a failure would
  bring back only one in `n` of a gateway's clients. So a client remembers the gateway that it left, and its next renewal, brought forward with backoff, goes there (79ef0fb). That is 20 lines, since renewing already waits for a quiet moment.
  It does not make `TestChangeRestart/tls` pass on two cores, where 20 nodes and 2,000 clients compete: 366 of 28,000 uploads were left out, against 1,845 with the old client and gateway (one measured run each; an earlier run of the new code failed too).
- **The probe stays.** An entrant gets Waiting, but an upload on its way to a log still gets nothing, so silence about uploads still does not show that UDP is blocked.
- **TLS alerts.** Someone on the link could time the alert that answers a bad record. We first made `connlimit` hold such writes until the next request (9a84ee6), and removed that (5703580) once package `quiet`
  held back all of a line's writes. The state machine still closes a failed connection only when its hold is over, and counts the next dial's pause from then.

## What the tests found

- **The two floods that failed** (seeds 202246826784 and 819392393674) were the old client's fault. Only Accepted or an Outcome reset its backoff of dials. A client that was only ever refused kept the backoff of an earlier outage, hung up
  by choice to go home, and paused for up to 15 s before it could claim. Now a connection that lasts for a period resets the backoff, and a close by choice is no failure.
- **A revocation in slow rounds.** A TLS client put off its renewal for up to four rounds while an Outcome was owed, which is longer than old tickets work. After *renew* it now waits only once.
- **Ties.** The tests that compare an idle and a talking line to the nanosecond failed whenever two events fell on one instant and their order mattered. A first poll raced with the announcements behind a greeting's Ticket, and now waits 5 ms.
  An upload's first timeout was exactly as long as a hold, and now has a random part. The estimate of the round trip depended on which of two answers was read first. Two more ties were in the fake gateways and the fake link.
  None depended on a secret, but each would have hidden a difference that did.
- **Storms** behave as before in the model of [one-client-state-machine](one-client-state-machine.md#what-the-tests-found): 135, 50 and 112 s until 99.9% are connected, against 133, 75 and 109 s (one run each).

## Make before break: an open fault

**Problem.** A run on real machines broke the promise that every accepted onion gets an outcome. 2,000,000 mixed clients connected over 75 s to a position 1 that was too small for that: 12 machines of 2 cores.
They were saturated, so packets were delayed by up to seconds and some were dropped. About 130,000 handshakes a round succeeded, while over a million clients kept trying. All 11 rounds committed, and datagram
clients got all their replies. But 94,775 onions that had been accepted from TLS clients had no outcome when the run ended, some after ten rounds. It was [fixed later](retry-budget.md).

**Causes.** We reproduced two. We did not trace the clients of the real run, so there may be others.

1. One late answer makes a TLS client end its working connection, and it must then win a handshake against all the newcomers. `TestABusyGatewayIsKeptWhileNoHandshakeSucceeds`, in 75dc379, delays the answers
   and lets no second handshake finish. The client loses the first round's outcome in each of its three cases.
2. A full gateway protected a connection only from its first Upload, so newcomers could displace a client that had just come from another gateway and was waiting for its outcome. A Claim now protects it too
   (`TestNewcomersDisplaceNoClientThatWaitsForAnOutcome`). That gives an attacker nothing, since any Upload already did.

**Tried for the first, and reverted (75dc379).** After a miss the client dials, but keeps the old connection and goes on using it. It closes that when the new gateway greets it, and cancels the dial if the old one answers first.
That test then got all its 20 outcomes, and a paused gateway still cost under 3 s. The client began 8 to 11 handshakes in the 20 rounds, and 20 to 60 without the rule that doubles timeouts, so that rule must stay.

But hanging up also sheds load. With the connections kept, the [model of congestion](congestion.md) recovers later on its narrow link. Its test demands replies for 99% of the clients in round 7. The model is deterministic, and each row is one run.

| rules | after a slow round | after a squeeze |
|---|---|---|
| break before make, as now | 100% | 99.8% |
| make before break | 85.5% | 25.4% |
| and nothing is repeated on the old connection | 99.3% | 89.3% |
| and a client that may use datagrams hangs up, unless three probes in a row have failed | 100% | 88.4% |
| and after two dials have timed out, one dial in a period | 100% | 97.8% |
| and a missed request waits a period, and so does the first dial if any has lately timed out | 100% | 99.6% |

Of about 30 variants, only the last row passed. Its last rule would let a paused gateway cost a period and not 3 s, for five rounds after any dial has timed out. The third row is the place to go on from.

## Size: a miss

| lines, without tests | before | after |
|---|---|---|
| `session/core` | 1,899 | 1,610 |
| `session` | 997 | 976 |

The aim was 1,700 in all. The mechanisms that went made room for new ones: the hedged Claim, the early Claims, the greeting, and renewal over TLS. Package `session` is mostly sockets, name lookups and the board reader,
which the protocol's change does not touch. The rules that are left in `core` each prevent a lost round, a storm or a leak. Reaching the aim would have meant dropping such rules.

## Traffic

`TestTrafficPerMonth`, one run: an idle line against real gateways on loopback, 4 rounds of 30 s, with IPv4, UDP and TCP headers and TCP's acknowledgements.

| | connecting, bytes | a round, up | down | packets | 30 days | before |
|---|---|---|---|---|---|---|
| datagrams | 6,279 | 1,176 | 1,043 | 5 | 193 MB | 145 MB, and 60 to 100 MB more behind a forgetful NAT |
| TLS | 5,267 | 904 | 1,157 | 11 | 178 MB | 122 MB |

Datagrams pay for the padding and the hedged Claim, and no longer for a NAT. TLS pays for a ticket in each request and for the early Claim. Its renewals add 1.3 MB, which the test leaves out.
