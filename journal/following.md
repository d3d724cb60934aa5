# How clients follow editions

**The problem.** Gateways come and go, and signing keys, shards and noise change. Two million clients must learn of it before its first
round, with no new connections, and without giving a gateway something to know them by.

## Who speaks first

| way | why not, or why |
|---|---|
| the client fetches the file from a web server | a new connection for each client, at a moment that follows the news; one more server to trust with addresses |
| the client says its edition on connecting | a rare number links a line's connections, through Tor too |
| the gateway says its number, and the client asks if it is behind | looks blind, but the gateway can count upwards until the client asks |
| **the gateway sends the description to everyone, unasked** | the client's side of the wire does not change at all |

The first three were thought through, not built. The last looked too dear until we measured a full-size description (171 workers and 130
gateways, with partly random IPv4 addresses; the earlier editions were copies of it; one timing each, on a busy machine):

| earlier editions | TOML | as frames, with zlib | inflate and verify |
|---|---|---|---|
| 0 | 19,725 B | 3,111 B | 12 ms |
| 1 | 42,974 B | 5,185 B | 21 ms |
| 2 | 66,223 B | 5,185 B | 30 ms |
| 16 | 391,716 B | 8,296 B | 130 ms |

So every new connection costs about 5 KB more, the same order as its handshake. A change costs a gateway of 15,400 clients 80 MB, which
it spreads over two periods: 1.3 MB/s by arithmetic, not measured at that size. Its connections share one copy. A client that is up to
date reads the number and skips the work. A network that has never changed sends nothing.

Slices of one size, rather than a length and a tail, keep "each type has one length", and whatever ignores a frame ignores these.
The pace is only a kindness. What is promised is the order: a connection gets the description before any keys or board of its rounds.

**What is left.** A client never answers a description, not even a bad one by hanging up. An active gateway can still tell a client that is
*behind*: it can time how long a description holds up the next frame, or announce under a key that only one edition names. Clients
that are up to date look alike, and one connection to an honest gateway makes a client so. A gateway can also withhold an edition, since
the announcement does not name one. The client then shows the old noise, which all three had signed too, and trusts the old signing keys.

## Moving

A new gateway would stay empty if clients moved only from drained ones. So when an edition begins each client draws one serving gateway,
and moves if its own is drained or the drawn one is new. That leaves equal shares, and nobody moves between two gateways that stay. The
move is in one of four rounds, after the outcome and before the next message is composed. Waiting for a round that ended on time, as going
home does, would never empty a gateway while rounds are slow; so after four more rounds the client goes anyway, and claims.

In `TestClientsSpreadOverAnEditionsGateways` (scripted gateways, real TLS) 60 clients lose a gateway, gain one and change a signing key, with
no round missed and no claim.

A client that knows only dead gateways but one finds it by the usual random retries. With 130 that may take hours, and we did not shorten
it. After 20 periods offline the messenger says to fetch a newer file.

## The privacy level

The first idea, the level of the present noise, is false after a rise: rounds under less noise stay spent. The store keeps the least noise
that it has been online under, and counts a lower one from when it hears of it. That is on the safe side, and for ever: a store that began
under little noise is never credited with more. Composing each round under its own law would be tighter, and was not built.

## What went wrong

The gateway first waited on `Network.Changed`. In a test whose network was made outside its `synctest` bubble, that wait stopped the fake
clock for good. It now looks ten times a period.
