# A slow round made itself slower

**This design lost, and is removed.** Its code is in 6a69b608 and 559e9c6b. [On separate machines](six-machines.md), it showed no gain: the cold start still failed, and a lost zone cost 29 to 31 s with it, and 19 to 38 s without. The problem is still open, and [a narrower window came back](thirty-machines.md#why-10000000-collapse). The rest of this page was written before those runs.

## The problem

2,000,000 clients started cold on four machines of four cores a position. Each machine passes about 200,000 packets a second, in and out together.
The first loaded round committed at 11 s, and took 22. The next two committed at 17 and 22 s, and only half of the uploads got in. These are the counters of one machine of position 1, around the first deadline:

| time, s | packets in, thousands a second | out | what they were |
|---|---|---|---|
| −1 to 1 | 212 to 232 | 0 | hedged claims, all sent within P/20 |
| 2 to 4 | 39 to 92 | as many | probably the TLS clients' early claims |
| 4 to 6 | 0 | 0 | |
| 6 to 11 | 118 to 171 | 35 to 38 | claims, while the replies came back. Those reached position 1 at 8.8 s |
| 12 to 17 | 92 to 128 | 63 to 117 | claims and outcomes. The interface dropped about 300,000 packets |

So the clients had E = 0 and S = 0, since no round had had an upload, and everybody claimed in a window W of 0.4 s after P/5.
But a correct S is not enough. S is the time for two packets of each client, so one claim each within S takes half of the machine.
A run with 333,000 clients a machine shows that: after a machine failed, another received 80,000 to 118,000 packets a second for the last 4 s before the commit.

**Wrong guesses.** We thought that empty rounds had shortened E. They do not count, and E was unknown. We also thought that claims explained the second run's slow rounds.
But they began 7 to 9 s after the deadline, and position 3 had its input only at 5 to 7.8 s, where a calm round commits at 4. They can explain only the last part.

## What we changed

1. **S allows for clients that have not uploaded yet.** A client needs a round's keys at least 0.15 P before it uploads. So if the gateway has sent those to over twice as many as uploaded last time, it goes by that count, up to its quota. A known E is at least S.
2. **After a hedged claim, W is at least 4 S − 3 s.** Claims then take about a sixth of a full machine. Nothing changes up to an S of 1 s, and so for any period up to 8 s.
3. **If E is only a guess, such clients begin S later.**
4. **Claims that arrive while outcomes are being sent count against the pace.** Before, only responses did, so the interface dropped outcomes. This was not timed, and the model lacks it.

The figures are from `core.TestClaimsAddLittleToASlowRoundOnAFullMachine`. It is a deterministic model of 1,000 datagram clients on one link, in which the workers' transfers get what the clients leave.
It overstates the harm, since a real round does not need position 1's links all the time. Each figure is when 99.9% had their replies, in the worse of two rounds.

| S, E and the round's own work, s | without any claims | S announced as 0 | with 1 | and 2 | and 3 |
|---|--:|--:|--:|--:|--:|
| 3.4, 7 and 4: calm | 6.1 | | 6.9 | 6.9 | 6.9 |
| 3.4, 7 and 10: a failure | 12.1 | | 16.3 | 13.5 | 13.5 |
| 3.4, 3.4 and 8 | 10.1 | | 14.7 | 11.8 | 11.8 |
| 5, unknown and 9: a cold start | 12.1 | not by the run's end, and 1.5% were left out | 31.4 | 15.4 | 14.4 |

The first column of times is calculated. Where the load is steady, "with 1" is also the old behaviour.

## What it costs

A client that loses both copies waits longer. That happens if it changes its address after its hedged claim, or if one gateway fails and the other's copy is lost.

| S, s | its last reply after E, before | now |
|---|--:|--:|
| 0.9 | 1.0 | 1.0 |
| 2 | 2.1 | 5.5 |
| 3.75, the limit | 3.8 | 12.1 |

If that claim is lost too, the next follows up to half a period later. The test of changing addresses, with an S of 0.8 s, is unaffected.
But if one client in a hundred moves in each round on full gateways, about 0.3% lose both copies, by calculation. The 99.9th percentile is then about 7 s after E, and was about 2.
A client cannot tell that loss from a slow round, so any rule trades the one against the other. More gateway machines shorten both.

Anyone with a ticket can now raise S to that of a full gateway, by asking for keys. A flood of uploads could already do so.

## What we did not build

| option | why not |
|---|---|
| W = 4 S at every size | At an S of 0.8 s, moving clients would wait up to 3.2 s, and all the claims take only 0.4 s of the machine. |
| The longer window over TLS too | Such a client has no second copy, and its claim is how it finds a silent gateway. |
| The gateway says that the round is late | That is a packet for each client too, and its requests do not pay for it (P35). |
| S from the round's uploads so far | The first uploaders would hear too small a figure. |
| Drop second copies once the next uploads begin | A failed gateway's clients need them (P36). They already wait while Answers are being sent at the pace. Incoming uploads do not count against it, so the interface can still overflow then. |
