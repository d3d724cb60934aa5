# A scale model of the cluster

**The problem.** Ten million clients collapsed on thirty machines a position, and a lost zone at five million took over 30 s. On loopback neither happens, because no
link is ever full. A script had reproduced both on one host, with 1/25 of each machine's link, packets, cores and clients. But it needed servers that were patched with a scale and a trace,
so it could neither test a release nor compare two commits.

**The choice.** `deaddrop-lab bench` builds that model from a workload's `[machine]` table, and runs the ordinary programs in it. [docs/bench.md](../docs/bench.md#the-scale-model) says how to use it.

## How it is built

| question | choice | what was rejected, by reasoning |
|---|---|---|
| How is a link limited? | The kernel's token bucket, which counts a small packet as a larger one, so that one queue limits both bytes and packets | The test bed's proxies carry no datagrams. Two queues in a row would add their delays |
| How is it set up? | By `ip` and `tc` | A netlink library would be a new dependency of every program's module |
| What is left after a kill? | Nothing but the run's folder. The namespaces have no names, and a janitor process removes the control groups when its input closes | Named namespaces need a sweep at the next start, which cannot tell a dead run from another container's |
| Where does the test bed run? | In a namespace of its own, which it enters by executing itself again | A bridge in the host's namespace would outlive a kill |
| Do faults add proxies? | Only those that need them, such as cuts. A proxy then listens on its server's machine, so each byte still crosses each link once | On loopback every fault does. But a proxy's buffers hide a full link from the sender |
| Do replicas share their machine's cores? | No | One takes about 0.03 cores at any load, which is a fifth of a model's machine, and under a hundredth of a real one |
| Where does the trace come from? | The moments in the nodes' status reports | The patch timed every step inside a worker. At position 3 that depends on who talks, so it could never be released |

`fleet` has the trace, but refuses `[machine]`: its machines are real. Control groups of version 2 were tested only against a folder, since the host had the controller in version 1.

## The baseline

These ran at 0dc917f7, or just before it with the same servers, on five cores with IFMA of a shared host. Each ran once, except `calm`. Times are each round's 99.9% latency, in seconds.
They had nine shards on nine machines. *Later:* `shards = 0` leaves a spare, so set `shards = 9` to repeat them.
The last column is the script's, with patched servers of 6c501405. The host always had at least 0.7 idle cores.

| workload | latency | commit | the script |
|---|---|---|---|
| `calm` | 8.3, 8.3; on a busier host 9.8, 9.5, and under a profiler 9.9, 9.5 | 5.5 to 5.8 | 8.1 to 9.4; commit at 5.4 to 6.4 |
| `slow-machine` | 13.8, 14.0, 14.4 | 9.7 | 12.5 |
| `slow-link-quarter` | all eight rounds abort, so the checker reports *nothing checked* | | aborts, with one slow machine |
| `dead` | 8.2, 14.1, **21.7**, 15.2 | 5.3, 11.0, 16.1, 11.0 | 14.1, 17.2, 14.9 |
| `zone-loss` | 6.6, **22.5**, 21.1 | 3.2, 5.8, 6.1 | 6.5, 22.5, 20.7 |
| `zone-slow` | 11.3, **abort**, 31.0 with 63% in | 7.7, 21.3 | 8.6, abort, 16.4 with 78% in |
| `storm` | 11.4 with 99.2% in, 8.7, **24.8**, 10.2 | 5.3 to 6.9 | 17.0 with 94.4% in, and 40.8 |
| `overload-links` | 14.4, 13.8, 13.6, 13.8, 43.4, abort; **1,285 violations** (*unconfirmed*, *never told*) | 6.9 to 17.5 | an abort in the second round |
| `overload-gateways` | 11.1 to 12.4 in six rounds, with all in | 4.3 to 4.6 | 100, 94, 96 and 68% in |

`overload-gateways` was no overload here. Its factor comes from what the script's gateways carried, and must be found again. The other workloads have not been run. One more run of `overload-links` was killed on purpose, and left no process or control group.
The script gave all clients one address prefix, and only position 1 a tunnel. Here the clients have their own prefixes, and every machine has the same limits.

**The host's speed shows.** The same programs took 29 CPU-seconds a round on a quiet host, and 38 while other cores were busy. The commit hardly moved, since links bound it, but the outcomes came over a second later.
So compare two versions alternately, and look at `server_cpu_s_per_round` too.

## The constants that count onions

The patch divided ten constants by 25. To see what they matter, we built the servers once more with those values.

| workload | as released | with the constants scaled |
|---|---|---|
| `dead`, as position 1's machine dies | 21.7, commit at 16.1 | 18.0, commit at 13.8 |
| `storm`, at a deadline | 24.8, commit at 6.2 | 30.5, commit at 6.7 |

These are single runs, and they do not separate the constants.

| constant | in the model | decision |
|---|---|---|
| The time to fetch a shard, which hedge delays include | It is 25 times too short, so backups start early. That is the likely cause in `dead` | It is now measured, by the workers' probe of their links. The runs on this page came before that |
| The smallest early cell | Position 1 scatters early at ten million, but not at five. Its output then leaves at 0.6 s, and not at 0.2 | Kept |
| The pace and the limits of late claims; the sockets' buffers | They are 25 and 6 times too generous. One of them is the likely cause in `storm` | Kept |
| The fewest uploads for which workers' or gateways' cores shed clients | With nine machines the model is below both. `overload-gateways` has larger machines, and is above the gateways' | Kept |
| The fewest uploads that count as congestion | The model is above it | No change is needed |
| The sizes of a parcel, of a pace's step and of a link test | They change only the number of calls and wake-ups, and a few kilobytes | No change is needed |

