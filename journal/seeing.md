# What a node shows about itself

An operator must see at a glance what is wrong, and the adversary reads whatever the operator can. The usual way, a histogram around each
step and Go's and the process's collectors, would undo [`dawdle`](statistics.md#timing). A pair of onions in one shard moves position 3's
scatter by some 30 ns, and whoever times that step to half a millisecond learns as much as the noise lets through. A histogram's `_sum` has it
to the nanosecond, with no jitter from the network and before the random wait.

## The rule

Show only what the node's links show, and more coarsely. Then metrics are a function of a view that the adversary has already, and need no argument
of their own. A worker notes five moments: an input arrives, and a cell, an output, a cell back and the replies leave for another machine.
A replica notes when each record reaches it. Stage times are differences of those, worked out by whoever reads them.

Rounding to 0.1 s is not enough alone: a reader who asks in a loop sees when the rounded value appears. So a note is also held back until the
end of its tenth. `TestAMomentShowsOnlyItsStep` checks both.

| left out | why |
|---|---|
| `process_cpu_seconds_total`, Go's CPU classes | They count work and not the random sleep. The match takes about 120 ns more a pair (earlier measurement). |
| allocations, heap, collections, resident memory | See below. |
| goroutines, threads, scheduler delays | Asked often, they show when a step begins and ends. |
| open files, network bytes, start time, Go's version | Harmless, but not worth a collector. A gateway shows its connections, and each node its first round. |
| etcd's own | Probably harmless, since no record is secret. But they are many, change with each release, and are in the global registry with Go's. |
| onions a shard, the noise total | Public, but no alert needs them, and a count is the first step towards the wrong count. |

We expected allocations to follow the number of pairs, and tried it: position 3 of `mix`, 20,000 onions in 4 shards, three runs each.

| pairs | allocations | MB |
|---|---|---|
| 0 | 1,057 to 1,074 | 16.93 to 16.95 |
| 5,000 | 1,037 to 1,063 | 16.91 to 16.97 |
| 10,000 | 1,059 to 1,106 | 16.96 to 17.04 |

So the guess was mostly wrong: buffers are sized by public numbers, and if all talk it shows by under 1%, if at all. But these counters are exact, three
runs bound nothing, and any later change to `mix` could make them tell. They stay out. The cost is that memory must be watched from outside, coarsely.

**What is left.** A busy worker answers a scrape later, and Prometheus records that as `scrape_duration_seconds`. It is one look in 15 s at a moment that
the adversary does not choose, unless it can reach the address; and any TLS handshake is such a probe already. [privacy.md](../docs/privacy.md) lists that as not bounded.

## One report

Metrics, `/readyz` and `deaddrop status` all come from one struct, so there is one list to check (`TestWhatNodesShow`, against real nodes, calm and in
trouble). It caught its first new metric, added in another change, on its first run. It checks names, labels and coarseness; that a listed value
is public remains a judgement.

`status` could have read Prometheus, or the ledger. The first may not exist, and the second is silent exactly when it is wanted. It asks every node instead, under
the operator's certificate, and works out why a round failed from the first record or moment that it lacks. No reason is logged with an abort: whoever
writes that record knows only that the cutoff came. A gateway has no port for operators, so `status` visits it as a client. At first any announcement
counted as ready, and gateways looked well in the middle of a stall; it must be the open round's.

These fields of a node's JSON report are absent unless they apply. `status --json` does not repeat them, but shows what follows from them under `problems`, `survives` and `nodes`.

| field | meaning | why it may be shown |
|---|---|---|
| `unreached` | the replicas and workers of its own position to which the node cannot connect | Its dials show that. |
| `unheard` | the gateways that have not polled this replica for 10 s | The missing polls show that. |
| `bad_files` | A key, its certificate or its `network.toml` cannot be reloaded, so it would not start again. | Its traffic does not show that, but it depends on no client. |
| `cut_off` | A gateway reaches no worker. This appears only as a metric. | It comes from regular probes, and `/readyz` shows it. |
| `out_of_service` | A gateway is drained, or runs ahead of its edition. Gateways serve no JSON, so this appears only as a metric. | The configuration shows that. |

## The stall alert

It counts rounds and not seconds, so it needs no `for`, fits any period, and the test can run the shipped file. It takes the position's best node: a count of
misses kept by each node would be reset by one that keeps restarting. With 4 s rounds, scraped every 2 s, it fired 4.1 periods after the second replica
was killed, for all three positions, and not during the five rounds with one replica dead.

## Under load

One bench of 10,000 clients, 8 s rounds and 30,000 noise on four cores, with `status` run against all three positions every second. It had a paused
worker at position 2, a wiped machine at 1, a slow machine at 3, and then position 3's majority killed. The bench found 6 commits, 1 abort and no
violation, and `status` agreed on every round. It named each victim. For the abort, each operator was pointed to the next: "did not come back from
position 2", "from position 3", "this position's ledger had no majority". Once it blamed a healthy worker of position 3, whose input was the paused worker's.
What the notes cost was not measured: they are one timer for each piece served.
