# Bug 413: A node whose name has an IPv4 and an IPv6 address listens only on IPv4

**Open.**

**Found by** An independent test of the clients, at commit 56c41323.

**How it showed.** A client that preferred IPv6 got no answer to its datagrams, and used TLS instead, while `doctor` said that UDP works. A client with only IPv6 could not connect.

**Cause.** Go binds only the first IPv4 address of a name.

**Fix.** None was attempted. On Linux, a `listen` with no host binds both.

**Tests.** `rpc.TestBugANodeListensOnEveryAddressOfItsName`.

**Cost.** None.
