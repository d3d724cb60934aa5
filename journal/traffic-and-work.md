# Keeping a client's traffic apart from its work

**Problem.** A review found three ways in which a client's timing depended on a secret. Each earlier review had found others, and each had been fixed by itself.

| how | what was measured |
|---|---|
| A corrupt position 1 withheld a round's keys from all lines of a desk, and released them with a board. The lines' saves queued at the disk, and a knock was one more write in that queue. | With 40 lines and syncs of 50 ms, the last upload came 4.1 s after the keys, or 4.2 s if the knock was for this desk |
| Someone on the link sent a bad TLS record just after an outcome, and timed the alert. The session held back its own frames at that time, but `crypto/tls` writes an alert by itself. | On one core, 272 µs for an idle client and 456 µs for a talking one |
| A line gave up an old round, and so closed a connection, as soon as a save had ended. | The gateway read the save's duration exactly |

In all three, the adversary chose when the client worked, and the wire showed when the work ended.

## Two independent defences

**The wire does not show when work ends.**

- A line's steps are fixed by the clock. Without keys at its moment it misses the round. A save that overruns moves the upload in steps of 1.5 s.
- Every dial, write, datagram and close passes a gate *below* TLS (`internal/device/quiet`). So the rule also covers alerts, handshakes, and whatever the session does in future.
  A line shuts its gate for 1.5 s before it composes a message or opens a reply.
- One line's connection can be used to time another line's work, or the desk's. So a messenger has a second gate, which is shut for 125 ms of every 500 ms. Its work on secrets starts only in the first half of that time.

**The work does not depend on secrets,** as far as that is affordable.

- A free line runs a dummy conversation through the same code, and saves it. A record of a contact that has a line is padded to three pages.
- A desk appends knocks to a log, with as many writes as if every box on the board had been one. Requests have no record of their own until the user touches them.
  For a board of 300 boxes, a desk wrote 6 pages in a round if none was for it, 8 if one was, and 610 if all were. Now the three are equal (`messenger.TestEveryBoardCausesTheSameWrites`).

## Options that were rejected without being built

| option | why not |
|---|---|
| Round every answer up to the next tick of a clock | The attacker aims the probe so that the work ends near a tick, and the secret then decides which tick it gets. The work has to *start* at a safe distance from the tick, which is what the slots do |
| Let any line's result hold all lines for 1.5 s | A thousand lines compose all through the round, so the gate would never open |
| One grid of slots for the whole network | All clients would send in step, and the edge of a slot would show a client's clock error, which links its runs. Slots count from the start of the run |
| Pad a board's write to a fixed number of knocks | An attacker fills the padding with knocks of its own, and sees whether Alice's spills over. The number of boxes is public and cannot be exceeded |

**Cost.** A quarter of a messenger's packets wait for up to 125 ms, and a message is shown up to 0.5 s later. A desk with 500 busy lines took 1.7 CPU-seconds a round where it took 1.2, and its store doubled to twice 64 MiB. That is one run of each, and includes other changes. Keys must come 4.5 s before a line's moment; they normally come a round earlier, with the previous upload's answer.

## The probe, before and after

`messenger.TestProbe` runs 120 real messengers on one core: 40 idle, 40 talking, and 40 whose partner is blocked. It sends each a bad TLS record 200 to 550 µs after an outcome, and times the first reaction, for ten rounds.
That is 400 probes for each scenario, as many as showed the leak. The figure is the chance that a talking client reacts later than an idle one, averaged over the four gaps. It is 0.50 ± 0.02 if they cannot be told apart.
Old and new code ran side by side, four times, on a shared machine.

| run | old | new | old, median delay at a gap of 200 µs, idle and talking | new |
|---|---|---|---|---|
| 1 | 0.65 | 0.49 | 674 and 811 µs | 1,501.3 and 1,501.2 ms |
| 2 | 0.66 | 0.53 | 579 and 783 µs | 1,501.3 and 1,501.2 ms |
| 3 | 0.68 | 0.49 | 609 and 812 µs | 1,501.1 and 1,501.0 ms |
| 4 | 0.63 | 0.49 | 721 and 950 µs | 1,500.9 and 1,500.7 ms |

Run 4 has version 3 of the client protocol on the new side, and a revised probe on both. Version 3 claims early over TLS, and the first probe took the answers to those claims for outcomes.
Its one run on version 3 gave 0.49 too, but with a third fewer samples, and with many of those aimed at nothing.

Among these four runs, the worst single gap gave 0.57 ± 0.04 with the new code, and 0.71 with the old. The probe measures a line's gate. The slots are tested only on a fake clock, and we have not measured how equal the work itself now is.

**A mistake on the way.** At first a line still called `Compose` in a round that it was about to miss. The miss was then reported before the knock was composed, so the knock stayed outstanding and used up a try.
`TestAKnockIsTriedThreeTimesUnasked` caught it.

## The two defences today

- *The clock decides when traffic leaves.* All network activity waits at a **gate** below TLS, which a line shuts for a twentieth of a period before it composes a message or opens a reply. A messenger also shuts it for a quarter of every sixtieth of a period, and works on results and knocks only then.
- *The work is nearly the same.* A free line runs a dummy conversation through the same code and the same padded saves, and every board of one size causes the same writes.
