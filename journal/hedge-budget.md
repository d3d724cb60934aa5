# A budget for hedging that counts peers

The code was added in 0cfed778.

**The problem** had two sides. In an overload every peer seems slow, and workers then made 46,362 calls for cells where 3,666 were needed. And when a zone really was lost, a request found its silent
machines one after another, and kept at most four calls open to them. In the simulator, rounds took 11 to 18 s while 10 neighbours of 30 were down.

**Options.** We built only the last. The others were rejected by reasoning.

| budget | why not |
|---|---|
| Backups may be a fraction of the calls in flight. | When a zone is lost, the other two thirds finish, and then every call that is left needs a backup. |
| A token bucket, in which each request earns half a backup, as for retries in many RPC libraries. | Traffic is uneven. One dead worker can be the first choice for all of a gateway's lookups, and the bucket would then halve their rate. |
| Stop hedging while most peers are suspected. | A position that had really lost most of its workers would stall, although the rest could finish the round. |
| **Half of a group's nodes may be bypassed at once, and one more in each 500 ms.** | This is the choice (`rpc/budget.go`). |

To bypass a node is to ask a backup while the call to that node is still open. A zone is a third of a position, so its loss always fits, however many calls it had. A call that has failed is replaced for free.

Silent nodes are also found together now. At its first suspicion, a request starts to watch the next third of its list.

**Results,** with a fake clock (`rpc/budget_test.go`). The peers had never answered a ping, so a timeout takes its longest, 1.5 s.

| case | without the change | with it |
|---|---|---|
| One request, whose first ten choices of 30 are silent | 16 s | 3.0 s |
| 60 requests, all of whose first choices are late | 60 backups | 31 |
| 30 requests, with 20 of the 30 nodes lost | not measured | 4.3 s |

**A wrong test.** The first test of a lost zone asked for all 30 pieces at once. It passed without looking ahead, because those requests already watched every node. The case of one request was added for that reason.

**A limit.** Each caller has its own budget, and two callers may bypass different halves. So the budget halves the extra calls of an overload, but most pieces may still be computed twice.

## The rules of hedging in full

Servers call each other over [long-lived multiplexed connections](../docs/api.md#connections), so waiting and cancelling cost no handshake. Any worker can compute any piece, so a caller can safely send **hedged requests**.
It asks the first worker in [the piece's order](../docs/design.md#the-roster), and also the next one, a **backup worker**, if any of these happens:

- The call fails.
- The caller's **failure detector** suspects the worker (`rpc/detector.go`). For a worker of its own position, it takes [the replicas' word](../docs/design.md#the-roster). It pings any other peer while a request waits, and suspects it after 0.3 to 1.3 s.
- Two thirds of the caller's pieces have arrived, and this one is still missing after the **hedge delay**. That is 0.3 to 0.5 s, and the time that a shard takes to transfer.

Hedging must not feed an overload, so a caller asks for backups of at most half of a position's workers at once (`rpc/budget.go`). Backups that rest on a guess may fetch a tenth of the position's bytes, or one shard.
A guess is that a piece is late, or that a worker of the caller's own position is silent although the replicas do not say so. A call that has failed is always replaced.
A guess against a late worker is refunded once its backup has answered first, within the time that a full shard should take ([bug 1225](bugs/bug-1225-a-hung-zone-aborts-rounds.md)).
A gateway's backups repeat whole transfers, so those that do not help may cost only about a tenth of the bytes that were answered in time (`rpc/repeats.go`). A shard whose first log has confirmed nothing for an eighth of a period is exempt, unless the gateway's link is congested and no other log confirms quickly.
One controller in each gateway asks for a share of the clients (`gateway/overload`), and the replicas take the median. It goes by the gateway's cores, its link, and the latency of the last round. Before anybody is shed, gateways whose Answers take a fifth of their links call off the hedged claims.
A gateway whose link is full reports congestion, slows down handshakes, and ignores datagrams that ask for keys while its queue is long (`gateway/link.go`). While most gateways report it, the replicas wait longer for a reply table's second copy.
A backup worker does nothing until it is asked. It used to take over by itself, which [fed a collapse](slow-hosts.md).
