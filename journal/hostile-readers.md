# Hostile readers

**The problem.** A gateway turned each leaf that a reader asked for into a call to a worker. An outside review had 3,840 sockets, spread over
all gateways, ask again and again for one empty leaf. That filled the queues of the leaf's two workers, every gateway's eight call slots waited
on those queues, and no desk finished a board in 95 s.

**How it got past.** Every queue had a limit, and the limits protected the rounds, which is all that the tests asked. The one test with hostile
readers had 300 that read nothing, at a single gateway, and gave the desk two minutes. The list of limits even said that readers can slow each
other down. Nobody had worked out by how much.

## The design

Each gateway downloads each committed board once, and serves it from its own disk ([design](../docs/design.md#the-path-of-a-knock)).
The alternatives in this section were weighed on paper only.

- **A cache that is filled on demand** is smaller, but a reader who cycles through a day of boards still reaches the workers.
- **Memory instead of a disk** would hold half of one board in a full flood of knocks (192 MB), and a quarter of a calm day.
- **Every board on every gateway, and nothing more,** would cut the time for which boards survive a full flood from nearly three hours to five
  minutes. So each board has two home gateways, which evict it last.
- **No limit on readers** needs no eviction, but memory and a desk's wait then both grow with the attacker's sockets.
- **Refusing readers when full** lets idle connections keep desks out. The gateway instead ends the reader that has gone the longest without progress.
- **Fair shares by address** would help against a small attacker. It was left out: desks that use Tor share their addresses with anyone.

## What failed

The first version (22df3e3) let a desk resume only at the start of a leaf. It passed in the simulation, and failed two attacks with real
processes. The first guess was that the gateway's queue was short of processor time. A trace of the desks showed something else: with 1,500 new
connections a second at each gateway, most connections lasted under a second, and ended in the middle of a leaf of 48 kB. The desk threw that part
away, and began the leaf again. Now a Fetch names a box, and the desk keeps every whole box (2416946). The same commit shortened the wait before
a desk reconnects. The test's attacks and limits stayed the same.

## Measured

`e2e.TestHostileReadersCannotStarveADesk` with `-long`: real processes, two gateways, 30 s rounds, and boards of 1,500 boxes in 60 pages. Servers,
attacker and five desks shared five cores of a busy machine, over loopback. Each column is one run. A cell is the time from the deadline until
the slowest desk had its board.

| hostile readers | before; 3,840 sockets | 22df3e3; 3,840 | 2416946; 3,840 | 2416946; 15,360 |
|---|---|---|---|---|
| none | 1.6 s | 1.4 s | 1.5 s | 1.6 s |
| asking for an empty leaf | no desk in 30 s | 3.4 s | 2.6 s | 1.8 s |
| never reading | no desk in 30 s | 18.0 s | 9.0 s | 13.8 s |
| reading 4 kB a second | no desk in 30 s | 1.5 s | 1.5 s | 9.7 s |
| reconnecting | no desk in 30 s | over 30 s | 10.6 s | 13.8 s |
| taking all bandwidth | no desk in 30 s | over 30 s | 7.1 s | 7.6 s |
| most growth of a gateway | 20 MB | 67 MB | 70 MB | 57 MB |
| most growth of a worker | 32 MB | 30 MB | 27 MB | 30 MB |

Every round committed in all four runs. With only two gateways, the old code probably fails here because it keeps evicting the desks, and not at
the workers' queues: its workers were no busier than the new code's. The review's 120 gateways were not run again.

- The test of the same name in the simulation counts the gateways' calls to workers for one board: 11,698 before, and now 180, which is one for each
  of 60 pages at each of three gateways.
- `workloads/knock-flood.toml` with 30,000 clients, real gateways and 15 s rounds, one run each. The last of 20 desks had its board 3.1 s after the
  deadline before, and 1.7 s now. The last reply took 0.77 s and 0.73 s. The gateways together ended at 1,151 MB and 1,208 MB.
- 100 simulated schedules of faults: no violation.

Not measured: long links or Tor, on which each reconnection costs a desk more; a flood of knocks and hostile readers together; a full-size flood,
in which 120 gateways download 23 GB a round between them. The times in the documents for a gateway's catching up are calculated.
