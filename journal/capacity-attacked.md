# The probe, the steering, the pace and protocol 7 under attack

**The problem.** Since the third release, [a probe](slow-machines.md) moves work, [a slow gateway](slow-gateways.md) sends its clients away, [outcomes](lost-zone.md) have an order and [a pace](one-pace.md), [one controller](one-overload-controller.md) sheds clients,
Outcomes carry a share, and gateways take [WebSockets](websockets.md). A model that wrote none of this checked each against the design's invariants and the promises. A verdict rests on reading, unless it names a test or a run.

## What broke

| bug | attack | result |
|---|---|---|
| [680](bugs/bug-680-a-stolen-backup-silences-clients.md) | A stolen backup gateway chooses the share in an Outcome. | A chosen client of an honest gateway lost 29 of 40 rounds, or sent 37 long requests in a period. Fixed. |
| [681](bugs/bug-681-claims-stop-second-copies.md) | Strangers invent claims faster than the pace. | No second copy left, and no round's table was freed. Fixed. |

## Can anything depend on who talks, or on the noise's split?

| what the adversary sees | verdict |
|---|---|
| A probe's times, and so the roster, the slow gateways, `status` and the metrics | No. The samples are zeros, and their size follows from the edition. A part that meets noise being made reports nothing, and making noise takes the same time whatever its split. No caller can start a round's mixing before its scheduled start, and a round stays on the worker's list until its steps have stopped. |
| Whether a probe ran | It shows when the mixing stopped, to a millisecond or so. At position 3 that moment has a jitter of its own. |
| The time of a fetch from a peer that is still mixing | It shows that the peer is busy, as any call to it does. [The privacy guide](../docs/privacy.md#timing-at-the-servers) already leaves that unbounded. |
| The order of outcomes and claims | No. It follows from the chain's serial and the round, and not from the onion or the reply. |
| The pace, E, S and the share | No. Their inputs are counts of requests, the kernel's queue, processor time, and each round's latency and number of uploads. |
| What a client does with an Outcome's share | No. It reads the share before the reply is opened, and any request waits for the end of the hold. The tag that authenticates the share is position 1's, which holds whatever the reply contains. |

## Can one thief or a flood steer or shed chosen clients?

| attacker | verdict |
|---|---|
| A stolen gateway, by its load reports | No. The position takes the upper median, and a gateway follows a majority of the replicas. |
| A stolen gateway, by an Outcome | Yes, until bug 680 was fixed. It can still cost some rounds to a client that never heard that its onion was accepted. |
| A stolen worker, by its probe's result | It can have itself left out. It can frame one neighbour only while the other worker that times that link is down, which costs what a dead worker does. |
| A flood at a machine | It moves all of that gateway's clients, each to the next of its own order, and cannot choose among them. |
| A flood only during the probe | **This is new, and is not fixed.** Filling a link for about a second in each period takes that machine out of the rounds, where it used to take a lasting flood. Over half of the workers, and enough gateways for the capacity, always remain. |
| A web page | **This is new too.** The port takes any origin, so a page can make its visitors' browsers connect, from as many prefixes as it has visitors. That is the wide flood which [the draw](fair-draw.md) already cannot tell from clients. A list of origins would stop it, and would need an edition for each newsroom's site. |

## Can an accepted onion end without its outcome?

We found no way. *Elsewhere* is never final, and a repeat of an accepted upload is recognised before a slow gateway refuses it. A second copy that is left out is marked as sent, so the next claim for it is looked up.
Under bug 681 a claim for an unsent second copy was ignored at that gateway, but a third one would have answered it.

## Runs on real processes

Each had six machines a position with five shards, 1% loss, duplicated datagrams, a tenth of the clients on WebSockets, and the test bed's checker. All four had no violation, no aborted round, and no accepted onion without its outcome.
They ran on one or two cores of a busy host, so they say nothing about speed.

| clients, and period | faults | replies checked | clients in the worst round |
|---|---|--:|--:|
| 3,000, 10 s | machines that ran a twentieth of the time, a paused zone, a killed leader, and a zone that lost its disks at a commit | 48,000 | 100% |
| 1,200, 12 s | such a worker, a flood of three times the capacity, a gateway killed 0.6 s before a deadline, and a zone paused during the flood | 46,070 | 99.9% |
| 2,400, 12 s; two runs | a machine with a 25th of its link, and during that a killed gateway, a flood and a zone paused 3.6 s before a deadline | 49,174 and 44,370 | 98.9 and 98.8% |

In the second run the gateways' uploads stayed even, so a shard of that size was too small for the probe to act on. The last run read the same metric, and the slow gateway's uploads fell from 400 to none. The other two did not record it.
The uploads that missed the last runs' worst round were told so.

## The changes that followed

These were only read, except for the last.

| change | verdict |
|---|---|
| [The late roster](late-roster.md) | A prefetched log counts only if it matches the input record, so a round still has one input. The probe now reads its interface's counts, which anybody on the link knows. |
| [Stripes](stripes.md) | Their lengths follow from the answer's. The tap of the tests of privacy refuses them, so those tests do not see a striped transfer. |
| Handshakes that give way | Their speed shows when a machine of position 1 is busy. Its work follows from public lengths. |
| [Refusals in a jam](narrow-links.md) | They came before the draw, so a flood that congested most links displaced honest clients ([bug 682](bugs/bug-682-a-jam-favours-a-flood.md)). That was tested, and is fixed for a flood from few prefixes. |
