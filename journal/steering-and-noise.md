# Send clients away only on good evidence

## The problem

[A slow gateway sends its clients away](slow-gateways.md), and did so whenever one probe had left its machine's worker out. On real hosts that is nearly always true of some machine.
These are position 1's times for a shard's X25519 on six machines with 1,000,000 clients and no fault, in seconds. Those in bold were called slow.

| probe | machine 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 0.6 | 0.9 | 0.7 | 0.5 | 1.7 | **4.8** |
| 2 | 0.7 | 0.5 | 1.2 | 0.4 | 1.6 | **9.9** |
| 3 | 1.3 | 1.1 | 1.1 | 1.5 | **3.8** | **1.2** |

The probe gives way to other work, so a host that withholds some cores multiplies its time. A verdict acts on the clients a round later, when it is often over.
In the second round the gateways took 107 CPU-seconds against 61, and clients made [7,000 dials a machine](needless-dials.md) against 1,000.

**We cannot show that this fed the collapse [on thirty machines](reference-cluster.md),** because those runs' probes were not kept. In run 42's first six probes, [the median was so high](late-roster.md#what-is-left) that the rule for overloads took no machine away.
So steering did not start that collapse. It does fit run 45, where clients dialled in a round with no fault.

## The choice

A shard still moves after one probe, since that costs little. The clients move (`replica/steering.go`) only in these cases:

- Four probes in a row found the machine slow, each by its own median.
- One probe did, the finding is plain, and no other machine has lagged half as much in the last five probes. It is plain if only the link is slow, or if a shard's X25519 would take half a period.
- The worker [was too slow to answer](bugs/bug-636-a-choked-machine-keeps-its-clients.md), as before.

We drew 1,000 probes of equal machines, with independent log-normal times. The spread of the logarithm was 1 for the cores and 0.5 for a fetch, which is a guess from the table above.

| machines | rounds in which some machine lost its clients before | now |
|---|--:|--:|
| 6, with no spare | 180 | 35 |
| 30, with two spares | 1,000 | 189 |
| the same, with a spread of 0.5 for the cores | 992 | 33 |

`sim.TestOneNarrowLinkHardlySlowsARound` passes unchanged, so a quarter of a link still loses its clients after one probe.

## Options that we rejected

- **Two probes in a row.** Machine 5 would have passed that, and lost its clients just as it recovered.
- **The same evidence for moving a shard.** With two spares, a third worker was left out in only 57 of 1,000 such rounds, and in none with the smaller spread.
- **Letting the gateway decide by its own queues.** It has none once its clients have left.

## What it costs, and what is left

- A machine whose cores are slow, but need under 15 s for a shard, keeps its clients for three more rounds. So does a slow link among other slow machines. We did not rerun the scale model's `slow-cores` workloads.
- [A flood during each probe](capacity-attacked.md) still takes a machine out of the rounds.
