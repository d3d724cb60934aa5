# Lines, contacts and the desk

**Problem.** A client hides whom one line talks to. A messenger with many contacts can undo that from the inside: if anything that Alice
does changes what Mallory sees, Mallory's friends can block Alice and watch. No noise covers that, and no delivery test shows it.

## Choices

The rejected options were ruled out by argument, and not built.

| question | rejected | chosen |
|---|---|---|
| who gets a line | whoever has something to say; the next in turn when one falls silent or expires | only the user moves a line |
| which lines go, when there are to be fewer | the free ones: that shows the network which were idle | the last ones; their contacts move |
| what Compose reads | the live state, under a lock that saves also hold | the contact's last saved snapshot, with no wait |
| a reply that cannot be saved | keep it in memory, and acknowledge it | drop it, as if lost; the partner sends it again |
| a line that cannot save | send anyway | three tries, and then miss the round |
| where knocks are counted | with the result, which parking or a crash can lose | in the write that stores the onion |
| a full inbox (1,000 requests) | drop the oldest: a flood then erases honest requests | keep later ones in a bounded overflow (`MaxOverflow`); past that drop the newest, and say so |
| a board that cannot be read | wait for it: one bad board stops all first contact for a day | put it at the back of the queue |
| filing knocks | between two fetches, whose timing would then show a knock | on another goroutine |

A message and the state that acknowledges it are one write. A contact that changes lines rests until the next round, or both lines could
visit its mailbox. One contact can make us store 1 MiB unread; after that only it waits.

Keys are erased only up to a round that the network has shown to be over, so a wrong clock destroys none. A parked contact's keys follow
within 20 rounds, while the messenger runs. A disappearing message's time starts when it is delivered or read. It is hidden by the local
clock, and overwritten unless the gateways say that this clock is wrong.

## A desk with 500 lines

`go test ./messenger -run BigDesk -long -v`: a real local cluster with 4 s rounds and 3,000 noise, the desk in its own process, and 500
sources as the lines of a second messenger, all on 4 cores of a busy machine. In each phase every source sends 280 bytes and gets 284 back.
One run, before the privacy review changed how lines write; every message arrived once, in order.

| phase | rounds until all were answered | desk, CPU-s a round |
|---|---|---|
| 500 knocks at once, accepted | 10 | 1.10 |
| calm | 8 | 1.03 |
| a machine of each position killed, and started 3 rounds later | 9 | 1.16 |
| the desk killed three times | 12 | not measured |

Its peak memory was 137 MiB, Argon2's 64 MiB included. The same work in a 30 s round would be under 4% of a core. A board at full noise
has about 1,500 fakes, and these had about 15.

## Tests, and what they missed

The property test runs two real stores through aborts, slow rounds, absences, failing disks, power cuts and moves between lines. We broke
the code on purpose in four ways. Not sitting out a round after a line's state is lost, and noting a board as read before its knocks are
saved, were caught. Two were not, until the tests were made stricter: showing a state that had failed to save (the test did not look
between the failure and the crash), and no rest after a move (the conversation itself refuses a second Compose, until a restart).

The test that one contact's hanging save spares another hung at first, by its own fault: it hung every sync, not only that contact's
pages. That is a limit too, and the first below.

## What is left

- Contacts share a processor and a disk. A line has a tenth of a round to store its onion; a disk slower than that shows on the wire.
- On a full disk each conversation has about 8 KB of room of its own. Past that, when it stalls depends on what others have stored.
- While the inbox and its overflow are full, honest knocks are dropped with the rest. The source must knock again.
- One gateway's word that a board has expired is believed. The desk then warns that knocks may be lost.
- With a clock that is ahead and no gateway to say so, disappearing messages go early. A lying gateway can put off their overwriting.
