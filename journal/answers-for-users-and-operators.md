# Waiting answers, as users and operators meet them

The code was added in a1f3b7f9 (the page), f9355841 (the commands) and b7fb6390 (listing).

**The problem.** [Waiting answers](waiting-answers.md) add a second way for messages, a fourth kind of server, and a list of desks. A source should not have to understand any of that, yet a post spends its privacy budget, so it must never start unasked.
Operators should list a desk with the commands that they know. Except where a number is given, these choices were made by reasoning, and only the chosen option was built.

## Posting

| option | result |
|---|---|
| Send posts at once, with the cost shown under the field while typing | The cost arrives 400 ms after the last key, so a quick Enter would post unseen |
| Send asks first, and saves the message only if the user agrees | A source that declines would lose the free way, which is to wait for a line |
| **Send saves the message, and then offers the post with its cost** | Chosen. Declining loses nothing, and the message keeps a Post button. The request names the most knocks that were shown, and fails if the post has become dearer |

The offer opens by itself only if the desk is listed and not online for this source, so a network without a table behaves as before. In a script, `send` never posts, and names the command that does.
A listed desk's contacts are not shown as parked. One sentence under the messages gives the delays, from the network's own timetable.

**What the screenshots changed.** The label *published, and not yet confirmed by the source* filled every row of a desk's list, so the list shortens it. On a phone, a source that added to its tip saw four explanations and none of its message, so only one stays during a post.

## Listing

| option | result |
|---|---|
| A file of desks in each operator's folder | Three copies that must agree, where the last edition already holds the list |
| The desk's name in the edition | Anybody can claim a name, and it would invite signing without checking |
| **`draft --desk KEY:ROWS`, with 0 rows for removal** | Chosen. The review shows the fingerprint on the desk's cards, computed from the key |

`table_rounds` cannot change once there are table servers. Issues are named by its multiples, and a rule for the changeover would have touched the servers, the desks and the readers.
The rule of two table servers in each position is part of the format. So, unlike the other rules for zones, it is not waived after a loss: a dead server stays listed until it has a successor.

Every earlier alert that pages follows from rounds, which do not need the table. So `DeaddropTableDown` is new. A plain `max(served) == 0` would be silent once all the servers have died and export nothing, so the rule remembers for a day that there were some.

## The development network

A desk's key exists only once its network does, and a source binds its tip's key into the table's keys only if the desk is listed when it knocks. An ordinary second edition would come five rounds late. We first replaced edition 1 before any node started, but `dev` then no longer had its first edition, and the independent client's conformance test failed.
Now the desk is created from a provisional edition 0, and edition 1 lists it.

With its defaults, on two cores, one run of 36 s took 0.72 of a core. The six table servers took 0.03 of that, and 130 MB.

## In a browser

`TestBrowserADeskHearsSourcesThatHoldNoLine` runs 26 servers, a desk, 20 sources and Chromium. In its first run, on two cores and with rounds of 2 s, each source's page showed its answer of 8,000 characters 0.6 to 1.7 s after its store had opened.
The test logs those times and sets no limit on them, since they depend on the machine.

That run also waited for about a minute on one *Delivered*. A source that holds a line gets a long answer from its row at once, but confirms it only when the line has carried it too, or with a post.
