# One pace that the gateway finds itself: a trial that is not merged

## The problem

A gateway has three ways to keep its responses from overflowing its machine. With `pace_datagrams` it keeps to that rate, and pauses when the interfaces' count of drops rises. Without it, outcomes wait while the kernel's queue is long.
So an operator has to know the machine's packet rate, and a gateway that has been given one cannot see a full queue. Its second copies of outcomes also take turns with the next round's Answers.

## What was built

One scheduler serves all responses that come in bulk, on both transports. The two settings remain as upper limits.

- **Priorities.** Immediate answers never wait. Answers to uploads and first copies take turns. Second copies get what is left. In the half of a period in which clients upload, they are left out if there is no room, or if requests are queueing.
- **The kernel's queue.** Every batch waits while the sockets have 128 KiB unsent. Only the first sender of each priority polls.
- **Drops.** A tunnel shows only a count of drops, which is read after every 256 responses. A rise pauses the responses for 20 ms, and multiplies the rate by the part that got through, between 0.25 and 0.8. Each response adds 0.25 a second to the rate. A floor keeps other programs' drops from stopping the outcomes.
- **Clients' claims** are spread by the time that the last round's outcomes waited, where they were spread by the operator's rate.

## Results

These are runs of [the scale model](scale-model.md), once each, with no violation. The times are until 99.9% had their replies, in seconds. The trial's program was an earlier form, which read the count of drops only if it had a limit.
The three runs at 1.25 times ran side by side on four cores, and **in their second round the host had only 0.3 of a core idle,** so trust the kind of result and not its digits.

| case | program | rounds | uploads in |
|---|---|---|---|
| 1.25 times what the links carry | today's, with the rates set | 14.6, 14.5, 14.3, 25.5, 27.9 | all, but 97% in the last |
| | today's, without them | aborted, aborted, 13.7, 14.3, 12.9 | 8% to 30% in those |
| | the trial, without them | 12.2, 10.7, 10.6, 10.3, 10.5 | all |
| 10,000,000, calm | the trial, without them | 8.3, 8.1 | all |

Today's program takes 8.3 s in the calm case, with the rates set. So **the trial needed no rate, and lost nothing by that.** A pair of calm runs side by side was void, since the host had no idle core.

In the simulator, this is the mean part of the uploads that got into the six rounds of a shortage. Each figure is one run.

| shortage | load | today's, with the rates set | the trial, with them | the trial, without them |
|---|---|---|---|---|
| gateways' cores | 1.25 | 73, 71, 74 | 74, 75, 75 | 77, 78, 78 |
| | 1.5 | 61, 60, 58 | 62, 62, 60 | 64, 65, 64 |
| | 2 | 31, 30, 30 | 30, 28, 30 | 42, 42, 43 |
| | 3 | 10, 11, 12 | 10, 10, 10 | 13, 13, 12 |
| links | 1.25 | 95, 92, 100 | 100, 100, 100 | 87, 100, 100 |
| | 1.5 | 86, 87, 84 | 86, 100, 86 | 99, 77, 91 |
| | 2 | 44, 32, 8 | **12, 9, 17** | **6, 10, 10** |
| | 3 | 6, 2, 5 | 4, 4, 4 | 3, 2, 2 |

On a fake clock, a gateway with no rate behind a tunnel of 40,000 packets a second lost 7% of its first round's outcomes, and next to none afterwards. Today's loses two thirds in every round.

## Why it is not merged

**It is worse at twice what the links carry.** We changed one thing at a time, with the rates set, at loads from 1.97 to 2.04. The runs fall into two groups, by whether clients learn a lower share in time, so they vary widely.

| variant | runs | mean part in |
|---|--:|--:|
| today's | 14 | 33% |
| the trial, with batches of one | 6 | 12% |
| that, and Answers do not wait for the kernel's queue | 6 | 11% |
| or nothing urgent waits for it | 6 | 12% |
| or urgent responses may fill three times as much of it | 6 | 14% |
| or the claims' spread ignores it | 6 | 10% |
| the trial, with immediate answers charged to the rate, as today | 8 | 18% |
| the trial, but nothing is left out of a round that aborted | 4 | 17% |
| that, and nothing while clients are shed | 4 | 14% |
| **the trial, but second copies only wait, and are never left out** | 12 | **28%** |

So leaving copies out does most of the harm. We have two guesses why, and tested neither. Many of those rows are not second copies, but the only claim of a client whose upload was lost, who then asks again. And a link that is relieved of them may no longer be reported as congested, so that nobody is shed.
Never leaving any out was as good at 1.5 times (100, 100, 70 and 100%). But [bug 311](bugs/bug-311-narrow-links-collapse-position-1.md) found the opposite on real processes, and has a test that demands it.

**It is not smaller.** It has one mechanism in place of three, but 15 more lines. About 30 of its lines only keep `pace_writes` working.

**Most tests of overload on real processes were not run with it.** One was, and so were three of floods. They passed, with the earlier form.

## What we learnt

- Which responses to leave out cannot be decided apart from whom to shed. Build this together with one controller for overload, and let it report the time that responses have waited as the sign of a full link.
- The simulator charges each datagram about 1,100 times, so one batch of 64 overflows its queue, and no short queue can be kept. With batches of one and no rates, the trial took 36, 42 and 28% at twice the links' load. That is today's figure, so a part of the loss above may be the simulator's.
- A count of drops that is read by time never notices a burst that is shorter than the interval. Our first form did that, and learnt nothing on a fake clock.
- The kernel's queue is seen only through the UDP sockets, so a gateway whose clients all use TLS has no sign of it. Polling it once a millisecond also allows only about 200,000 datagrams a second while the link is the limit.
- A request takes 1,280 bytes of a socket's buffer by one comment in package `udp`, and up to 2.3 kB by another. We did not resolve that, since it sizes the overload controller's queue and not the pace.

The code is in [trials/one-pace.patch](trials/one-pace.patch).
