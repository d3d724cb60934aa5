# Zones in the tools, the quotas and the client

The code was added in 3e47805e (the tools), 26fa4376 (the quotas) and e94d8f39 (the client).

**The problem.** Each position must survive the loss of a whole zone. Placing copies by zone is not enough: three replicas of five in one rack, quotas that allow for one dead gateway, or a client that tries the
dead zone twice each lose rounds too. Nothing told an operator any of this.

## Which layouts are refused

`internal/ops/layout` answers one question: what do these nodes lack? The tools ask it of an edition without each zone. `status` asks it of the nodes that work now, without each zone and each machine.

| question | choice, and why |
|---|---|
| Should every reader of a configuration refuse a weak layout? | No, only the tools. A weak layout is valid, and better than none after a disaster |
| Whose layout does `sign` check? | All three, because any position's outage stops the chain |
| What if a zone is gone for good? | A plain refusal would block the edition that removes its workers, and every later one, even for a stolen key. So a weakness passes if the previous edition has it without the nodes that the new one removes. Every signer can compute that from the file, and there is no flag to override the check |
| Must workers remain in two zones everywhere? | Only in position 1. The others store nothing |
| Is a zone with most of the workers refused? | Yes, above two thirds. At first we allowed it, since the tools do not know how fast a machine is. But a worker takes at most five times its share, however fast it is |
| A table of machines in the inventory, or a zone on each node? | On each node, so that old inventories stay valid and there is one way to write it. Two nodes of one host must agree, and names that differ only in case are refused, since either slip would make one zone count as two |

Our first `status` looked for lost copies by today's zones. That would have said "any one zone" just after zones were first named, when a day of replies still had both copies in one. It now goes through every edition within the retention.
It does not know which pairs of workers really hold something, so it says "perhaps". A whole view of 330 machines took 44 ms to compute and print.

## Quotas

A gateway's quota was the capacity over all gateways but one. With 30 gateways in three zones, the 20 that survive a zone had quotas for 69% of the capacity.

| option | result |
|---|---|
| leave it, since a gateway admits a second quota by a draw | Not built. Almost a third of the clients would wait for the draw, and a small flood would then refuse honest ones |
| raise quotas when gateways are seen to fail | Not built. Gateways would have to agree on who is alive, and the intake logs must be sized for the worst case anyway |
| **divide by the gateways outside the largest zone** | Chosen. Without zones, this is the old formula |

**It costs room for floods.** A flood fills three quotas at every gateway, so the largest round grows from 3.1 to 4.5 times the capacity with three zones, and to 3.75 with five. Calm rounds do not change.
With 29 gateways in one zone and one in another, that would be 90 times. So the divisor is at least a third of the gateways, which bounds it at nine, and the tools refuse a layout that needs less.

## The client

A client already moved a silent gateway's host to the end of its list, and hedged to another host. It now does both by zone. In a test of the state machine, with 30 gateways in three zones and a round trip of 200 ms,
500 clients of each kind were at a gateway of the silent zone, and uploaded 4.5 s before the deadline, which is the latest that a line does.

| | further tries in the silent zone | missed the round |
|---|---|---|
| datagrams, by host | 510 | 0 |
| TLS, by host | 149 | 149 |
| either, by zone | 0 | 0 |

Datagrams were never the problem, because their retries get quicker as the deadline nears. A TLS client has time for one dial, which lasts 3 s if nobody answers.

Adding the field caused a bug. The client took a gateway as new if its entry differed in any way, so an edition that only named zones would have made every TLS client reconnect. `TestAnEditionThatOnlyNamesZonesMovesNoTLSClient` showed it.

## Kubernetes and time

A topology spread constraint was the obvious tool, and is wrong here. It spreads pods evenly, but need not put `worker0` in the zone that the signed edition names. So each pod has a required node affinity for its own zone.
`node.yaml` decodes strictly into the API's types (1.35). It has still never been applied.

The units had `After=time-sync.target`, which waits for nothing unless a service holds that target back. They now want `chrony-wait.service`. Debian's gives up after 180 s, so a node still starts when its time servers are down, and systemd ignores the wish
where chrony is not installed. We read that unit and ran `systemd-analyze verify` on ours, but did not boot a machine with them.
