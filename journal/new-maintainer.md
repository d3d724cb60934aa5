# A new maintainer's first reading

An engineer who had never seen the project read the README, [design](../docs/design.md), [promises](../docs/promises.md), [operating](../docs/operating.md) and
[sources](../docs/sources.md) once each. They then followed one onion through the code, and looked for the place of six changes, without the git history.
Nothing was built or measured: the changes were located, and not made.

## The path of one onion

Every file and function that the design names exists, and the twelve steps are in the right order. These statements were wrong or incomplete, and have been corrected.

| the documents or comments said | the code does |
|---|---|
| `api.Keep` is the first request, and drives all the work. | It drives only the replies. Each worker starts on its own shards unasked, in `worker/round.go`. |
| The replicas propose every record. | Workers propose the replies record. The path of an onion left that record out. |
| A shard's other intake logs are used only if the first fails. | They are also used if it is slow. |
| A worker reads its shard with `api.Onions`. | It normally reads its own copy. |
| A worker checks that a shard is sorted when it fetches it. | It checks in `mix.Scatter`, after the input record is logged. |
| A log that is still receiving batches delays its seal. | A batch on any of a worker's logs delays the seal of all of them. |
| Workers say that they lack a board's page only after they have caught up. | That is so for outcomes only. A worker that lacks a page says so at once, so the protection is that both workers must say it. |

One stale comment remains. `relay/relay.go` says that a resent onion is in several shards, but an onion has only one.

## Six changes

The counts are of the source files that had to be read, and leave out files that a search was enough for.

| change | where it belongs | files | what misled |
|---|---|---|---|
| An endpoint for a worker's free disk space | `api/endpoints.go` and `entry/entry.go`; the figure is measured in `node/monitoring.go` | 6 | The package comment left out the list of routes in `test/privacy`. Gateways' calls to a worker are served by `entry`, not `worker`. |
| A replica's wait before it asks a backup worker | `netconf/schedule.go`: `HedgeDelay` | 3 | The design pointed only to `rpc`. Gateways use the same value for uploads, and `rpc.MinHedgeDelay` overrides a lower one. |
| A field in the outcome record | `record/record.go`: `Ended`; `replica/round.go`: `commit` | 4 | The type is not called Outcome. Aborts are written in another file. The design left out the list of allowed fields. |
| A command that renames a contact | `appcmd/commands.go` and `appcmd/contact.go` | 2 | Nothing. `messenger.Rename` and its route in the local API already exist. |
| How noise pairs are dealt to shards | `mix/noise.go`: `makeNoise` | 2 | The design's only row about noise pointed to package `noise`. The comment used L and K without defining them. |
| A metric for failed syncs of reply tables | `health/health.go` and `metrics/metrics.go`; count in `entry/replies.go` and `entry/repair.go` | 4 | Tables are written in two places. |

The table in the design now covers these cases, and about a hundred passages of the five documents were rewritten.

## What is still hard

- The code keeps older names that the documents have dropped: `record.Ended`, `record.Holder`, the field `Keepers`, the paths `/shelf`, `/news`, `/kept` and `/echo`, and the JSON keys
  `seats` and `stand_ins`. Most are stored or sent, so renaming them changes a format.
- *Replica* has three meanings: a node of the ledger, an intake replica and a reply replica. *Log* is both a file of uploads and the act of writing to the ledger.
  *Home* is both an onion's shard and a board's gateway. `api.Ping` is not the ping that detects one-way partitions.
- A worker's steps are futures that start each other across processes, and `entry` and `worker` call each other through interfaces. No one file shows their order at run time.

## A second reader

After the [mechanisms were merged](one-mechanism.md), another engineer followed an onion from the client to the mailbox and back, and rewrote the names and comments that needed a second reading.

| word | what it also meant | that is now |
|---|---|---|
| home | an onion's shard | its assigned shard |
| share | a gateway's part of the capacity | its quota |
| route | the sender of a request, in the gateway | a requester |
| seal | a layer of a reply's encryption | a layer |
| backup | a backup worker | written in full, except in `rpc`, which can ask any kind of node |
| holder; receipt | an intake replica; the Accepted frame | called by those names |

These statements were wrong, and have been corrected.

| the documents or comments said | the code does |
|---|---|
| Position 1 erases a round's secret when the outcome is logged. | An abort is no longer logged, so it then erases the secret at the cutoff. |
| A backup worker gets four hedge delays. | It gets three if it was asked because of lateness. |
| A piece is late only once two thirds of its group have arrived. | It is also late eight hedge delays after the first has arrived. |
| An `intake.Log` is a copy of a shard. | It is a copy of one of the shard's three or four logs. |
| At `Overdue`, a gateway tells its clients that it has no outcome. | A gateway only answers. The client reports the round as slow. |
| All of a round's requests start at position 1's replicas. | Only those for the replies do. |

Some second meanings remain, because they are in formats that operators use: `routes` in a node's file, and `share` for a fraction in workload files and benchmark results.
*Hedge* is used both for a hedged Claim and for a hedged request between servers, and *probe* for a client's poll, a ping before a hedged request, a loss probe and a test write to the disk.
