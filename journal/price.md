# The price of a knock

The code was added in 6014d4f2.

**The problem.** A knock cost only a client's round. A desk dropped every request after 101,000, which is a twentieth of one full round, and their sources still saw *posted*.
[limits.md](limits.md) said that no fix was possible, because a price would end anonymity. A review pointed out that a proof of work is an anonymous price.

**What the price had to fit.**

- A box has no spare byte: a 32-byte ephemeral key, a 48-byte note and a 16-byte tag. All 384 bits of the note go into the conversation's ID and its rendezvous.
- Published cards last half a year, and the desk behind one may run the released version, or the source may.
- A knock can be sent days after it was written, and again after a decline, always with the same note.
- Anybody can address 2,000,000 unpaid boxes a round to one desk. A desk may work on what depends on secrets for only 3.6 s of each round.

## Where the proof goes

Only the last of these was built. The others failed on paper.

| option | why not |
|---|---|
| Vary the note's 16 secret bytes | The payment becomes part of the ID. A knock on a later day, or after a decline, could not pay again without becoming another conversation. Queued knocks in existing stores could never pay. |
| Take a nonce out of the note, and leave it out of the ID | A released desk would derive another rendezvous, and never meet the source. An 8-byte nonce would also leave only 64 secret bits behind an erased tip key. |
| A second box | It doubles the privacy cost of a plain knock. |
| **Vary the box's ephemeral key** | Chosen. No format changes, and nothing is stored. |

**What is hashed.** Our first design hashed the ephemeral public key with the note. But a source keeps its note until the desk answers, so whoever seized the source could have found its box on recorded boards.
Hashing the X25519 shared secret costs the same, binds the payment to the desk's dated key, and can be checked only with that key.

**Why it is bound to one round.** We first meant to bind it to a day, which needs a durable list of spent payments: otherwise each declined request comes back for free.
But hashcash has no memory, so a source that changes its target in every round loses no work. One round it is, and the desk needs no list. The cost is that a knock whose round aborts pays again.
An attacker can still pay in advance for any round of a card's half year. Preventing that needs a value that is unknown until the round, which a desk would have to fetch with each board.

## The function

With no room for a solution, asymmetric puzzles such as Equi-X, which Tor uses, are out. So checking a box costs as much as one try.

| function | one check | 2,000,000 unpaid boxes | a graphics card against one of our cores |
|---|--:|--:|--:|
| SHA-256 | 0.21 µs | 0.4 s | about 1,000 times |
| Argon2id, 64 KiB | 80 µs | 160 s | a few hundred times |
| Argon2id, 1 MiB | 800 µs | 1,600 s | a few hundred times |

The times were measured on one core of a Xeon with the SHA extensions. **The last column is an estimate, since we had no graphics card.** It assumes 1.5 billion point additions with their hashes a second, and 1 TB/s of memory bandwidth for Argon2.

Argon2id would make paying a few times dearer for an attacker. But even its small form would let a flood that pays nothing put a desk behind for good, since 45,000 boxes a round would use all of its 3.6 s.
A cheap filter in front does not help, because the card passes that for free, unless the filter has a nonce of its own, for which there is no room.
SHA-256 is so cheap that the desk checks every box, opened or not, so that check's time depends on no secret.

A plain X25519 for each try would cost an honest source tens of microseconds, where an attacker adds one point. So `price.Try` adds points too, and shares one inversion among 1,024 tries. A try takes 0.71 µs.

## The amount

The full price is 2²⁴ tries, or 11.9 s. A running messenger works only in the 12% of the time in which work on secrets may start, so that is 3.3 rounds on average, and over 15 for one knock in a hundred. A tip takes 26 rounds or more anyway.
A laptop that is three times slower needs ten rounds. Using every core would allow a higher price, but would heat the machine in a way that the gate does not hide. We did not measure whether one core's work shows through the processor's frequency.

Tests must be fast, and no user may turn the defence off. So the price is 8 tries for each upload of the network's signed capacity, up to the full price, which a capacity of 2,097,152 reaches. A test network pays 8,000 tries.
We rejected the period as the measure, because tests on a fake clock use 30 s.

## Unpaid knocks

The released program cannot pay, and shows *posted*. If desks refused unpaid knocks, every such tip would be lost in silence. So the price buys priority and safety, and not admission.
A desk keeps unpaid knocks up to the old limit, shows them after the paid ones, and says so when it drops one. Knocks from before the desk's upgrade count as paid.

## What a flood that still wins costs

These rest on the estimate above, which gives about 100 knocks a second for a card that rents for $0.50 an hour.

| aim | before | now |
|---|---|---|
| Make a desk drop a current source's request | 101,000 clients for one round | It never does. |
| Put 110,000 requests ahead of a tip | the same | 360 core-hours, or 20 minutes of one card, and 3,000 clients |
| Fill the spool too, if nobody declines | | A further 76 million boxes: 6 days with those 3,000 clients, or 20 minutes with 2,000,000. Boards begin to expire a day later. |
| Outrun a desk that declines by script | | about 20,000 paid knocks a round by our calculation, or seven cards, at $80 a day |

So the price stops a flood that has only connections, and does not stop a funded one. No price that a source's laptop can pay would. What the design does ensure is that the desk knows, and says so, a day before anything is lost.
