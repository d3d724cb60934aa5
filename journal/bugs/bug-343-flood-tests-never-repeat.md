# Bug 343: two tests of floods failed whenever a socket overflowed

**Found by** [crowded runs of the tests](../chance-failures-on-real-processes.md).

**How it showed.** `e2e.TestAReplayedDatagramCostsNoClientItsRound` failed 3 runs of 3 on one core without AVX-512. Up to 6 of its 200 clients lost a round.
`TestFloodsWithoutATicketCostNoClientItsRound` has failed in the same way before, but passed all three runs there.

**Cause.** The tests were wrong. The flood fills the gateway's socket within a fraction of a second if the machine does not run the gateway. A real client then repeats its upload, and the tests' clients never did.

**Fix.** A client repeats by the protocol's timetable, but only to the flooded gateway, and only once the kernel has dropped datagrams at its sockets for requests, which `ss` reports. So an upload that the gateway itself loses still fails a round without drops.
If any client had to repeat, the gateway's processor time for each datagram must suffice for the flood on one core, or on three for Hellos. The old tests allowed it all four of CI's cores.
The drops must also be no more than the waits for a processor can explain. The floods, the periods and the demand that every client gets its reply are unchanged.

**Tests.** On that one core, each test then passed 20 runs of 20. We also made the gateway's reader spin, or sleep, for 12 µs for each datagram. The test of replays failed in both cases.

**What failed.** The first version read the drops from `/proc/net/udp`, which took 35 ms each time beside 4,600 sockets. It failed two runs of three. The second asked for a status report, which gateways do not serve, and failed every run.
The third, which had those 20 runs, read the gateway's metric. That came to include the sockets for handshakes, which an overloaded gateway lets overflow on purpose. With `ss`, each test has run once, and passed.

**Cost.** The rule on waits is coarse. On a crowded machine they are long enough to excuse a gateway that sleeps briefly.
