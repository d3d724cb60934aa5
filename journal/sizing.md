# One rule for sizing, and a script for a position

**The problem.** The documents gave 16, 24, 30 and up to 87 machines for 2,000,000 clients, and nothing for positions 2 and 3. Starting a pilot took about 270 commands as root, and nothing showed a node's release.

## The rule

`internal/ops/sizing` has one figure for each kind of machine. Each is what a machine carries while one zone of three is lost, with a round of at most 15 s.

| machine | carries | from |
|---|--:|---|
| position 1, steady clients | 250,000 | 5,000,000 on the 20 machines that a lost zone leaves: [about 13 s on the scale model](lost-zone.md). [Real machines](reference-cluster.md) are the check of it. |
| position 1, short visits | 200,000 | Calculated, and **not run with a lost zone.** A handshake takes about 1 ms, so 15% of 200,000 take one core of four. |
| positions 2 and 3 | 330,000 onions | 10,000,000 on 28 working machines are 370,000 each, in a round of 8 s. |
| a table server | 2,280 reads a second | [Four cores at 70%](cheap-arrivals.md). |

Disks come from the function that `doctor` uses. Traffic is calculated from the sizes of onions and replies, and is 4% under the 1,500 MB between positions that 2,000,000 clients took, since it leaves out padding and calls.

We rejected sizing the machines for a flood of 4.5 times the capacity. That was the source of the 87, and gateways now shed such a load.
We also rejected flags for cores and links. Position 1 is bound by packets on some machines and by cores on others, and we have measured only one kind.
For the same reason `draft` and `doctor` only warn: an edition does not say how large its machines are.

## The script

Ansible would add a dependency that CI cannot install, for about the same number of lines. `deploy/position` is a shell script that asks `operator nodes` for the inventory, so that no second parser exists.
It checks every node before each restart, which is quadratic in SSH calls, but simple, and small beside the half minute that a worker needs to be ready.
Workers go first. A worker with a new data format never becomes ready beside old replicas, so the script stops after one node. With replicas first, such a release would have aborted every round.

An operator cannot ask a gateway for a report, because its only port is public. So a gateway tells the replicas its release, and when its outcomes had left, in one call to each after each round.
