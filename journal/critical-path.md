# Where a round's time goes on separate machines

## The problem

With 2,000,000 clients on 15 machines a position, a round committed 3.6 to 4.1 s after its deadline. Light needs 0.16 s, and the decryption about 0.3 s.
We did not know what took the rest, and had guessed at sorting, hashing and the ledger.

## How we found out

A build that is not committed wrote a line at the end of each step of each worker, with the time, the process's CPU time and its page faults. It ran at a fifth of the size, with the full load on each machine:
400,000 mixed clients and 60,000 noise onions, with 80 ms between positions. The workers were restarted with other settings while the load went on, and the first two rounds after each restart were left out. So each figure is from four or five rounds.

**The guesses were wrong.** A ledger write takes 10 to 20 ms, and no step of `mix` takes more than 60 ms. Nearly everything else is a transfer. The machines' network is a tunnel that one thread serves.
A bare TCP program moved 32 MB between machines of one site in 0.08 to 0.15 s, and over the long link in 0.22 to 0.35 s. The same thread passes at most about 220,000 small packets a second, and half that many when each is answered.
A round has four long transfers, seven inside positions, and one packet for each client. **So the time follows the load on each machine's network, and not on its cores.**

## What was tried

| option | result | kept? |
|---|---|---|
| 3 machines of 8 cores a position, so 133,000 clients each | the best rounds committed at 2.9 to 3.1 s | no |
| **6 machines of 4 cores, so 67,000 clients each** | **1.90 to 1.97 s,** and one round at 2.31 | yes: it is what we recommend |
| two shards for each worker | one run, spoilt by an overloaded start. It doubles the connections, but not the machine's network | no |
| `pace_mbit` of 1,500 or 2,500 in place of 1,000 | 2.04 to 2.18 s, and 1.95 to 2.24 s. Some paths carry only about 700 Mbit/s, and lose the end of a faster burst | no |
| no pace inside a position | the reply table's transfer took 0.11 s with it and without | no |
| a least retransmission timeout of 40 ms (`TCP_RTO_MIN_US`) | 2.04 to 2.76 s, in a run that also had huge pages | later, [at full size](#at-full-size) |
| one long transfer to train each new connection | bare TCP, 10 MB: 0.16 to 0.21 s trained, and 0.16 to 0.22 s not | no |
| four or eight connections for each piece | bare TCP, 10 MB: 0.14 to 0.25 s, and more outliers. A cold transfer gains 0.1 s | no |
| huge pages for the heap (58bfefa, removed in f5167d5) | a tenth of the page faults, but more system time. On one machine 2.11 to 2.44 s, against 2.06 to 2.23 | no |
| **memory fetched before the deadline, and a ballast** (87be758) | on one machine 1.83 to 2.12 s, against 2.06 to 2.22; see below | yes |

**BBR was a wrong guess too.** A piece fits into one round trip, so we reasoned that BBR could never measure the link's real speed, and that training would help. It did not.

**A short period misleads.** The first runs used 10 s to save time. Every second round then lost 0.3 s on each long link, which fits BBR's pause to measure the round trip every 10 s.
And the clients' claims, which wait at most a fifth of a period, came in the middle of the round and filled position 1's network. Neither happened at 20 s.

**An overloaded start misleads as well.** Three early runs gave the clients 10 s to connect, where the load machines needed over 30. Two reported violations, and their details were not kept.
Our script had killed their servers while clients were still claiming, which would show as *no outcome*. The third, whose servers were left running, had none, but its TLS clients waited up to 45 s.
We blamed the script alone. A later run showed [a real defect](client-second-pass.md) with the same symptoms.

## At full size

With 30 machines a position the median transfer was as fast as at a fifth of the size, but the commit came at 2.7 to 3.2 s and not 1.9. Each step waits for the slowest of 30, and about a tenth of the long transfers were late by 0.05 to 0.9 s.
The settings were changed during [the run](version-5-runs.md#on-separate-machines), so each row below includes those above it.

| | rounds | commit: best, median, worst, s |
|---|---|---|
| `pace_mbit = 900` | 7 | 2.70, 2.93, 3.18 |
| 600 at positions 2 and 3 | 8 | 2.45, 2.76, 3.21 |
| 700 at position 1, where gateways are answered only after the sync, and a retransmission waits 40 ms (41f6e00) | 14 | **2.05, 2.34, 2.91** |

The last row has three changes at once, so we do not know each one's share. The slowest reply table had taken about 0.45 s to reach its second worker, and now takes 0.25. Positions 2 and 3 get the shorter timeout too, and were not measured with it at this size.

**Worth trying next:** when a long transfer stalls, ask the same worker for the rest on a second, warm connection. A backup worker must compute the piece first, and so helps only after a second.
*Later:* that lost to [loss probes](tail-loss.md).

## The heap

The trace showed about 30 garbage collections and 15,000 page faults in each worker during a round. In a profile at 400,000 clients, collecting was a fifth of the workers' CPU time.
Both come from [collecting at 30% growth](worker-heap.md) a heap that starts each round nearly empty. Huge pages did not help, probably because on a virtual machine the cost is in getting the memory back from the host.

A worker now allocates and touches what the last round needed during the three seconds before the deadline, and frees it at the deadline. A ballast of 128 MB, which is never written, spaces the collections out.
With 350,000 clients and `--direct` on six cores, two at a time, five rounds each:

| | seconds until 99.9% | CPU-seconds a round | GB |
|---|---|---|---|
| before | 2.17, 2.18, 2.22, 2.10, 2.06 | 17.7 | 2.57 |
| the ballast alone | 2.17, 2.07, 2.05, 1.90, 2.23; and 2.11, 2.01, 2.03, 2.00, 2.18 | 17.0, 17.3 | 2.91 |
| both | 2.12, 2.05, 2.00, 1.83, 2.09 | 17.2 | 2.82 |

In one more pair of runs, other work on the machine made two rounds of each take 3 to 5 s. The gain is about 5%, which is not much more than the scatter.

Reusing buffers from round to round would avoid the faults altogether. It was not built: a neighbour can keep an answer unsent for two minutes by not reading it, and would then be sent a later round's secrets.

## Only reasoned about

- **Merging cells while they arrive,** so that the output starts to leave earlier. An attacker who delays one cell would see how much output waits for it, and so learn which output onions came from that shard.
- **Scattering most of position 1's input before the deadline.** It needs a second input record, to save under 0.1 s.
- **One jitter at position 3 in place of three,** which would save 0.13 s. The transfers between the three steps are visible, so each step needs its own.
