# Bug 570: Two limits missed the WebSocket port

**Fixed** before any release had it.

**Found by** an independent review of the port against the rule that it has every limit of the usual one.

**How it showed.** Behind a proxy, a gateway's server of editions and boards saw one address for all clients, so one flood could displace every browser's download. Also, `pace_mbit` did not cap the port's connections.

**Cause.** The server of files keeps slots of its own, and read the address from the socket. The port's listener had socket options of its own.

**Fix.** A connection for files reports its client's address. Both ports take their options from `rpc.ListenConfig`.

**Tests.** `streams.TestTheServerOfFilesSeesTheClientBehindAProxy`. The shared options have no test of their own.
