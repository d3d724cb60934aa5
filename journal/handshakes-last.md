# Handshakes come last

## The problem

When all clients lose their connections and addresses at a deadline, `workloads/scale/storm.toml` took 18.1 s, against a limit of 15. We had put that down to the gateways' cores. Cold starts left clients out for rounds.
Handshakes had no place in [the pace's order](one-pace.md). An overloaded gateway gave them fixed shares of at most one core, by a table of their costs, and any other gave them all that they asked for.

## What the traces showed

We counted each gateway's requests and responses by kind, for every second.

| where | finding |
|---|---|
| the storm, on the scale model | The handshakes ended at 10 s, and the cores were idle from 13 s. The tail was 6% of the datagram clients, whose first claims had been dropped ([bug 665](bugs/bug-665-claims-before-the-commit-are-left-out.md)). The handshakes delayed the commit by 1.2 s |
| a cold start, in the simulator | Clients ignored late keys, and dialled ([bug 666](bugs/bug-666-late-keys-are-ignored.md)). TLS handshakes took twenty times the time of those by datagram |
| `cold-starved`, on the scale model | A Hello could wait for 5 s, and its client sends the next after 2. One gateway got 61,088 Hellos and opened 24,565, for 22,500 clients |
| a lost zone, on six real machines a position | The survivors' cores were full for 10 s, which is about 1.6 ms for each TLS handshake. Half of that was the kernel's. The steps from position 2's replies to the commit took 3.3 s in place of 0.9 |

## The choice

One rule serves both transports (`connlimit.GiveWay`, `Gateway.pressed`). After each piece of work, handshakes wait while something more urgent does, but no longer than leaves them an eighth of a core.
That limit goes by the work's time on the clock, so it needs no table of costs, and follows a quota. More urgent are requests that queue, Answers to uploads, first copies, and a starved gateway's claims.

**The round's own transfers belong to another process.** So from a deadline until the commit, handshakes also wait while the machine has more runnable threads than cores.

| option | why not |
|---|---|
| No handshakes until the commit | Displaced TLS clients need one for their replies, and position 1's cores are idle for most of a round |
| A lower priority for the gateway | It would slow the outcomes too, and [gained nothing](thirty-machines.md#a-lost-zone-on-six-machines) |
| Threads of the lowest priority, only for handshakes | Such a thread can be left without a core while Go's collector waits for it. Only by reasoning |
| Resting when a turn took longer than usual | Under a quota, handshakes cause that themselves. Only by reasoning |

The count of threads is the host's, so a gateway that may use only some of the cores does without it. The scale model therefore does not test it.
In one run it was in use by mistake, on a host that was always busy. The commit then came 0.45 s later than in the calm round, and the last TLS client had its reply at 14.2 s in place of 11.3.

The other changes are these.

- A Hello waits for at most as long as its client does.
- A client that gets keys but no Welcome backs off to two periods in place of half a period, and dials after four to eight periods in place of one or two. The cost falls on a path that drops datagrams of 1,157 bytes and passes those of 711.
- A TLS handshake waits for its turn before `crypto/tls` has grown its stack, and the gateway acknowledges the client's next three messages together. `streams.BenchmarkPacketsInAStorm` counts 14.0 packets in place of 16.0.
- A client that has claimed on a new connection does not claim again to check it.

## What each change gains

These are the percent of the clients in the first six rounds of the simulator's cold start (`-run GatewaysCarryWhatFits -loads 1 -cold`), in one run each.
The simulator's TLS handshakes do not give way, as a real gateway's have long done. For the last three rows we made them wait while handshakes by datagram queued.

| | percent in |
|---|---|
| before | 8, 15, 25, 36, 45, 59 |
| the gateway's rule, with waits that did not end early | 8, 16, 23, 30, 36, 45 |
| and the client's changes | 11, 19, 25, 33, 42, 47 |
| before, with TLS giving way | 12, 23, 31, 42, 53, 67 |
| **all changes** | **14, 26, 38, 53, 68, 83** |
| and Hellos give way to KeyQuerys | 5, 16, 27, 42, 58, 70 |

At a load of 2, the sixth round had 24% before and 30% with all changes.

On the scale model, each row is one run on five cores of a busy host, with no violation. The storm is the one at a deadline.

| | before | after |
|---|--:|--:|
| `storm`: the round's latency, s | 18.5 | 15.0 |
| its last TLS client, s | 11.3 | 6.7 |
| its commit, after a calm round's, s | 1.2 | 0.4 |
| a gateway's time for a TLS client's return, ms | 0.85 | 0.55 |
| `cold-starved`: in the first round, and its latency | 88%, 11.0 s | 99.999%, 7.9 s |
| one gateway's Hellos: received, and opened | 61,088, 24,565 | 30,292, 22,648 |
| `cold`: the same round | 100%, 8.7 s | 100%, 9.0 s |

The rows of `cold-starved` lack the cheaper TLS handshake. `crowd` took at most 6.2 s, with every due client in. `zone-loss` took 12.5 and 12.4 s, and its first figure is void, since the host had no idle core.

Commits ae9dbb9e and 44554e68 then ran alternately, three times each, with four workloads at once on a 32-core EPYC that ran nothing else. Its cores were slower, so a calm round took 10.1 to 11.5 s. No run had a violation.

| | before | after |
|---|---|---|
| `storm`, s | 19.2, 21.2, 18.8 | 18.3, 18.7, 18.3 |
| `cold-starved`: percent in the first round | 56, 82, 76 | 90, 93, 99 |
| and in the second | 65, 100, 91 | 100, 100, 100 |
| its slower round of the two, s | 22.0, 13.3, 29.3 | 13.2, 14.7, 13.8 |
| `cold`: its slower round of two, with all in, s | 12.4, 11.5, 12.3 | 11.7, 12.3, 11.7 |
| `zone-loss`: its slowest round, s | 12.9, 12.9, 13.2 | 13.2, 13.0, 13.2 |

**On six real machines a position,** with 1,000,000 clients, a lost zone took 17.0 s in place of 21.2, in one run each. The second run also had other changes to the pace and the transfers, and lacked the cheaper TLS handshake.
The steps from position 2's replies to the commit took 1.4 s in place of 3.3, and 99.9% of the datagram clients had their replies by 11.6 s.

## What is still missed

- **The storm takes 7.5 s more than a calm round,** so 15.01 s in two runs on the faster host, and over 18 on the slower. The last claim is due at E + 2 S, and the gateways are idle for much of that window.
- **The real lost zone's tail is its TLS handshakes,** which ended at 18 s. Before the commit, the rule left a quarter to two fifths of the cores idle, so it may give way too readily. A threshold of one and a half threads a core was not run.
  A handshake's profile is flat: a third is arithmetic in `crypto/tls`, and a sixth is the collector. A spare connection to another zone, made in advance, would remove that storm, but double the connections. It was not built.
- **Clients that have a ticket and hear nothing still dial,** and those that are shed still have [no common budget](patient-clients.md#what-was-tried-and-not-kept) for their requests.
- **An arrival** was not measured again. Its [limit with this wire format](cheap-arrivals.md#what-is-left-and-its-limit) is above the goal.
- **The code is longer,** by 134 lines.

## What failed

- **Answering KeyQuerys first,** in the last row. It calls off more dials, but begins handshakes that nobody finishes.
- **A shorter window for claims.** A storm now ends with that window, at E + 2 S. Making it a tenth shorter gained 0.85 s. But in the model of a full machine, it cost two of three late rounds 1.0 and 1.4 s, and late rounds are the commoner case.
