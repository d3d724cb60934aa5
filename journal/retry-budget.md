# One retry budget, and make before break

## The problem

Three runs with too few machines [failed](version-5-runs.md#fewer-machines). Clients' retries kept the gateways' network full, and TLS clients that had left a slow gateway could not connect again, so accepted onions got no outcome.
The first fix, [caution](congestion.md), missed its own test, and [make-before-break](client-second-pass.md#make-before-break-an-open-fault) had been withdrawn because it made that test worse. The function that chose a timeout had three special cases by then.

## What filled the link

We made the model of congestion count its packets by kind (fbc427b, which also has a switch for every rule below). The narrow link passes 0.3 packets a second for each client, and a steady round needs 0.18. In the round after a slow one:

- **Handshakes of datagram clients** were up to 0.95. A burst of claims lost five datagrams in a row, and that looked like blocked UDP.
- **Claims** were up to 0.88, and went on at 0.1 to 0.3. Even a client under caution sent 13 datagrams in a period, which alone is more than the link passes.
- **Polls** that only wanted a sign of life asked for the next round's announcement, when the client lacked the open round's.

## Options

Figures are the share of clients that had their reply in round 6 on the narrow link, after a slow round and after a squeeze. The test demands 99%. Rows from the fourth on include make-before-break, and are the worst of three or six seeds.

| rules | slow round | squeeze |
|---|---|---|
| caution | 74% | 43% |
| a bucket of 6 tokens, and each answer returns one | 68% | 49% |
| answers return none, and a probe asks for the announcement that is lacking | 97% | 97% |
| and make-before-break, with missed requests repeated on the old connection | 65% | 57% |
| but they are repeated only after a period | 90% | 92% |
| and claims may use only two tokens, cause a probe only after four misses, and a client polls early for an announcement | 100% | 100% |
| the same with four tokens of eight for claims, which an older test demands, and a probe after six misses | 76% | 100% |
| **four of eight for claims; Waiting takes a token; a probe needs a nearly full bucket or eight misses** | **100%** | **100%** |

Two random searches, of 198 and 164 combinations, found the last row and showed which rules matter. In the second, the mean result was 98% with a pause of two periods after a dial that timed out, and 75% without it.
The bucket's size, between 7 and 10, made little difference. Early polls, priorities between requests and charging dials made little too, and were dropped.

**Wrong guesses.** We expected that answers should return tokens, as they do in gRPC. A congested link passes enough answers to keep the retries going. We also expected that claims should never cause a probe.
That only moved the handshakes into the time of the uploads.

**This is tuned on a model,** and near its edge: letting a probe begin with three tokens missing, and not two, gives 94%. The model has no limit on CPU time.

## The gateway's part

The collapse began when every client claimed within 1.5 s. A gateway knows its share of the clients and its pace, so it now says an `ask after` that is long enough for all those claims and their answers to fit.
That needs no measurement, and so covers the first slow round too. With 2,000,000 clients it is 4 s on 30 machines, which changes nothing, and half a period on six. The model leaves this out, so that it tests the client alone.

## On real machines

**The model was cured, and 24 cores a position still failed.** [performance.md](version-5-runs.md#fewer-machines) has every run. They showed four faults that the model lacks.

| what we saw | the change |
|---|---|
| Connections waited in the kernel's queue for longer than their clients did. The queue is first in, first out, so every handshake was made for a peer that had left. | A gateway closes a connection whose peer has hung up, before any handshake (506206b). |
| A gateway that was behind ignored nearly all polls and claims from busy prefixes. Our clients shared a few dozen addresses, so they all took UDP for blocked, and made handshakes. | Busy prefixes share an allowance of an ordinary round's work (506206b). |
| A client dropped an outcome that arrived on a connection that it was closing. | It takes that outcome (5406695). |
| After an outage every client polls, and the answers took longer than the timeout of 280 ms. | A poll waits for at least a fortieth of a period (1abf06e). |

With the first two changes, a quarter of the cluster with a quarter of the clients recovered. With three, the whole did not. Its machines were spending their time in the kernel, receiving.
We did not try 24 cores again after the fourth change. Forty kept up.

What remains is the handshake. A gateway that is short of CPU time completes few of them, and a client without a ticket has no cheaper way in.

## Costs

- On a small cluster `ask after` is half a period. A client that loses both copies of its outcome then has its reply after about 19 s.
- A client that has used up its budget retries about once in 5 s. After an outage, its claims for old rounds wait up to 24 s behind its uploads and polls.
- If UDP becomes blocked and the next gateway is paused as well, a client is cut off for up to two periods.
- If UDP becomes blocked just after other losses, the client turns to TLS after eight misses and not two.
- A gateway without `pace_datagrams` learns that rounds are slow only after four of them.
