# One pace that the gateway finds itself

## The problem

A gateway had three ways to keep its responses from overflowing its machine. With `pace_datagrams` it kept to that rate, and paused when the interfaces' count of drops rose. Without it, outcomes waited while the kernel's queue was long.
So an operator had to know the machine's packet rate, and a gateway that had been given one could not see a full queue. Its second copies of outcomes also took turns with the next round's Answers.
The advised rate was half of the link's, so sending the outcomes was a third of a calm round of 10,000,000.

## The choice

One pace serves four priorities in a strict order: Answers to uploads, first copies, late claims and second copies. [The last section](#the-rules-in-full) describes it. The two settings remain as ceilings.

| question | choice | what was rejected |
|---|---|---|
| How is a queue seen? | `SIOCOUTQ` of the UDP sockets. For TLS, `SO_MEMINFO` of every 32nd connection that was written to | `IP_RECVERR` reports a drop only after it has happened, and lets any ICMP message fill the socket's buffer. Netlink would need another address family in the units. Both only by reasoning |
| Who sees the TLS sample? | Only batches for TLS | In the common sum, a client that kept its own packets in a fair queue might have made the link pass for congested |
| How long may a queue hold a batch? | Until it has got no shorter for 100 ms | A fixed 100 ms overflowed any link below 640 packets a second |
| Are second copies left out? | As before: if the others still fill the link a third of a period after the deadline. Denials that need a proof are always sent. *Later:* the limit is now half a period less S/4 | The first trial's rule, below |
| What is S, the spread of claims? | Four times the time of the datagram clients' first copies, if that is over 0.5 s. Before any round, a guess from the uploads so far | The three failures below |

## The roofline

On [the scale model](scale-model.md) a gateway has 13,333 clients, and a link of 8,800 packets a second. So its first copies need **1.52 s**. They now take 1.6 to 2.2 s, where the typed rate allowed 2.78.
The rest is processor time: an outcome costs 17 to 24 µs, as the host's load varies, and a machine has 0.16 cores. Most of that is the kernel, with the virtual switch.
The commit comes at 5.6 to 5.9 s, so no pace can bring the round under 7.1 s.

## What each change gains

The times are each round's 99.9% latency, in seconds. Each row is one run, on four cores of a busy host, with no violation. Other changes reached the program between the runs, so compare the times after the commit.

| calm, 10,000,000 | latency | after the commit |
|---|---|---|
| before, with the rates typed; a test shared its cores | 8.6, 9.1 | 2.8, 2.8 |
| the same, on cores of its own and a busier host | 9.4, 9.3 | 2.9, 3.0 |
| before, without them | 11.4, 10.2 | 3.3, 2.9 |
| one pace, with S from the waits for the queue | 17.5, 16.4 | 5.0, 4.7 |
| with S from the first copies' whole time; two runs | 8.9, 9.0; 7.7, 9.0 | 2.7, 3.0; 1.9, 2.9 |
| and an arriving prefetch is waited for; rounds in which no worker of position 1 was replaced | 7.7, 7.5 | 1.9, 1.9 |
| the same run's rounds in which one was | 8.7, 9.2, 9.0, 9.4 | 3.0 to 3.2 |
| a replaced worker's hedged claims come after the first copies; no worker was replaced in this run | 7.8, 8.0, 8.0, 7.7 | 1.9 to 2.2 |
| as it is now, on a quieter host | 7.3, 7.3 | 1.7, 1.7 |

- **A replaced worker.** The probe often gave a healthy worker's shard to the spare. The backup gateway took that for a failed machine, and sent 12,000 second copies among its own 13,333 first ones. It ended after 3.5 to 3.9 s, and the replaced worker's gateway after 2.5.
  The fix has only a test on a fake clock: own clients get 400 of 400 replies in their time, in place of 256. Our first form lowered those copies after a real failure too. The simulator's lost zone then had 6, 7, 7, 15 and 15 late replies of 15,840, against 0, 3, 6 and 6 before, and 0, 0, 4 and 7 now.
- **The prefetch.** A gateway gave up on a prefetch 0.3 s after the commit, and fetched the same bytes again beside it. A displaced gateway had its replies 0.9 and 1.5 s after the commit in the one round that we traced before, and 0.5 to 0.7 and 1.0 to 1.2 s in two rounds afterwards.
- **Back pressure for TLS.** With 2,000 TLS clients a gateway, on 3,000 packets a second, three rounds took 3.5, 3.1 and 2.8 s without it, and a machine dropped up to 9,096 packets in one. With it they took 1.9, 1.8 and 1.8 s, and dropped none. The outcomes took 0.72 s, and their floor is 0.67.
- **The priorities,** with the rates typed, in the simulator. These are the mean parts of the uploads that got in, one run each, at 1.25, 1.5, 2 and 2.01 times what the links carry. Before: 95, 71, 12 and 26%. Now: 100, 82, 37 and 51%. If no second copy is ever left out: 100, 100, 42 and 15%.
  That is too few runs to choose by, and [bug 311](bugs/bug-311-narrow-links-collapse-position-1.md) needed the rule on real processes, so it stays. The simulator keeps its typed rates, since one of its batches stands for a thousand and overflows its queue.

## What failed

- **The typed rate was also setting S.** Without it a first round's claims came within 0.6 s, delayed the commit, and kept every later round slow. Waits for the queue are no measure, since a gateway that is short of processor time has none.
- **Counting TLS clients in S.** An S over 1 s makes every TLS client check its link, within an eighth of E. With only TLS clients those checks timed out, and the dials moved a commit from 1.1 to 6.8 s. A typed rate can still give such an S.
- **Twice the first copies' time as S.** That fits the link, but hedged claims share it with intake.
- **Fetching second copies only after the first have left.** We guessed that their prefetch delayed the commit. In three alternating rounds each, the commit followed the replies by 0.7 to 0.8 s either way, and second copies ended later.

## What is still missed

**A link that suddenly becomes too narrow does better with a ceiling.** These are `overload-links`, at 1.25 times what the links carry.

| | the first rounds of the shortage | uploads in |
|---|---|---|
| with the rates typed | 14.0, 13.8, 22.7 | 100, 100, 93% |
| without, and S is twice the time | the ledger stalled for 65 s, and four rounds were lost | |
| without, as it is now; two runs | 22.9, abort, 25.0; and 20.1 | 95, 1, 7%; and 97% |

A low rate makes E 11 s, where it is now 5.6. So nobody claims before a commit that is 3 s late. In a trace, claims took a third of the link from 4.8 s until the commit at 13.7.
Intake also fell behind in its last 3 s, which it did not with the rates. We guess that Answers in bursts delay the logs' connections. The program before this change also aborted two rounds without the rates. So only `calm` and `storm` do without them.

**The storm,** in which all clients lose their connections and addresses at a deadline, took 24.8 s. It took 20.5 s with this pace, and 19.7 and 19.8 s with the claims of [bug 490](bugs/bug-490-a-lost-zone-on-a-lossy-link.md) too. The final program took 18.1 s, in one run. The limit is 15.
The machines' 0.16 cores are full from the deadline to the end, and a gateway uses 2.35 CPU-seconds of that. We estimate 0.9 for 1,333 TLS handshakes, and 0.5 for two copies to addresses that nobody has any more.
The dials delay the commit by 0.4 to 0.8 s. Handshakes are not yet a priority of the pace.

**It is not smaller.** The pace added about 90 lines to the gateway, the TLS sample 60, and the two fixes of fetching 33. About 35 of them only keep `pace_writes` working.

## On a real tunnel

With six machines a position and 333,000 clients each, the outcomes took 3.5 to 4.5 s, while the cores were half idle. Each machine had three gateways, and a tunnel with a queue of 2,000 packets.
Our first guess was the cores, since the kernel took twice the programs' time. A model of the pace then lost only 15 to 30%, so we gave each machine of one run another rule, and a queue of 30,000.

| rule | the first copies of four rounds took, s | dropped meanwhile |
|---|---|---|
| as it was: a cut by the part that was dropped, down to a quarter | 2.6, 4.2, 1.2, 3.0 | 0 to 511 |
| the same, without back pressure | 2.0, 2.4, 2.8, 2.4 | 167 to 229 |
| no rate, and a pause of 0.1 s at each drop | 2.0, 2.2, 2.0, 1.6 | 126 to 1,043 |
| 45,000 a second for each gateway | 2.6 each | none |
| 60,000 | 2.0 each | none |
| **cuts of 15%, and the count is read at each batch** | **1.8, 1.6, 1.8, 1.6** | 173 to 289 |

The machines differed, and the times are in steps of 0.2 s. The count of drops is the whole machine's, so each gateway took all three's for its own. One burst cut a rate from 153,000 to 29,000, and it then grew by a quarter a second.
The last rule was kept, with two changes that only the model has timed: a rate above 300,000 is halved, and Answers no longer raise it. Reading the count at each batch costs a calculated 0.2 µs more for each response. See [bug 620](bugs/bug-620-gateways-that-share-a-tunnel.md).

## After a burst of other traffic

In a lost zone on six real machines, the round committed at 8.4 s, and 99.9% of the datagram clients had their replies only at 19.4 s. The survivors dropped packets until 10.5 s, while they sent 30,000 to 50,000 TLS responses a second and took in as many acknowledgements.
Each machine's outcomes by datagram were then at about its three gateways' lowest rate. One machine sent 34,000, 49,000 and 64,000 in the next three seconds, which is about the usual growth. Meanwhile it dropped nothing, and a quarter to a third of its cores were idle. From 14 s on, the next round's uploads and the handshakes filled the cores.

So a rate now grows eight times as fast once it has been in use for 0.5 s without a drop, much as TCP's CUBIC does. See [bug 791](bugs/bug-791-a-cut-rate-recovers-slowly.md).
We compared the rules in a model: three gateways send 100,000 outcomes each through a tunnel of 130,000 packets a second. In the burst, other traffic fills it for the first 2 s. The ranges are over queues of 500, 2,000 and 30,000 packets, with one run of each.

| growth in a second | a calm round, s | its drops | with the burst, s |
|---|---|---|---|
| 0.25, as it was | 2.2 to 2.7 | 43 to 122 | 6.1 to 6.4 |
| always 1 | 2.3 to 2.8 | 236 to 332 | 4.1 to 4.7 |
| 1 after 0.5 s | 2.3 to 2.7 | 76 to 170 | 4.4 to 5.1 |
| **2 after 0.5 s** | 2.2 to 2.9 | 164 to 211 | 4.3 to 4.9 |
| 4 after 0.5 s | 2.3 to 2.8 | 189 to 359 | 4.1 to 4.6 |

A constant 1 would need no new rule. But it drops up to 0.11%, and under overload or without a zone each of those clients has no other copy, and waits for its claim.

## The first trial

An [earlier form](trials/one-pace.patch) was not merged. Without rates it carried 1.25 times the links' load in one run of the model (12.2, 10.7, 10.6, 10.3 and 10.5 s, with all in), when E still included the second copies.
But in the simulator it let 12% in at twice that load, where the old code let in 33%. It left out second copies whenever they found no room in the upload time, denials included. We changed one thing at a time:

| variant | runs | mean part in |
|---|--:|--:|
| the old code | 14 | 33% |
| the trial, with batches of one | 6 | 12% |
| that, and Answers do not wait for the kernel's queue | 6 | 11% |
| or nothing urgent waits for it | 6 | 12% |
| or urgent responses may fill three times as much of it | 6 | 14% |
| or the claims' spread ignores it | 6 | 10% |
| the trial, with immediate answers charged to the rate, as before | 8 | 18% |
| the trial, but nothing is left out of a round that aborted | 4 | 17% |
| that, and nothing while clients are shed | 4 | 14% |
| **the trial, but second copies only wait, and are never left out** | 12 | **28%** |

- A count of drops that is read by time never notices a burst that is shorter than the interval. So it is read after every 256 responses.
- On a fake clock, a gateway with no rate behind a tunnel of 40,000 packets a second loses up to 7% of its first round's outcomes, and up to 2% afterwards. The old code lost two thirds in every round. No real tunnel has been tried.

## The rules in full

1. Answers to admitted uploads.
2. First copies of outcomes.
3. Outcomes for claims, other than the hedged ones.
4. Second copies. After 10 s they take turns with those claims, which a flood could make endless. They are left out if the others still fill the link a third of a period after the deadline, unless the round has lost a zone.

Handshakes give way to requests and to the first two, and from a deadline until the commit also to a machine whose cores are [hardly ever idle](needless-dials.md#handshakes-after-a-lost-zone). They then get an eighth of a core.
The pace is back pressure from the kernel: a batch waits while about 150 packets are queued for the interface. A tunnel shows only a count of drops, so a rise in that count lowers a rate, which then grows again.
Neither sign can stop the outcomes, since a flood could cause both. Immediate answers never wait.
The time that a round's first copies took sets the spread of the next round's claims, so that those fit the link too.

## Its limits

- A gateway counts dropped packets on all of its machine's interfaces, so steady drops on an unrelated one slow its outcomes. They still leave at half of `pace_datagrams`, or else at a quota in half a period and at least 10,000 a second.
- Without `pace_datagrams`, clients expect their outcomes sooner, and their claims further delay a round that is suddenly slow. On the scale model at 1.25 times what the links carry, [rounds then aborted](one-pace.md#what-is-still-missed), and with the setting they did not.
- A gateway's TLS handshakes give way to a round's transfers only once its link has been congested for some seconds.

## Setting a ceiling

Set `pace_mbit` to about the link's speed. On Linux a gateway needs no packet rate, since it [follows its machine's queue](../docs/design.md#the-pace-of-responses). It cannot see a hypervisor or a switch drop packets. If one does, shape the interface to that rate with `tc`, or set `pace_datagrams` to about half of that rate. That ceiling costs a full machine's round about a second, and helps it [if its link suddenly narrows](../docs/known-issues.md). Give the interface a queue (`txqueuelen`) for 0.15 s of packets, and apply [these kernel settings](../deploy/systemd/60-deaddrop.conf).
