# Hostile clients, storms and the last second

All figures are from one 32-core machine that other test runs were using too, so times are upper bounds. `storm.toml` is 33,000
clients on two cores a position, as the full network has; `hostile.toml` is 100,000 on all cores.

## Handshakes

**Problem.** A gateway accepted 500 connections a second for each core, and left the rest in the kernel's queue. Those there
timed out, and were shaken hands with all the same.

| `storm.toml` | all back in | onions that missed the round after a storm | 99.9% of replies, storm at the deadline |
|---|---|---|---|
| a fixed rate of accepts | 22.5 s | 10,536 | 22.2 s |
| the same rate, from a queue that skips those who gave up | never, the second time | 0 | never: 16,582 had no outcome when the run ended |
| one handshake computing for each two cores, from that queue | 11.9 s | 0 | 11.9 s |

The second run shared the machine with a `hostile.toml` that had collapsed (load average 1,000), so it is no fair figure. It
did show what is wrong with a rate. It is a guess at the processor that is free, and gateways that share a machine each guess
the whole of it. Once the guess is too high, every handshake is under way at once, all end after their clients' timeouts, and
the retries keep it so. A limit on how many *compute* at once needs no guess. The turn is given up before any wait for the
client, so a slow one holds nothing. Two changes to the courier came with it, and were not measured apart: a timeout no
longer doubles the next pause, and a waiting onion shortens it.
*Later:* under a larger crowd, accepting starved the handshakes, so it now waits in the same queue ([storms.md](storms.md)).

**The generator collapsed too.** A handshake costs the client about as much as the gateway. Sixteen generators of 32 threads each
starved the servers, and their clients timed out on the generator's own delay. Each now keeps to its share of the cores, and a
client's patience starts when the generator gets to it. The wait is still counted in `rejoin`. So the full run does not show what
the gateway's change alone is worth.

## Seats

**Problem.** A full gateway hung up on newcomers, and an idle socket kept its seat for four periods. With 70,000 strangers'
sockets and a storm, 1,170 of 48,000 honest onions were accepted. It is now 38,898, against about 40,300 when there are none
(the rest are late on purpose). The generator was 18 s behind in the first figure's round, so not all of that loss is the seats'.

Only reasoned through: *a limit for each address* punishes Tor exits and offices, which is where our users are. *Evicting the
oldest connection with no upload* evicts honest clients between a storm and their upload. *Evicting only after a period with no
upload* lets strangers who redial hold everything. So there is a lobby, a sixteenth of the seats, that anyone can enter and upload
from, and an upload wins a seat from whoever has never made one. Strangers who do upload are clients, and only more gateways help.

## The seal

With two thirds of the uploads in the last second, a seal fixed at 100 ms cut off batches that were still on their way: 259 of 48,000
honest onions in the quietest round, and 8,762 in the worst, a warm-up. They broke no promise, having no receipt. A longer fixed gap would cost
every round. A holder now seals after 250 ms with no batch, and 1.5 s late at most, which costs a calm round nothing. In the last run
no honest onion that was sent before the deadline went without an answer. Anyone can add up to 250 ms by uploading at the deadline.

## `hostile.toml` at dcf47d0

8 rounds of 8 committed, with no violation in 657,525 replies; peak memory 7.34 GB, against 6.03 GB for `hostile-calm.toml`.
Everyone was back 6.2 s after each storm.

**Not met: 2 honest onions were stranded** (and 16 in the warm-up). Each was written 0.1 to 0.2 s before the deadline, and refused
as late, since a gateway goes by when it reads a frame, and the machine had no core free. The kernel's receive timestamps would fix
that; not tried. Another 507 were due in good time and sent later, nearly all in the round with both strangers and a storm, when the
generator was up to 0.47 s behind.

At 697b539, with the faster cryptography leaving cores free: 8 of 8 committed, no violation in 662,478 replies, no honest onion
stranded, 68 sent later than they were due, and 6.47 GB. The gateway still goes by when it reads. The calm run was not repeated.

**Not tested:** a flood of claims, which share one budget with honest clients' claims.
