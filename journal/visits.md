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

That workload has not been run since. Six runs of a steady audience of 6,750, with 150 arrivals a second, each committed their one measured round with every due client in ([cheap-arrivals](cheap-arrivals.md#on-the-test-bed)).
