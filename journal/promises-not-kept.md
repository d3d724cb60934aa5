# Promises that were narrowed, or whose faults were called limits

A review compared [the list of promises](../docs/promise-list.md) with its words at cadb7796, and with the limits in the known issues. The list calls itself frozen, so its earlier words are back.
Where the product does not keep them, that is now an open bug with an expected failure. This page has the trades. We built none of the fixes that it mentions, except where it describes an attempt.

## A ticket in a long stall

P33 said that a ticket works until 24 rounds have committed. Since version 6, a chain of tickets ends six hours after its handshake, whatever has committed. That is far longer normally, and shorter in a stall of hours. A revocation in position 1 also ends it.
To keep the promise, gateways would have to keep a ticket key for as long as a stall lasts, and to trust one that may be stolen. P40 forbids both. The client pays one handshake, and loses no reply.

We tried lifting the gateway's limit on a chain's age, which is the most that any rule about stalls could give. A ticket then worked after seven hours, and got no response after 13, because its key had been erased.
It would not help even at seven, since a client discards its ticket within six hours, so that a thief cannot pose as the gateways for ever. We undid the change.

## A shorter retention

P43 says that a board is kept for a day. The map of the tests had changed that to "as long as its round's replies". The default keeps the promise, even in a flood, which it did not before.
But all three operators can sign a `retention` as short as one period, so that smaller disks hold a flood. Desks then have only that long to collect a tip. The setting was released, so it stays.

*Later:* we looked at applying `retention` to replies alone. But the setting exists for floods of knocks, which fill the boards too, so a network that relies on it would fill its disks after the upgrade and refuse uploads. P79 also promises the edition's retention for boards. A source is already shown how long its tip is kept.

*Later still:* this was done after all, and gateways now keep boards for a week ([bug 870](bugs/bug-870-a-weekend-loses-tips.md)).

## A reply that is not authentic

P49 had gained "A datagram that fails position 1's tag is no reply". The sentence is gone, and we find that the earlier words hold. A client has always claimed a reply that did not come, and it treats such a datagram exactly as a lost one.
Positions 2 and 3 cannot cause one, because position 1 seals whatever they send. Position 1, or anyone on the link, could as well drop the datagram. Nothing under that tag affects what a client sends.

## Disappearing messages

P62 had gained two sentences, which allowed a hidden message to stay in the store and in backups. They are gone, and the verdict counts [bug 43](bugs/bug-43-messages-kept-in-doubt.md) against it.

## A desk that is off for over a day

Its tips do not arrive unless their sources knock again, which breaks P53. So it is a bug, and no limit. The same holds for a desk that stays full, and for a post that a desk discards while 32 of that source's wait for room. The source still has the text, and is advised to send it again.

[The argument](spool.md#a-desk-that-is-off-for-over-a-day) holds. Servers may not know which boxes matter, so some absence is always longer than they keep a board. A source that posted again until it was answered would spend its knocks on a desk that had declined it, and its traffic would depend on the desk.

*Later:* a listed desk's absence is public, because its block keeps an old issue, so a source could post again on that evidence alone. But it would do so as soon as the desk is back, which a desk's thief can choose, and so compare who is online then with who was before. It also covers neither a full desk nor an unlisted one. Posting stays the user's decision. This was only reasoned about.

## Overtaking

P53 says that order is kept. A short message has always overtaken a long one that is still on its way, and any text overtakes a file. Texts that go by different ways, on a line and off it, are shown as they arrive.
To keep the order, "wait, that is the wrong file" would have to wait for up to 31 hours behind that file, against the promise that a short message waits for at most four pieces.

*Later:* a record's ID ends in its sender's counter, so the receiver could deliver at once and sort for display. But messages are numbered as they arrive, and scripts, read marks and the archive rely on a new one being last. A message that is inserted above those that were read can be missed, which is worse than one that comes late. This was only reasoned about.

## Late answers

P88 says that an answer is ready one issue and its lead after it is written. A desk uploads its block to two positions ([bug 367](bugs/bug-367-a-block-confirmed-on-one-disk.md)). If it reaches only one, and no other server can copy the block from there, the answer waits for the desk's next block. If a manifest names a block whose copies are all lost, all reads fail until the next issue.
A server could confirm a block only once another zone has it, but then one server that lags would stop every desk from publishing.

## Claims from a flood's prefix

P19 says that any gateway answers a claim. Claims cost lookups, so a gateway keeps separate room for those of recent uploaders and of quiet prefixes. A client that has lost the draw, in a prefix that a flood shares, is neither, and nothing tells it from the flood.
[Denying an onion without a lookup](test-bed-6.md#the-floods-own-clients-are-not-all-told) would raise the size of flood that this takes.

We tried two changes to the queue of such claims, and undid both. Each satisfies the test, and neither removes the cause. Unchanged, a gateway answered about 8,250 of 10,000 claims that came at once.
With twice the room it answered all of those, but only 16,450 of 20,000, and the honest one was again left out. When a new claim replaced a random one in a full queue, it still answered 8,250, so that changes only who is left out.

## Two copies

P17 was called held, and the loss of both copies of a reply was listed as a cost. But the fault model allows a damaged disk and a lost zone together, and does not say that they hold different data.
Reading every file each 120 rounds shortens the time in which that can happen, and no scrub can end it. Only a third copy in a third zone would. That takes half as much disk again, and a position of three zones could then commit no round while one is down.
The client is told *expired* and an alert fires, so nobody gets a wrong reply, and the messenger sends again. A board survives on its gateways.

*Later:* a third copy is now made after the commit, which needs no third zone to commit ([bug 1120](bugs/bug-1120-a-damaged-copy-and-a-lost-zone.md)).

## A lost zone and an old disk

The same holds for the ledger. A commit needs only a majority of the replicas, and a lost zone with one old disk can be all of that majority, unless five replicas are in five zones. In one run, 15 committed rounds became *expired* in this way. None was called *aborted*.

We reasoned about rules that would keep them, and built none. A position must commit while one zone is cut off, so a commit can be in only two zones. To outlast the loss of one and an old disk in the other, it must be on two machines in each.

| rule | why not |
|---|---|
| Wait for every replica | One dead replica would stall the position, against P14. |
| Six replicas, with a quorum of two in each of two zones | Raft has no such quorum, and a position of three machines cannot have one. |
| Also log the commit on the workers that hold its replies | The same two faults can take both of those. It helps only with four copies of every reply, which doubles a transfer that each round waits for. |

So P17 and P79 are listed as broken for this cause too. Five replicas in five zones keep the commit.

*Later:* every worker now keeps each commit, and not only its holders ([bug 1121](bugs/bug-1121-a-lost-zone-and-an-old-disk.md)).
