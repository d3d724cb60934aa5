# Short visits in the test bed

**The problem.** Millions of clients can only be readers of news sites, who stay for minutes. Every figure so far was for clients that had tickets and never left, and the only share of clients [left some out](bugs/bug-495-share-leaves-out-silent-clients.md).

## The choices

| question | choice | why |
|---|---|---|
| Is a visitor a new client in the record? | No. A client is a place, which one visitor after another takes | The checker's memory stays that of the audience, and a place still has one onion in a round. The cost is that each departure and its replacement happen at the same moment |
| How do processes agree on who arrives? | By a hash of the seed, the place and the round | The reads of the table are made by other processes than the rounds, and nothing connects them |
| Does a leaver wait for its outcome? | No | Real ones do not. Its onion stays in the round, so its partner's reply is checked as strictly as before |
| Is a visitor due in the round in which it leaves? | No, even if it got in | Otherwise a lost datagram that it did not stay to repeat would count against the servers. To count only those who got in would raise the share |
| Whose latency counts? | That of clients who stayed for a period after the deadline | To drop only the leavers who had no reply would favour the fast replies. One that waited longer in vain makes the latency infinite |
| What does an arrival cost the gateways? | Their time while the first audience starts, over its size | Later their time cannot be told apart from the uploads'. That start is a burst, so it is cheap: one run gave 0.56 ms, while the gateways' whole time in a round with almost no uploads was 1.1 ms an arrival |
| And the edition? | Every newcomer asks at once. The file's 2.5 KB are computed | A test network stays in its first edition, which gateways do not send. A real client asks some time later, so a short visit may not |

An audience above the capacity is set by `capacity`. With 6,000 clients and a capacity of 1,000, 59.8% of the due clients got in, and there was no violation.
`hostile.toml` with 2,000 clients, visits of 2.5 rounds and 2% loss had no violation either.

## The first runs

These are `workloads/crowd.toml` on three cores, which carried all 30 servers, the clients and the readers. Other work kept the rest of the machine busy. They say nothing about the target's size.

**With 20,000 clients, no measured round committed.** The arrivals rose to 250 a second, which saturated the three cores. Three rounds aborted and four stalled. 4.6% of the due clients got in, where the share of on-time uploads was 24.4%.
The run also showed a flaw in the test bed. The reads ran in the process that carries the servers' traffic when links are emulated, and competed with it for threads and files. They now have processes of their own.

Six runs of a steady audience of 6,750, with 150 arrivals a second, each committed their one measured round with every due client in ([cheap-arrivals](cheap-arrivals.md#on-the-test-bed)).

## The target's crowd

**On the scale model, every due client got in, and the worst round took 7.3 to 8.2 s of the 12 allowed.** It has not been run on separate machines.

`workloads/scale/crowd.toml` stands for a crowd that grows fivefold to 5,000,000 in 90 s, with a fifth on TLS, 1% loss, and one machine of each position on half of its cores. `crowd-tls.toml` stands for 2,000,000 who all use TLS.
Both leave out the table servers, which such a crowd needs on [machines of their own](cheap-arrivals.md#how-many-table-servers-a-crowd-needs). Their readers alone would need more cores than the whole model.

These are all the runs, on four Zen 5 cores of a busy machine. The audience grows in the second to the fourth round. In every round of every run, all due clients got in, and there was no violation.

| workload | code | each round's latency, s | |
|---|---|---|---|
| `crowd`, with typed paces | 0ce5007a, and the change of 139a2d25 | 2.9, 10.7, **14.9**, 11.0, 12.1, 11.1 | void: builds left under 0.5 idle cores |
| | aff94678 | 5.5, 11.2, **15.1**, 9.9, 14.1, 13.1 | |
| | aff94678 | 6.9, 12.4, **14.3**, 9.4, 11.8, 12.3 | the last round under a profiler |
| `crowd` | c26fd30b | 3.3, 6.4, **8.2**, 7.6, 7.4, 7.3 | |
| | ebd49411 | 3.4, 4.0, 6.4, **9.1**, 8.2, 7.0 | void: a build left no idle core |
| | ebd49411 | 3.8, 6.8, 7.2, 7.1, **7.3**, 7.0 | |
| | 8df19bba | 4.0, 6.2, 6.6, 6.5, **7.5** | one round fewer |
| `crowd-tls` | cd5d9847 | 1.8, 2.7, 3.8, **5.7**, 4.5, 5.3 | |
| | ebd49411 | 2.4, 4.2, 4.9, 3.6, 3.4, **5.0** | |

In the first three runs the outcomes took up to 10 s after the commit, and in the one that we examined, position 1's slow machine used nearly all of its cores.
Two changes came before the fourth run, and we did not separate them: a slow machine's gateway now sends its clients elsewhere, and gateways [find their own pace](one-pace.md).

**With the reads.** `workloads/crowd.toml`, a fiftieth of the target with the full table, ran once at 8df19bba on 32 Zen 3 cores. All seven rounds committed with every due client in, and the worst took 1.3 s.
All 154,134 visitors' reads were right, the slowest took 1.3 s, and an arrival cost 4.3 ms.
