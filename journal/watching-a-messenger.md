# Watching a messenger from outside

`client` has a test that a line's writes do not depend on its application. But the messenger decides how many lines run, whom
each serves, and when a desk reads boards, and each of those can leak while every message is delivered. `internal/lab/observer`
tests whole messengers, with their stores on disk.

## Exact equality, not statistics

Each line draws its own offset in the window, so two messengers never write at the same times. We could have compared
distributions, which would miss a shift of a millisecond, or added a way to set the offset, which is a switch in the product. We
did neither: the tests run a store for a few rounds, **copy its folder**, and give each copy another part to play. On a fake
clock every dial, write, read and close must then have the same size and time.
*Later:* each start draws a new offset, so the tests also fix that one draw of their randomness (107deeb).

For blocking, the whole story is played again from copies, on a network with the same keys. Mailboxes and bodies follow from the
ratchet and the round's keys, so every byte that reaches the two hostile contacts' mailboxes must be equal in both stories.

We planted ten leaks, one at a time, and each was caught:

| planted | caught by |
|---|---|
| a knock leaves 1 ms late; a piece of text 1 ms early; an idle line skips one round in 16; a knock opens a connection; a finished message causes a reconnect | idle, talking and knocking |
| a desk fetches a board again, or pauses a round, after finding a note | the desk's link |
| a line silent for 20 rounds goes to a parked contact; one round in ten is skipped while another contact's queue is long | blocking: mailboxes and screens |
| one padding bit says that another contact is silent | blocking: mailboxes only |

The last is why comparing what the hostile contact's own messenger shows is not enough. These tests cannot see a leak through the
processor's load, since work takes no time on their clock, and they have one gateway and no lost connections.

## What staying online costs

`go test ./internal/lab/observer -run Cost -long -v`: real processes on loopback, 30 s rounds, 300,000 noise a position, no browser.
Eight rounds after the connections were up, in two runs, on four cores of a busy machine. The counts are the kernel's.

| `deaddrop chat` | up, a round | down | packets | CPU | 30 days: up + down | with headers | CPU |
|---|---|---|---|---|---|---|---|
| an idle source | 289 B | 550 B | 8.0 | 7.9 ms | 25 + 48 MB | 108 MB | 682 s |
| again | 289 B | 550 B | 8.0 | 8.8 ms | 25 + 48 MB | 108 MB | 760 s |
| a desk with one line | 328 B | 149 kB | 38.6 | 19.5 ms | 28 MB + 12.9 GB | 13.1 GB | 1,688 s |
| again | 328 B | 133 kB | 30.6 | 25.4 ms | 28 MB + 11.5 GB | 11.7 GB | 2,194 s |

Bytes include TLS. Headers are 52 bytes of IPv4 and TCP for each packet counted, acknowledgements and keep-alives too: a third of a
source's total. Loopback's packets are large, so on a real link a desk would pay about 5% more. Reconnects are not counted. A desk's
traffic is nearly all fake knocks, 1,500 of 96 bytes a round on average, which is 12.4 GB a month; each real one adds 96 bytes. In both runs a message of
280 characters arrived in 4 rounds.

An earlier run gave 325 bytes up for the source and 219 kB down for the desk, where the sums said 289 and 144. The counts were those
of nine and twelve rounds, not eight: they had been read late, by `ss -p`, on a machine full of other sockets. The test now asks for its
own sockets only, and fails if it reads them late.

## Commands never start a line

The obvious `deaddrop send` connects, sends and quits, and so tells an observer just when its user wrote. Ours only change the store,
directly or through the running chat, and say so when no chat is running.

The chat leaves its address in the store's folder. After a crash anybody could take that port and be handed messages, so the address
counts only while the chat holds a lock on that file, and is otherwise deleted. (We first went by the store's lock, but commands take that
too.) While a chat runs, commands need no passphrase and check none: whoever can
read the folder can use the open store, as they could the page.

## Tor

Tor gives streams with different SOCKS logins different circuits, so each connection logs in under a random name. That needs no
notion of a line in the dialler, and separates a desk's board reader too. It was tested against a SOCKS5 server, **not against Tor**.
A first attempt to connect has 3 s, and longer after each timeout, so a slow circuit may cost a round. All of a messenger's lines
still start and stop together, which links them for whoever runs the gateways.
