# Two million connections on separate machines

The figures are in [earlier-runs](earlier-runs.md). This is how they were reached.

## First a tenth, which missed

Six machines of 2 cores a position, 200,000 connections, at a4c8f53. No promise was broken. 99.9% had their replies in 4.94, 5.08 and
5.64 s when calm, and in 9.2, 16.5 and 17.0 s with one machine of each position killed, frozen and cut from power, and paused.
The four transfers between positions took 2.4 to 3.2 s (fixed in long-links.md), and handing out replies 1.4 s.

We put the fault misses down to the small cluster, where a sixth of all clients needed a handshake with five machines, and changed nothing for
them. At the full size a thirtieth do, and the same faults take 11 s at worst.

## Handing out replies

The first full-size run (d66c576) committed at 2.4 to 3.3 s, and the last reply came at 5.2 to 6.1 s. One gateway machine, with 67,000
clients, had dropped 182,000 packets at its own interface in five rounds, and sent 26,000 loss probes in one. Each reply is one packet, all are
written at once, and the queue holds 2,000. A lost one waits 200 ms or more, and then all come again together.

So a gateway can pace its writes. One run gave each rate to six machines, of four gateways each. Seconds from the round's first reply to a
machine's last, over two rounds, as seen from one load host:

| writes a second, a gateway | no limit | 12,000 | 16,000 | 21,000 | 27,000 |
|---|---|---|---|---|---|
| best machine | 0.93 | 1.36 | 1.05 | 0.86 | 0.86 |
| worst machine | 2.89 | 2.05 | 2.03 | 1.94 | 3.02 |

Each machine has 3% of the clients, so the worst sets the figure. We chose 14,000. At that rate a machine's processors are full: about 70 µs
a reply, half of it in the kernel and the tunnel. The weakest five machines still dropped 7,000 to 17,000 packets a round, and that is the
0.5 s between the end of pacing and 99.9%.

Not tried: a longer queue, which is the machine's to set; a rate that follows the losses; and reusing goroutines and write timers, which by
the profile could save about a seventh of the 70 µs.

## The round that missed

Round 5 of 30 took 5.53 s. One shard's transfer to position 3, and one's back, each took about 0.9 s more than their siblings'. Stand-ins were asked
after 0.3 s, but they start cold and must compute the piece. We do not know whether packets were lost or a machine stood still: over one minute,
the worst machine of position 1 had 29% of its processor time taken by its host.

## Shards

Thirty, one a machine. Sixty would halve each transfer, but pad cells by 35% in place of 17%, and make four times as many. It was not run.

## Too few machines

With 8 machines a position (250,000 connections each, opened over 115 s) the network never came up. The gateways' machines sent SYN cookies,
came under TCP memory pressure and dropped 1.7 million packets, so calls inside position 1 were lost too. Clients timed out and dialled again,
and three minutes later nothing had improved. Nothing was accepted and no promise was broken.

We tried 10 machines with a gentler start, over 175 s. That was a mistake: the load sends nothing until all are connected, a gateway hangs up after
four idle periods, and the same collapse began just then. We stopped the run unjudged. It leaves open whether 10 would do, but not this: **overload at the door feeds itself**, and
gateways cannot turn clients away more cheaply than the kernel takes them in. A limit on new connections in front of each machine, and a
separate interface for the position's own traffic, are the obvious cures; neither was tried. [storms.md](storms.md) has what was found and done later.
