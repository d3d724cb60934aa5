# Bug 413: A node whose name has an IPv4 and an IPv6 address listened only on IPv4

**Found by** an independent test of the clients, at commit 56c41323.

**How it showed.** A client that preferred IPv6 got no answer to its datagrams, and used TLS instead, while `doctor` said that UDP works. A client with only IPv6 could not connect.

**Cause.** Go binds only the first IPv4 address of a name.

**Fix.** A node now binds one address of each family, for calls, for the ledger and for datagrams. It skips an address that its machine lacks. A gateway writes to any of its sockets, so each socket hands the other family's datagrams to its twin.

Binding the wildcard address would have been shorter. But it would open a node on interfaces that its name does not have, and keep two nodes of one machine from sharing a port.

**Tests.** `rpc.TestANodeListensOnEveryAddressOfItsName`, `udp.TestEverySocketOfANameAnswersBothFamilies`, `tcp.TestALobbyEmptiesTheQueuesOfBothFamilies`, `dualstack.TestEachBindsOneAddressOfEachFamilyThatTheMachineHas`.

**Cost.** None for a node with one address. A gateway with two has twice the sockets, and in an overload each gets half as long a queue. We did not measure that under load.
