# Bug 793: While a crowd jams a machine's tunnel, a lost reply cannot be claimed

**Open,** as a part of [bug 33](bug-33-overload.md). Its test is `sim.TestBugOutcomesPassAJammedLinkInAnOverload`.

**Found by** the target's crowd on thirty machines a position, at d23f7a95, on cores without IFMA.

**How it showed.** Every round committed, but 1,644 accepted onions had no outcome when the run ended, up to 133 s after their deadline. Two million other uploaders were never told that they were left out.
The run printed five of the accepted onions' histories. The emulated link had dropped each one's only outcome, and none of its nine to eleven claims brought a reply.

**Late or lost?** Late, as far as the data shows, but for as long as the jam lasts, and it lasted until the run ended. Replies are kept for a day, and the clients were still claiming. Other claims were answered after 30 to 44 s. No run on real machines has shown those replies arriving after the jam, but [the simulator has](#in-the-simulator).

**Cause.** The waiting clients sent more packets than a machine's tunnel could take in. These are one machine's counts in two rounds of the jam.

| | arrived | responses sent |
|---|--:|--:|
| queries for the handshake key | 860,000 | 823,000 |
| uploads | 467,000 | 463,000 |
| claims | 182,000 | 459,000, with the outcomes that were sent unasked |

The Answers left within the same three seconds as their uploads arrived, and yet clients got them after 10 to 25 s. So the queue was in front of the kernel, where a gateway cannot put claims first.
The counts cannot show that every claim that arrived was answered. An accepted newcomer's claim has no priority in the gateway either, since [its ticket is from before its upload](../late-not-lost.md#why-they-are-late).

**What would fix it.** Waiting clients must send less. That claim [now has priority in the gateway](../claims-apart.md), which does not help in front of the kernel.

**A related case.** With 10,000,000 steady clients, nine TLS clients whose uploads were refused had no outcome 72 s after the last deadline. The five that were printed all used one machine, whose responses over TCP took up to 50 s. No accepted onion lacked its outcome.

## In the simulator

Sixty clients are accepted in a round that commits, and half of them are new in that round. The replies that are sent unasked are all lost. For six periods, 1,140 newcomers then jam the links into position 1's three machines.
Each client stands for 1,000, and each machine can receive 8,000 packets a second. That is about a seventh of the real tunnel's limit, so that the jam is deep in every run.

**Every upload had its right outcome in the end,** which the test demands. Its two expected failures are the limits on time.

| | runs | replies later than two periods | the round's slowest reply | uploads that never had an outcome |
|---|--:|--:|--:|--:|
| the test | 32 | 33 to 43 of 60 | 5.8 to 6.3 periods | 0 |
| with the race detector, which CI leaves out | 1 | 41 | 6.2 periods | 0 |
| without the newcomers | 1 | 0 | under two periods | 0 |
| with a planted client that gives up after five periods | 1 | 34, of which 16 never came | 4.5 periods | at least 33, so the test fails |

The last outcome of any round came at most 2.2 periods after the surge's last deadline. A planted retention of one commit did not fail the test, probably because the rounds in the jam abort, so that nothing expires.

**What it does not show.** The simulated jam also holds up the servers' own calls, so its rounds abort, where the real ones committed. Hardly any of the newcomers gets a ticket.
We first tried jams that were shallower or grew more slowly, with a random loss of 5 or 15%. In those nine runs some clients learnt only after eight periods that they were not in a round, but no reply took over two periods, and no outcome was lost.
