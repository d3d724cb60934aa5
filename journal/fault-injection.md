# Failing the servers from outside

Faults must hit the real binary, with no hook inside it, and need no root, so that anyone and any CI can run them.

## Choices

| fault | how | instead of | what it is not |
|---|---|---|---|
| delay, bandwidth, cuts | a TCP proxy at each server's listed address (`lab/wire`) | `tc` and `nft`, which need root | it loses no packets. In a one-way cut the open way flows for good, where TCP would soon stop |
| who is calling | each node dials from its own loopback address (`source` in its file) | a route for each pair, which etcd would ignore: it dials its members' listed addresses | |
| cuts of clients | a gate on the load processes' own sockets | a proxy, which needs two more files a client | a client's close crosses it |
| slow | stopped for 90 ms of every 100 | cgroups | the disk is no slower |
| full disk | a file size limit of zero, set on the running process | a small file system, which needs a mount | overwrites fail too |
| skew | a tap adds to a replica's answers at `/time` | a fake clock in the product | the machine's own clock is right |
| power loss | a cut, and then a kill | | **nothing unsynced is lost**, and the result says so |

Stages are seen where bytes pass between positions, and by the load processes. Victims are chosen 0.3 s before the deadline,
so that only signals are left to send. A stage that never comes is reported as not run.

"Every output holds the least noise" says nothing when there are 100,000 clients and 15,000 noise onions. So the watcher demands
the accepted honest onions *plus* the least noise of each position so far.

"80 ms between organisations" could mean a round trip. The two workload files take it as one way, which is harder.

## The runs

All on one 32-core machine that other work shared. 100,000 connections unless said.

| commit | file | result |
|---|---|---|
| 978621b | faults | **Failed**, and stopped in round 9. Every round committed, but last replies took 61, 43, 98, 68 and 38 s. Load average up to 900, with two other large runs. |
| 978621b | disasters | Stopped in round 18 with no verdict, at a load of 1,500. After all of position 1 was down, one round had no replies and the next 3,677. |
| 87ff363 | faults | **Failed**, and stopped in round 9: last replies after 58 and 95 s, at a load of 1,500. |
| 87ff363 | faults, 2,000 clients | **Failed**: 21.6 s with a deaf machine in each position. Stopped in round 10. |
| 87ff363 and echoes | its eight hardest rounds, 2,000 clients | All committed; that round took 14.1 s, of which the chain took 6. |
| fa08895 | faults | **Failed**: 18 of 18 committed, no violation, but 99.9% took 15.39 s in round 18 (all: 18.29 s), while another run was connecting. Rounds 2, 11 and 16 took over 14 s. |
| dcf47d0 | disasters | 15 committed, 7 aborted, no violation; every accepted client learnt its outcome. A round committed within 31.8 s of 15 repairs. **One missed 60 s**, at 61.3 s: it came 0.7 s after the deadline of round 19, which committed but so does not count, and the next disaster aborted round 20. |
| b2d73c1 | faults | **Failed**: 18 of 18 committed, no violation, but 99.9% took 15.49 s in round 2 (all: 16.56 s), beside the disasters run. The next worst were 14.52, 14.37, 14.14 and 14.06 s. |
| d2008db | faults | Passed, with the faster cryptography and more frequent waiting frames: 18 of 18 committed, no violation, 99.9% in 13.87 s (all: 15.04 s). |
| eec0f1c | faults | Passed, with clients going back to their gateways: 18 of 18, no violation, 99.9% in 14.32 s (all: 14.85 s), beside a simulation and a test run. |
| 0bb18ab | faults | **Failed**: 18 of 18 committed, no violation, but 99.9% took 15.35 s in round 16, at a load of 25 to 40. |
| 5243ad1 | faults | Passed, with the change below, at a load of 40 to 50: 18 of 18, no violation, 99.9% in 14.14 s (all: 14.31 s). Rounds 16 and 18 fell from 15.35 and 13.45 s to 13.67 and 10.60 s; round 11 rose from 13.55 s. |

The first guess was that overload explained the long tails. The record said otherwise: the late clients all ended at the same two
gateways, which were the only ones with room. bugs.md has that, and the two about deaf machines.

The failure at 0bb18ab was fixed in the client (9108f99). With a fault in every round, it soon had a failure on record for each host, and
then thought the silent machine's other gateway as good as any. A fresh failure now outweighs old ones. We found that by reading, and one run of each cannot show its worth.

## A change to the test bed after a failure

At fa08895 all eight gateways were listed at 127.0.0.1. A client avoids gateways on the host that has just failed it, so the bed had
turned that rule off: one in seven drew the failed machine's other gateway, and waited 3 s more. b2d73c1 lists each machine's gateways
at an address of their own, as on real hosts. No limit, time, workload or seed changed, but the run is easier for it. A network that puts
all its gateways behind one address should expect the earlier figures.

Two changes to the client were weighed instead, and not tried. A second dial beside a slow one doubles the sockets in a storm. A shorter
timeout sends clients out of a queue that is moving: 36,000 handshakes took about 4 s here.

## What is still short

- **The 15 s is met with under a second to spare.** The median is at most 7.2 s; the tail is the clients of a silent machine, who leave at
  9 s. One guess, not confirmed: a full gateway makes its whole host as suspect as the silent one. Try ranking silence above a refusal.
  Going back to one's gateway did not shorten the worst round.
- When a machine falls silent during intake, its clients who upload in the last 4 s miss the round, and are told so.
