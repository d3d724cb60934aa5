# A desk with 5,000 conversations

The code was added in ead21b5e.

Nobody had timed a desk at its limit. `BenchmarkBigDesk` makes one: conversation n has 4 + 10,000/n messages, 108,000 in all, with three unread in each. Each mirror has 128 MiB.

These are whole commands, without a running chat, on four cores of a busy machine. The two versions ran alternately, three times each, on fresh copies of one store.

| seconds | before (3a81626d) | after |
|---|---|---|
| `inbox`, with new messages everywhere | 7.3, 6.6, 6.5 | 3.2, 3.0, 2.8 |
| `inbox` again | 2.8, 2.8, 2.9 | 2.0, 2.2, 2.0 |
| `export` of the longest conversation | 1.7, 1.5, 1.7 | 0.9, 1.1, 1.0 |
| `backup` | 3.3, 3.5, 3.4 | 1.9, 2.0, 1.9 |
| `restore` | 10.8, 10.5, 9.7 | 2.1, 2.3, 2.1 |
| `search` | there was no command | 1.0 (one run) |

We had expected search to be the worst. In an open store it takes 59 ms, and listing the contacts 11 ms. The worst were syncs.

| change | what it gains |
|---|---|
| A new store is synced once, and not twice for each record. Nobody can open it before its key is renamed. | all of `restore`'s gain |
| Showing messages writes nothing unless it starts a lifetime. | the first `inbox` took 3.9 s more than the second, and now 0.9 s more |
| Pages are decrypted, and contacts decoded, on every core. | opening: 1.6 s to 0.63 s |
| A backup is encoded and sealed in one buffer, while its key is stretched. | `Backup`: 1.3 s to 0.41 s |

The last two rows come from single runs of the benchmark, and other tests shared the cores during the earlier one, so they overstate the gain. Reading 64 pages at a time failed: the tests of read errors count reads by the page,
and fresh large buffers seemed to slow the race detector.

## A flood's knocks

Profiling the slowest test showed that a desk derived its public key twice for each knock, and ran two X25519 operations to find a key of low order. It now keeps the key, and makes three doublings.
`TestAFloodOfTipsDisplacesNoHonestOne`, unchanged, went from 24 s to 12 s. With the race detector it takes 74 s, where a full run had recorded 560 s.

`TestEveryMessageArrivesOrItsSenderIsTold` has no such hot spot. `TestAChangeOfPassphraseSurvivesACrash` spends its time in the race detector's checks of page buffers, and reusing those gained nothing that we could measure.

## What was left

`inbox --new` wrote one record after another, and a running desk rewrote all 5,000 parked contacts every ten minutes. [answers-on-the-device](answers-on-the-device.md#a-desk-at-its-limit) deals with both.
