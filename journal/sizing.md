# One rule for sizing, and a script for a position

**The problem.** The documents gave 16, 24, 30 and up to 87 machines for 2,000,000 clients, and nothing for positions 2 and 3. Starting a pilot took about 270 commands as root, and nothing showed a node's release.

## The rule

`internal/ops/sizing` has one figure for each kind of machine. Each is what a machine carries while one zone of three is lost, with a round of at most 15 s.

| machine | carries | from |
|---|--:|---|
| position 1, steady clients | 167,000 | [Thirty virtual machines on busy hosts](reference-cluster.md) carried 5,000,000 with no zone lost, in 8.5 to 18.0 s. So the machines that a lost zone leaves get no more than those had. **With 1% loss, that run failed.** |
| position 1, short visits | 133,000 | Four fifths of that. A handshake takes about 1 ms, so 15% of them take two thirds of a core. Six real machines carried 167,000 each in at most 11.1 s, with no zone lost. |
| positions 2 and 3 | 280,000 onions | 5,000,000 clients and their noise on the 20 machines that position 3 had left: 8.2 and 9.9 s on real machines. |
| a table server | 2,280 reads a second | [Four cores at 70%](cheap-arrivals.md). |

The figures were first 250,000, 200,000 and 330,000, from the scale model and from calculation. Real machines missed that: six took 17 s through a lost zone with 1,000,000 clients, which now get nine.
**No size has been run on real machines since.** We ran two on [the scale model](scale-model.md), with a fifth of the clients on TLS, 1% loss, tunnels, the full noise, and a zone of position 1 lost just after the second deadline.
Each ran once, without table servers. Every due client got in, and there was no violation.

| workload | stands for | machines a position | the 99.9% latency of each round, s | the slowest reply, s |
|---|---|--:|---|--:|
| `scale/size-steady.toml` | 1,000,000 steady clients | 9 | 5.0, **10.1**, 8.9 | 38.7 |
| `scale/size-visits.toml` | 500,000 on short visits | 6 | 4.1, **8.4**, 7.9 | 21.8 |

The client with the slowest reply had its backup in the lost zone, and the link lost its outcome and two claims.

Disks come from the function that `doctor` uses. Traffic is calculated from the sizes of onions and replies, and is 4% under the 1,500 MB between positions that 2,000,000 clients took, since it leaves out padding and calls.

We rejected sizing the machines for a flood of 4.5 times the capacity. That was the source of the 87, and gateways now shed such a load.
We also rejected flags for cores and links. Position 1 is bound by packets on some machines and by cores on others, and we have measured only one kind.
For the same reason `draft` and `doctor` only warn: an edition does not say how large its machines are.

## The script

Ansible would add a dependency that CI cannot install, for about the same number of lines. `deploy/position` is a shell script that asks `operator nodes` for the inventory, so that no second parser exists.
It checks every node before each restart, which is quadratic in SSH calls, but simple, and small beside the half minute that a worker needs to be ready.
Workers go first. A worker with a new data format never becomes ready beside old replicas, so the script stops after one node. With replicas first, such a release would have aborted every round.

An operator cannot ask a gateway for a report, because its only port is public. So a gateway tells the replicas its release, and when its outcomes had left, in one call to each after each round.

## A trial of the guide and the script

A model that had written neither followed the pilot in docs/operating.md once. Each of the 15 machines was a systemd-nspawn container with Debian 12, on six shared cores, and a sixteenth had the desk and a source.

| step | result |
|---|---|
| `install --new-network`, 41 nodes | 6 s for each position, with no change to the script |
| a second edition that lists the desk, and a brief tip | The tip arrived during position 1's upgrade. |
| `upgrade` of position 1, interrupted after 45 s and run again | It skipped the two workers that were done. The two runs took 3.5 minutes. |
| `upgrade` of positions 2 and 3, at the same time | 1.5 minutes. One replica counted 45 commits and no abort, from its own restart to the end. Earlier rounds of position 1's upgrade were not counted. |
| an answer written while the source was off | The source read it after the upgrades, while the desk was stopped. |
| `restart` while a table server was down | It named that node, and restarted nothing. |

The drafting organisation needs 12 commands: `init`, `draft`, `sign`, `accept`, `install` and `status`; `draft`, `sign` and `publish` for the desk; and `upgrade`, `status` and `renew`. The others need 10. `doctor` on every node adds 15, and ran on one. The count leaves out writing the inventory, exchanging files, and setting up SSH, chrony, firewalls and the renewal timer.

The script did not fail, but the guide had five gaps, now filled. The script was not on the path. Nothing said to install the package on the operator's computer, that only position 1's inventory has gateways, or that the pilot's answers wait only after a second edition. And `status` just after `install` says that the ledger has no majority, which passes within half a minute.

**What differed from a real pilot.** Rounds were 10 s, with 300 noise onions and an issue of 12 rounds. Addresses were numeric. A wrapper in `SSH` entered the containers, which could not change kernel settings and ran no chrony. The two packages were made with `dpkg-deb` from the same code, with different version numbers, so no change of format or protocol was crossed.

## The limit on shards

`shards` in the inventory says into how many shards a round is divided. The default is one for each worker that is not drained, less the **spares**: one from 8 workers on, and one more for each further 15. A spare takes the shard of a dead or slow worker, and `doctor` warns an operator who has too few. A draft is refused if, after the loss of a zone, this position's shards for each worker, times the next position's for each of those workers, reach 1,024.
