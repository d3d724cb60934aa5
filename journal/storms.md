# Everyone at the door at once

*Later:* gateways now accept at once, and give handshakes their turns fairly among address prefixes, so that one address cannot fill the queue. A connection that has closed still takes no turn.

**Problem.** With 8 and 10 machines of 4 cores for 2,000,000 clients, the gateways drowned in connection attempts (full-size.md).

**Set-up.** The ratio of the 8 machines, on one core: four real gateways (`GOMAXPROCS=4`) with the rest of position 1, 62,000 real couriers
on three other cores, loopback, 30 s rounds. Everyone dials at the same instant, 3 s into a round; 69 s later, just before the uploads, all four
gateways are killed and started again. So that the clients are not the limit, they share one key share, check no certificate and upload
random bytes. That program was not kept. The code was 61c0842, with and without the changes; other work ran on the machine's other cores.

At a pace that it can bear, a connection costs a gateway 0.58 ms, and the gateways get nine tenths of the core. So the crowd needs about
40 s, and a few more for the rounds that go on meanwhile.

**What we saw** was a collapse that ends by itself: 3,000 were seated in the first 10 s, where 15,000 could have been, and the rate
came back only as the clients' patience doubled. We did not reproduce one that lasts. On the real machines each packet also cost the tunnel's time.

## The cause

A profile of 12 s of it has **an eighth of the gateways' time in answering hellos** (7% in the key exchange itself). The rest went on
attempts that were never answered: closing them 18%, reading and queueing them 25%, accepting them 8%, and their stacks and garbage.
The gateway accepted as fast as it could, and the handshakes got what was left. Each client tried six times.

We had guessed that handshakes were computed for clients who had left, or that seated clients were starved. It was little of either: that
eighth leaves no room for the first, and at most 167 left over an unanswered upload. But 3,700 to 5,200 **gave up their
seats of their own accord**, to go back to their first gateway.

## Options

One run each, of the first storm.

| | seated after 13 s | all seated | attempts |
|---|---|---|---|
| as it was | 3,300 | 67 s | 359,000 |
| A. wait for a turn before each accept, and peek for a hang-up before computing | 19,900 | 52 s | 287,000 |
| B. as A, but the new goroutine gives the turn back | 20,600 | | |
| C. as B, without the peek | 20,400 | | |
| D. as C, and nobody goes home within four periods of a timeout | 19,100 | 43 s | 253,000 |
| **E. as D, and a second timeout is never forgiven** | 18,100 | 41 s | 193,000 |

With `GOMAXPROCS=1`, A, B and C seated 20,400, 22,300 and 20,600. With eight busy loops on the core as well, and 80 ms added to each
handshake, 21 s seated 4,200 as it was, 16,000 with B and 14,500 with C. So the peek may be worth a tenth, which is as much as two runs differ,
and it needs code for each system. We left it out.

C is two lines. Accepting waits in the handshakes' queue, which therefore stays a few long. The rest wait in the kernel's queue
(`somaxconn`, here 4,096), and beyond that the kernel drops their SYNs. Giving the turn back in the new goroutine is for one processor, where a turn would
otherwise always look free. Seating more people sooner made going home worse (12,800 in A), hence D. E fixes a slip: a client that began in a
storm waited 3, 6, 3 and 6 s, where 3, 6, 12 and 24 were meant. None of this looks at whether a client talks.

Not tried: newest first, which does not make an attempt cheaper; a shorter kernel queue; and a sign of life before TLS, so that
clients could tell a busy gateway from a paused one and dial only once. That would change the protocol.

## Old and new, alternately

| three runs each | old | new |
|---|---|---|
| **everyone arrives:** seated after 10 s | 3,264; 3,097; 3,027 | 13,972; 15,154; 11,097 |
| half seated, s | 43; 49; 48 | 23; 22; 26 |
| all seated, s | 64; over 69; 69 | 41; 40; 45 |
| onions accepted in that round | 11,139; 7,721; 8,067 | 37,219; 38,742; 33,154 |
| and in the next | 53,137; 42,823; 44,442 | 62,000 each time |
| seats given up | 5,171; 3,709; 4,055 | 0 |
| **all gateways restart:** seated after 10 s | 3,199; 3,107; 3,132 | 8,663; 7,776; 7,581 |
| half seated, s | 36; 37; 36 | 26; 27; 26 |
| all seated, s | 57; 58; 57 | 48; 51; 48 |
| onions accepted in that round | 6,290; 6,750; 6,501 | 16,648; 16,248; 17,233 |
| and in the next | 51,674; 46,624; 49,459 | 62,000; 60,921; 62,000 |

A restart gains less. Its clients make 4.5 attempts each, as they did before, because their first tries are the quick ones that one failed gateway needs.

## What it costs

One gateway of four is killed during the uploads, with 24,000 clients in all, so 6,000 must move. Six runs each:

| | old | new |
|---|---|---|
| back after 3 s | 3,958; 4,022; 4,237; 4,030; 4,412; 3,797 | **2,992; 3,203;** 4,551; 4,028; 3,666; 4,413 |
| all back within, s | 5; 5; 5; 5; 4; 5 | **6;** 5; 4; 5; 5; 4 |

The medians are within 5%, but the two slowest runs were new ones, and we cannot say whether that was the busy machine.

- After a timeout, a gateway that has come back waits four periods longer for that client. Not measured.
- Whoever keeps the handshakes' queue long, as with many hellos sent a byte at a time, now slows accepting too. Not measured.
- The kernel still pays for every SYN, and for each attempt in its queue. **Whether 8 or 10 real machines now recover has not been run.**

`TestAStormIsTakenInNoFasterThanItIsAnswered` and the two tests in `internal/courier/storm_test.go` use no real time, and fail without the changes.
