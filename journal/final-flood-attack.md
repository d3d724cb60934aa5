# The last attack by floods

A reviewer who had written none of it looked for the cheapest way for a stranger to stop rounds, replies or first contact. The stranger has no certificate, a few addresses, and any number of tickets.
Most of the time went to the code written after 2abe9b3. Nothing was found that aborts a round or gives a wrong answer. Three defects were fixed, and three limits are recorded.

## Fixed, cheapest first

### 1. Silent connections from one address stopped handshakes

A gateway accepts connections in one goroutine. When its slots were full, each arrival scanned all of them to choose whom to close, and each turn of a handshake scanned all that were waiting.
The slots and turns were shared fairly, but a flood that outran the scan filled the kernel's accept queue, which is fair to nobody. That keeps out new clients, desks, and every source who comes through Tor.

The comment on the scan said 0.1 ms for 20,000 slots, and nobody had asked what rate that allows. The shipped unit has 65,536 slots, so accepting ended at about 3,400 connections a second.
Those cost the attacker no cryptography, and about 4 Mbit/s for each gateway. It must first fill the slots, which takes 6,500 silent connections a second, or fewer if they send a copied ClientHello.

Heaps now make the same choices (3979bf9). `TestTheRankingsAgreeWithAScan` compares them with a scan. Choosing among a random sample of slots would have been less code, but would sometimes close a client of a sparse prefix.

| | before | after |
|---|---|---|
| `BenchmarkArrivalAtAFullQueue`, 20,000 and 65,536 slots | 101 and 293 µs | 1.0 and 1.0 µs |
| honest handshakes, of 200, that ended within a client's 3 s | 112, 100, 94 | 196, 200, 193 |
| their median time, with the greeting | 1.18, 1.18, 1.34 s | 0.26, 0.09, 0.34 s |

The last two rows are alternating runs on loopback, with real processes and just under 20,000 slots. Six addresses in one /24 made 15,000 connections a second, and shared four cores with the whole network.
We did not trace the handshakes that still failed. A flood that outruns `accept` itself still fills the kernel's queue.

### 2. One ticket aimed every gateway's lookups at one worker

Nobody can choose an onion's shard, but copies of an ID all have the same one. Intake had been [fixed for that](one-shard-per-onion.md), and lookups had not. One ticket gets a row for each port that it claims from,
up to a quota, and a gateway looked up every row. In `TestOneTicketCannotAimLookupsAtOneWorker` the workers looked up 1,021 IDs for 21 onions.

By arithmetic, at full size three addresses and 180 Mbit/s would make one worker send 390 MB, while the round waits for that worker. The same shard's honest clients would wait behind that.

A gateway now asks for each ID once, and answers its copies last (43717b3). That also ends most of a [recorded attack](gateway-attack.md), the Upload that is repeated from many ports: in
`TestOneUploadFromManyPortsDelaysNoOutcome` it had delayed 6 of 20 clients. The price is the search for copies. Dividing 133,000 IDs among the shards takes 20 to 23 ms, where it took 6. A gateway does that twice in a round, while the round is being mixed.

### 3. A flood of knocks could leave every board unfinished

The [one mirror loop](one-page-store.md) chose the newest board after every step. If a board took longer than the quiet part of a period, the next one displaced it, and so on for as long as the flood lasted.
Every gateway did the same, so no desk could read any of those boards.

By arithmetic, the largest board at full size has 7,850 leaves, and that happens once a call for a leaf takes a little over 2 ms. It takes a flood that fills all three quotas. For 2,000,000 knocks, a call would have to take about 12 ms.
`TestAGatewayFinishesItsOwnBoardsInAFloodOfKnocks` has small boards and slow calls. Before the fix, the gateway's own two boards still lacked 2 and 3 of their 8 pages three rounds later.

A gateway now first finishes the new boards whose home it is (f022118). If it finished every board that it began, all gateways would skip the same ones.

## Recorded, and not fixed

| limit | measured | why it stays |
|---|---|---|
| Busy prefixes share their allowance in order of arrival, so a flood that puts a gateway behind takes nearly all of it. | A real gateway on a fake clock answered 3,000 of a crowded prefix's 3,000 polls. It answered 2,088 while an attacker sent as much as the allowance, and 320 at ten times that. | Before there was an allowance it answered almost none. Uploads and participants' claims do not need it unless the round is flooded. |
| Invented claims for every kept round delay a claim for any round but the latest. | With 72 claims a second, up to 750 ms in place of 10 ms. The workers answered at once. | Such a claim follows a restart or an outage. At worst a TLS client makes a needless handshake. |
| If UDP becomes blocked on a link that also loses packets, the pause after a dial that timed out costs rounds. | See below. | The pause is what [ends congestion](retry-budget.md). |

We added random loss, in each direction, to the model in `congestion_test.go`: 2,000 real state machines, 60 rounds, an ample link and one seed. The table gives the most rounds in a row for which any client had no timely reply, with 2abe9b3 in brackets.

| loss | 2% | 5% | 10% | 20% | 30% |
|---|---|---|---|---|---|
| datagrams | 0 (0) | 0 (0) | 0 (0) | 1 (0) | 1 (2) |
| TLS, or UDP blocked from the start | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (1) |
| UDP blocked from round 10 | 1 (1) | 3 (1) | 2 (1) | 4 (2) | 5 (3) |

So a little loss alone keeps nobody out. At 30%, datagram clients missed 0.064% of their rounds, and 0.057% before.

## What failed

These come from reading the code, and were not run.

| tried | why it fails |
|---|---|
| Calls to the replicas for old rounds | A Claim reads the list of commits in memory, and a Fetch reads the mirror's state. Only the mirror's loop asks, at its own pace. |
| Memory, through the page that a gateway buffers | The one loop holds one step's pages, and the edition limits a page. A reader still holds 8 KiB. |
| Memory, while the collector is relaxed after the deadline | Collection is not off. The heap may grow by 120% in place of 50%, and the tables have limits. |
| Holding the mirror back with waiting clients | It pauses three times at most. |
| The replicas' `/poll` | It needs a certificate, and no client's request causes one. |
| IDs that cluster in a worker's directory | Each group is searched by halving. |
| Abusing the check for a peer that has hung up | It closes only that peer's connection. It does not help against the first attack either, whose connections stay open. |
| Keeping a client in a handover, or calling one off | Only a sealed response on the client's own connection calls it off, and the old connection is kept for four periods at most. |

Not attacked: the messenger's handling of knocks and tips once a desk has its board, and anything at full size.
