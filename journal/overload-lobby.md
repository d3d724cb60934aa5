# Desks get past the dials of an overload

The code is in `gateway/listener.go` and `gateway/tcp/lobby_linux.go`.

## The problem

`TestEveryTLSUploaderLearnsItsOutcomeWhileAnOverloadLasts` failed in CI, with ten of ten boards unread. Our first run of the same code failed too, with one.

[We had blamed](overload-share.md#only-tls-clients) the desk's competing with clients for a queue of 16 connections. `ss -ltn` showed something worse. Nearly three minutes into the overload, two gateways still had **1,267 and 471** connections in that queue.
Clients had dialled before the queue was shortened, and Linux keeps what it has. The gateway accepted about five a second, and the kernel dropped every new attempt meanwhile. So a desk read boards only while it happened to keep a connection, or if one gateway's queue had emptied.

## The options

| option | result |
|---|---|
| A socket filter on the listener, which passes only segments that begin with `GET` | A dial would cost the process nothing. But Linux 7.3 refuses a filter on a TCP socket to an unprivileged process, and gateways run without privileges. Not built. |
| A second port for files | It is the only way that would also work at a tenth of the need. It takes a new field in the network configuration, and a change to every firewall. Not built. |
| A desk that never gives up its connection | It does nothing for a desk that starts during an overload, and a reader must be able to leave a gateway that stalls. Not built. |
| Accept every connection, and reset those that want a handshake | A client that is reset dials again within half a period, while one that times out doubles its timeout, up to a minute. By calculation the resets would take more than all of the gateways' time. Not built. |
| **Accept every connection, look at its first byte, and hold it as a bare descriptor** | Chosen. Readers and handshakes leave this lobby at separate rates, newest first. |

## What it gains, and costs

By itself (d63c4078), in one run, the kernel's queues held 1 to 4 connections when we looked, and all 38 boards were read. [Later runs](overload-by-shortfall.md#the-final-runs) are on the next page.

In the first five periods of an overload with only TLS clients, the lobby took a quarter of the gateways' time. With a tenth of the clients on TLS it took 2% to 4%.
A starved gateway gives it only a twentieth, because outcomes come first. So the kernel's queue still fills at a tenth of the need, and that part of [bug 33](bugs/bug-33-overload.md) stays open.

A desk whose firewall passes only TLS still competes with the handshakes. The lobby is not fair among prefixes, and exists only on Linux.

`TestAReaderGetsPastTheDialsAtAnOverloadedGateway` replaces `TestOnlyAnOverloadedGatewayAcceptsSlowly`.
