# Datagram gateways on separate machines

With a TLS connection for each client, two things failed at full size. When most clients uploaded in the last two seconds, about 600,000 on-time
onions were left out and latency rose to 14.5 s. When everyone reconnected, 167,000 were left out. [Tickets and datagrams](tickets-and-datagrams.md)
were meant to cure both, but had run only on loopback. These were the goals:

- **A burst.** When three quarters upload in the last two seconds, 99.9% of those sent at least 0.5 s before the deadline get in, no late one does, and latency rises by at most 1.5 s.
- **New addresses.** When every client changes its address 10 s before the deadline, 99.9% are in that same round.

The first full-size run missed the first goal. After a fix the second run met both, with the same workload, machines and settings.

## Conditions

`deaddrop-lab fleet` ran [deadline.toml](../workloads/deadline.toml): 2,000,000 clients, a tenth of them on TLS, noise of 300,000, and a 30 s period, with the default
uneven conversations and 2,000 knocks a round. After two rounds of warm-up come three ordinary rounds, three bursts and three changes of address, with an ordinary round between any two trials.

Position 1 had 15 virtual machines of 8 cores, with one gateway each. The other positions had 15 of 4 cores, and 12 machines of 8 cores held the clients. All were AMD EPYC with IFMA.
Round trips between positions were 80 ms. Nothing was added between clients and gateways. Such machines differ up to twofold in speed, and their network is a tunnel that uses their own cores. Its MTU was 60,000,
which helps the servers' transfers but not the clients' datagrams. The kernel settings were those of [earlier-runs](earlier-runs.md#on-separate-machines), and the list of hosts had:

```toml
connect = "55s"
pace_mbit = 1000
pace_writes = 14000
pace_datagrams = 130000
```

A load machine's clients share its IP address, so a datagram client's change of address is a change of port, which is equally unproved to a gateway. A TLS client's connection is reset.

## Every run

The small runs had 533,000 clients on four machines a position, which is the same load for each gateway. Their four rounds were ordinary, a burst, new addresses, and a burst.
No run had a violation, so no late upload got in, to within the 11 ms by which the checker could compare the clocks. Every round committed. Latency is the 99.9th percentile, and each figure is from the worst round.

| run | commit | ordinary latency, s | burst: got in | burst: latency, s | new addresses: got in | result |
|---|---|---|---|---|---|---|
| small, no pace | ef37c3b | 6.24 | 100% | 7.48 | 100% | [replies were lost](../docs/data/deadline-small-unpaced.json) |
| small, four different paces | b9fc519 | 4.53 | 100% | 4.84 | 100% | [met](../docs/data/deadline-small-paced.json) |
| full size | 4da2e64 | 5.46 | **99.29%** | **6.57** | 100% | [**missed**](../docs/data/deadline-failed.json) |
| full size | 429b984 | 4.85 | 100% | 5.35 | 100% | [met](../docs/data/deadline.json) |

## The last run

All 27,941,203 replies were checked. All 27,495,220 honest uploads that were sent at least 0.1 s before their deadline got in. CPU is the processes' own, without the tunnels.

| rounds | traffic | median, s | 99.9%, s | all servers' CPU, s | the gateways' part, s |
|---|---|---|---|---|---|
| 1, 2, 3 | ordinary | 3.36, 3.37, 3.34 | 4.85, 4.77, 4.74 | 263 to 267 | 118 to 120 |
| 4, 6, 8 | a burst | 3.54, 3.91, 3.63 | 4.99, **5.35**, 5.03 | 286 to 291 | 130 to 133 |
| 5, 7, 9 | ordinary | 3.32, 3.76, 3.86 | 4.79, 5.06, 5.27 | 273 to 278 | 127 to 129 |
| 10, 12, 14 | new addresses | 4.39, 3.81, 4.20 | **7.47**, 5.40, 5.70 | 482 to 487 | 329 to 339 |
| 11, 13 | ordinary | 3.49, 3.78 | 4.96, 5.30 | 333 to 334 | 183 to 185 |

The worst burst was 0.61 s slower than the best ordinary round. The servers' peaks of memory added up to 20.6 GB by round 3, of which 4.1 GB were the gateways'. By the end they were 23.3 and 5.5 GB.
With TLS alone, on machines of the same sizes, a round had cost 618 CPU-seconds and 107 GB; that run had longer round trips, and its mean includes its bad rounds.

## What failed, and why

**Replies overflowed the interface** (first small run). A gateway sent its 120,000 outcomes in under half a second, and the interface dropped up to a quarter of them, without any error for the sender.
The second copies were just as bursty. A client that lost both waited until 6 s after the deadline to ask. Loopback has no queue to overflow, so no earlier test could show this.
The new setting `pace_datagrams` limits the rate, and repeats use only what first copies leave of it (b9fc519). The second small run gave each gateway its own pace:

| datagrams a second | no limit | 70,000 | 100,000 | 130,000 | 170,000 |
|---|---|---|---|---|---|
| last outcome of the ordinary round, s | 7.52 | 4.55 | 4.06 | 3.79 | 3.61 |

None of the four dropped an outcome in the measured rounds that we looked at, the first three. We chose 130,000, at which a gateway's datagrams take as long as its TLS writes. At full size it still dropped a few, which the repeats covered.

**Everyone claimed in the first full round** (both small runs, in the warm-up). The rounds before it had been empty and quick, so the gateways told clients to ask early.
In the first run each client claimed nearly three times, and the last reply took 12.8 s. Empty rounds no longer count towards that estimate (4da2e64), and no datagram client of the last run claimed in its warm-up.

**Repeats doubled the burst** (first full-size run). A batch of uploads waited for a quarter of the time left, even when it was already full, and a client repeats its upload after a third.
The margin was thus a twelfth, or 80 ms with a second left. On loopback and on four machines that was enough. On fifteen it was not, and clients repeated uploads that had not been lost.
The repeats saturated the tunnels of the slower load machines, one of which dropped 81,000 packets in one burst. That lost real uploads, and delayed others past the deadline.
A batch's 4,096 receipts also left at once, and overflowed the gateway's queue of 2,000 packets, which the position's own calls share.

Now a full batch goes at once, any other waits for an eighth of the time left (at least 25 ms), and receipts keep to the pace (429b984). We made the three changes together, so we cannot say what each gained.

| in the three bursts | before | after |
|---|---|---|
| got in, of those sent 0.5 s before the deadline | 99.29, 99.52, 99.47% | 100% each |
| left out, of those sent 0.1 s before it | 71,386, 48,346, 48,194 | none |
| datagram uploads repeated | about 630,000 in the first | 405, 452, 6,071 |
| median wait for a receipt, on the worst load machine | 0.41 to 0.43 s | 0.12 to 0.15 s |
| first outcome, s after the deadline | 4.2 to 4.6 | 3.0 to 3.3 |
| latency above the best of the first three rounds | up to 1.69 s | up to 0.61 s |

The drops were mostly on the load machines, whose clients share an uplink as real ones do not. More load machines might therefore have passed the test, and we did not try that: a client
with a 100 ms round trip would have repeated needlessly on any network. We had expected trouble from the handshakes at the start, the receive buffers and the limit on unconfirmed uploads. None of them cost a round.

## What remains

- **After a change of address, the reply is slow.** A client that uploaded before the change has its outcome sent to the old address, and asks after 6 to 7.5 s. The goal was only that it gets in.
- **One change of address costs 32 rounds of extra claims.** The last run's client takes it as the sign of a forgetful NAT ([lost-replies.md](lost-replies.md)). So every datagram client claimed in rounds 11 and 13, which cost the
  gateways 55 CPU-seconds a round. For the same reason rounds 12 and 14 were quicker than round 10. The first full-size run lacked this, and took 7.52 s in all three.
- **Ordinary rounds are at the edge of the 5 s aim,** and three of the eight missed it. The first outcome comes at 2.7 to 3.3 s, and the pace adds 0.9 s. In the first full-size run most of the rest came from single pairs of gateway and load machine,
  whose datagrams arrived together about a second late. We take that for a stall in the tunnel, and did not confirm it.
- **A gateway uses 60 µs for each client and round,** over both transports. We did not profile it on these machines. A new TLS connection for 200,000 clients roughly accounts for the rest in rounds 10, 12 and 14.
- **A round that is much slower than the last few still makes everyone claim at once.** Only the case of empty rounds is fixed.
- Each full-size version ran once. Not run at this size: loss or delay on the clients' links, faults, and an MTU of 1,500.
