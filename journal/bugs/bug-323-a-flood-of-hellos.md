# Bug 323: one address can keep four of a gateway's cores busy

**Open in part.** Key exchanges are paced. Reading a flood and answering its queries for the key are not.

**Found by** [an independent attack on protocol version 6](../protocol-6-attacked.md#floods-without-a-ticket).

**How it shows.** 400,000 Hellos a second from one address kept 29 of 100 uploads out, which breaks P39. The whole network and the attacker shared four cores, and those clients never repeated an upload. At 100,000 a second, all got in.
By calculation, 260 Mbit/s of Hellos took four cores, and a worker on the same machine had to compete for them.

**Cause.** A Hello costs a gateway a key exchange, and costs its sender only a datagram. Prefixes take turns, and Hellos yield to requests, but nothing limited what one prefix got of the time that was left.

**Fix.** A token bucket paces the key exchanges, at 4,000 a second and 10 more for each prefix that has a Hello waiting. Prefixes still take turns, so the pace delays a turn by at most a tenth of a second.
A handshake took 185 µs, so by calculation four cores now need about 1,800 prefixes. A cold start has many prefixes, which raise the pace themselves.

We ran `e2e.TestFloodsWithoutATicketCostNoClientItsRound` with the whole network and the flood on two cores, once at the first rate and twice at the others:

| Hellos a second | cores that the gateway used, before | after | repeats for 100 uploads, before | after |
|--:|--:|--:|--:|--:|
| 30,000 | 1.5 | 0.9 | 0 | 0 |
| 100,000 | 1.5 | 0.9 and 1.0 | 4 and 5 | 0 |
| 400,000 | 1.2 | 1.1 | 76 and 90 | 67 and 79 |

**What is left.** At the last rate the gateway could not even read the flood, so the fix did not help, and one run with it lost 3 of 100 uploads. A flood of queries for the key failed the test at that rate in all four runs, and once cost an upload.
A query's address is unproved, so a limit for each address would let a forger stop a victim's handshakes. An operator can give the gateway cores of its own, or limit each address in a firewall at that price.
TLS handshakes have no pace either. From reading the code, one address can keep half of the processors busy with them, and at most four.

**Cost.** One prefix, such as a carrier's NAT, gets at most 4,010 handshakes a second from each gateway, and fewer beside a flood. A flood can also crowd out the Hellos of its own prefix from that rate on, where it had to outrun the processors before. No format changes.

**Not built.** A fixed limit for each prefix that suits a NAT lets a few dozen prefixes take the four cores. A fixed limit on all Hellos slows every cold start. A proof of work needs a new version of the protocol.

**Tests.** `gateway.TestOneAddressCannotBuyKeyExchangesWithoutLimit` and `gateway.TestThePaceOfHellosGrowsWithThePrefixesThatWait`. `gateway.TestBugOneAddressCannotAskForTheKeyWithoutLimit` is an expected failure.
