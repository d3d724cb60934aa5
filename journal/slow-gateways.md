# A slow gateway sends its clients away

## The problem

[The probe](slow-machines.md) took a slow worker's work away, but not its gateway's clients. On the scale model of 10,000,000 clients, one machine of each position with a quarter of its link aborted its first round. The next two took 25.3 and 22.0 s, against a calm 10.8.

## What we built

- **The intake record names the gateways on slow machines** (`replica/slow.go`), as long as the others' quotas cover the capacity.
- **Such a gateway answers *elsewhere*** to every upload, request for keys and greeting (`gateway/slow.go`). Clients already knew what to do: they repeat the upload at their next gateway, and try home again with backoff.
  In the last tenth of the period it takes uploads after all, so a client that is late, or has no other connection, keeps its round.
- **The shards stay even** (`relay/shards.go`). The other gateways name the slow one's shard if a spare has it. For eight rounds afterwards, the gateway names all shards alike, so it does not matter how many clients have returned.
- **The probe also serves the round that is about to start** (`replica/ratings.go`). It ends 3.5 s before a deadline, but counted only for the round after. A crippling worker is now ejected at once, and its backup workers take over as for a dead one.

## Choices

**No weights.** Our first design put a weight in each Answer, against which the client would draw a number. A client would have learnt the weight with its upload, and so moved one round later than a refusal moves it.
Weights also gain little: a quarter of a gateway among nine takes 3% off the others' load, and under 1% among thirty (calculated). Sending everybody away needs no change of protocol, and no draw that an observer could follow.

**No ranges by speed.** With a spare, the second round's steps end when a calm round's do, so weighted ranges have nothing to gain. Without one, five machines do the work of six. The simulator's rounds then took 14.0 s against 10.8, where perfect weights would give about 12.3 (calculated).

**Ejection, and not a later roster.** A roster that followed the probe would give the pieces to the spare, and not to a backup worker that has its own. But it would put a ledger write and a wait for silent workers into the last 3 s before the deadline. Ejection was there already, and a wrong one cancels no call.

**Not a probe at the roll call.** The workloads' faults begin 22 s before a deadline, so it would have caught them all. It would have missed any fault that began 3 s later.

**Hedged claims stay.** The slow gateway still sends second copies, late. They matter only to a client that has lost its first.

## The probe in position 1

We first used the same verdicts in every position, and the scale model's fourth round took 23.8 s. The probes' times showed why ([bug 541](bugs/bug-541-the-probe-misjudges-busy-machines.md)). The probe runs as the last uploads and the hedged claims arrive, so it measures the capacity that they leave.

| time to fetch a full shard, in position 1 | s |
|---|--:|
| an idle machine | 1.1 |
| a healthy machine under the full load | 1.2 to 2.5 |
| the same, while a late round's outcomes leave | 3 to 14 |
| a quarter of a link, under the full load | over 180 |
| the same, once it has no work | 5 to 26, and over 180 while it refuses its clients |

So a busy slow machine is easy to find, and the ratios can be high: 2.5 and 6, in place of 1.5 and 3. But a machine that has been relieved can look better than its busy peers. It is therefore compared with the best median of the last 24 probes, and gets work again within 1.3 times that.
When the median worker needs a fifth of a period for a shard, the position is overloaded, and no further machine is taken away. Before that rule, one simulated round lost three healthy machines, and took 21.5 s.

We rejected a probe at a quiet time, because no time is quiet after a slow round. The interfaces' counters would show the other traffic, but not the other use of the cores.

## The probe's cost

In `workloads/calm.toml`, the servers took 18.2 CPU-seconds a round with the probe and 16.9 without, in one pair of runs side by side. That network has no spare, so only a crippling worker could be left out.
Without a spare, a worker now tries an eighth of each sample first, and goes on only if a shard would take it a fiftieth of a period. With a spare it takes the whole sample, because a small one hides a quota on its cores.

## Measurements

On the scale model, with a quarter of a link in each position, the first round committed at 11.2 s and took 21.3. The next two took 9.8 and 9.9 s, and the calm one 10.9. That was one run.

## What is left

- In the simulator, the first round with a quarter of a link in position 1 aborted in 2 of 20 runs.
- A machine that turns slow after the probe is waited for in that round, which can abort. That is a window of about 8 s in each period, and was one of 40 s.
- The first round's replies are still late, since the slow gateway has accepted their uploads.
- A gateway is judged by the worker on its machine. One that has a machine to itself is not measured.
- A datagram client that can reach only the slow gateway may miss rounds until it uses TLS.
