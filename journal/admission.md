# Admission

Built in fc8e2a2. The options that lost were only reasoned about.

## The problem

`capacity` was not enforced. Intake took four times as much, first come first served, and an attacker always comes first. A client that was already
sending should keep its place during a flood, also when its gateway fails. But gateways keep nothing about a client between rounds, and Accepted
cannot be taken back.

## Where to count

| option | why or why not |
|---|---|
| At the intake logs | They are where an onion is accepted. But a shard has three logs that do not know one another's lengths, and a refusal would come half a second late |
| Leases from the replicas | Exact, but a consensus write on the path to Accepted, and no admission in a stall |
| **An equal share for each gateway** | Chosen. It needs no coordination. Clients choose gateways at random, so the shares fill unevenly, and a network needs some spare capacity |

## When a gateway fails

| option | why or why not |
|---|---|
| Every gateway leaves room for a failed machine's clients | Strict, but a network of three gateways could then use only two thirds of its capacity |
| A place is honoured at two gateways at all times. This was the plan | An attacker uses each of its places twice, with two different onions, in every round. To stay within the capacity, only half of it could be reserved |
| **The backup honours a place only while its home is down, out of the home's share** | Chosen. Gateways already call the replicas twice a second for ticket keys, so the replicas know who is silent within 1.5 s |

What is left: in the one round in which a gateway fails, a cheating client that has already uploaded there can upload again at its backup. The round can then
exceed the capacity by at most that gateway's share, and intake has room for that. We preferred this to limiting the backups, which would let the same
cheats displace honest clients.

A restarted gateway has forgotten how many places it had reserved, and would give them all to a flood. So the replicas keep its last report in memory.
A file would not survive the loss of its disk, and would put a sync on the path to Accepted.

## The lottery

An attacker never gives up a place, so a sixteenth of each share is never reserved. Waiting until the deadline to draw lots would delay every newcomer's
Accepted. Instead each newcomer wins with probability (free places) / (last round's entrants), by a keyed hash of its serial, so asking again does not help.
Those who upload first then take only their proportional part. The first round of a flood has no estimate yet, and goes to the attacker.
While anyone is being refused, one /24 or /48 may enter for an eighth of the free places. The prefix is that of the address to which the ticket was sent,
which cannot be spoofed.

## A mistake

Places at first aged only in rounds that reserved a new one. So once a gateway was full, nothing lapsed, and it stayed full after its clients had left.
`TestAnUnusedPlaceLapses` found that.
