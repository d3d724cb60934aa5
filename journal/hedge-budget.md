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