We first meant to derive one scale from the edition, as the capacity of a shard over the reference machine's. But an edition cannot tell a model from a small network on fast machines.
That network would get hedge delays of most of a second, slower claims and smaller buffers, and faults could make it shed clients. So the constants that are marked *kept* stay,
and **the model is optimistic about storms, by perhaps a quarter.**

**[Written](trials/early-scatter-by-probe.patch), and not merged:** a smallest early cell that follows the probe. Position 1 would also scatter early with cells of 250 to 1,000 onions, if a shard's cells would take over 0.25 s to fetch.
It should gain about 0.4 s at five million, but only its unit test has run. It would also bring smaller networks under the [assumptions of scattering early](../docs/privacy.md#scattering-before-the-deadline).

## Where a calm round goes

The floor is the bytes that one machine must move, without padding, over its 5 MB a second.

| step | ends at | takes | floor |
|---|--:|--:|--:|
| position 1 freezes its logs, and has scattered early | 0.2 | 0.2 | 0.1 |
| to position 2 | 0.9 | 0.7 | 0.57 |
| its shuffle | 1.7 | 0.8 | 0.40 |
| to position 3 | 2.2 | 0.5 | 0.45 |
| its shuffle, there and back | 3.5 | 1.3 | 0.54 |
| back to position 2 | 3.8 | 0.3 | 0.32 |
| its shuffle, backwards | 4.3 | 0.5 | 0.28 |
| back to position 1 | 4.6 | 0.3 | 0.31 |
| its shuffle, backwards | 5.1 | 0.5 | 0.27 |
| the tables' second copies, and the commit | 5.5 | 0.4 | 0.34 |
| the outcomes, at the pace of 4,800 a second | 8.3 | 2.8 | 2.78 |

The transfers between positions are at their floor. The four shuffles take 3.1 s against 1.5, and the outcomes take exactly what the typed pace allows, which is 55% of the link's packets.
Those two are where a calm round can gain.

One period of `calm` under `perf`, on the busier host, took these CPU-seconds. The kernel's time includes the virtual switch.

| | 9 gateways | 27 workers | 9 replicas | all |
|---|--:|--:|--:|--:|
| Go's scheduler and its monitor thread | 3.7 | 5.6 | 3.4 | **12.7** |
| TLS and calls, with the kernel's TCP | 2.3 | 5.7 | 2.3 | 10.2 |
| the kernel's UDP | 4.3 | | | 4.3 |
| X25519 and the rest of mixing | 0.1 | 3.7 | | 3.7 |
| memory | 0.8 | 1.2 | 0.5 | 2.5 |
| everything else | 4.2 | 2.0 | 2.5 | 8.5 |
| all | 15.3 | 18.1 | 8.6 | 42.0 |

The replicas cost the same in every second. So do about a quarter of the other servers' seconds, to judge by their idlest ones. That makes a fixed cost of about 16 of the 42.
It is mostly wake-ups, with no one cause: Raft's ticks, polls, link tests, and a check of the configuration files that took 1.2 s in all. Each wake-up of an idle Go process also restarts its monitor thread, which took 6.6 s.
So fewer calls would gain little unless the timers that remain fire together. We did not try that.

**One waste was plain.** A paced gateway reads its interfaces' count of drops up to 500 times a second, and that took 1.7 of the gateways' 15.3 s. It now keeps the file open, and parses one column.
In a benchmark with three interfaces, a read takes 13.5 to 14.7 µs in place of 42.6 to 46.1, in three runs each. One pair of `calm` runs could not show that above the host's noise:
the gateways took 14.4 s with it and 14.3 without, while the other servers took 27.6 and 24.0.

## How the model differs from a cluster

The model differs from a cluster. Positions have no delay between them unless `[links]` adds one, disks are not limited, and a gateway's fixed costs weigh more, so each client costs it two to three times as much.
A gateway's buffers and its limits on late claims keep their real sizes, so storms of claims end somewhat sooner. The model's cores are as fast as the host's, so compare two versions alternately.

## The collapse of run 42

A real tunnel passed about 95,000 packets a second in both directions together, [during an intake](where-the-time-goes.md#why-the-first-intake-failed). That is 3,800 in the model. We added `all_packets_s` to `calm`, with three rounds, and ran each row once.

| `all_packets_s` | the code | result |
|--:|---|---|
| 3,800 | edbbf0e4 | The warm-up and two rounds aborted, and the third took 12% of the clients. |
| 4,200 | with [fewer dials](needless-dials.md) | The same, with 29%. |
| 4,200 | de260080, also with [later hedges](hedges-after-the-uploads.md) | The same, with 11%. |
| 4,800 | each of those two | Everybody got in, and rounds took 9.1 to 9.4 s. |

**So the model has the cliff, between 4,200 and 4,800, and falls further than run 42 did.** It needs more than 3,800, probably because the servers' own packets do not shrink with the clients. Those changes did not move the cliff by as much as that step.
