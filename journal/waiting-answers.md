# Answers that wait for their reader

The code was added in 41a660e9 (the servers), a6eeac3a (the conversation) and e8d75175 (the messenger).

This is the design as it stood on paper. It has since been built: [answers.md](../docs/answers.md) specifies what runs, and [rows-and-posts](rows-and-posts.md) says where the conversation differs from this page. Its author attacked the paper, and so did a second reader, whose [findings](#what-a-second-attack-found) are worked in. D, the ratchet, turns, records and tips are defined in [messenger.md](../docs/messenger.md). `seal` is ChaCha20-Poly1305, with a nonce of zeros unless one is given.

## The problem

A desk hears only the contacts that hold one of its lines, and only while both sides are online. A parked source came back and wrote, and neither side saw any sign of it. A source that was online for three rounds saw nothing of a waiting answer. A tip cannot be corrected until it is accepted.

We want a desk with two lines to keep 2,000 sources. A source should get an answer of 8,000 characters within two rounds of starting. At 2,000,000 clients that may cost a quarter more processor time, 13 MB a month for each client, and no latency. The onion, the noise and the round must not change.

**In outline,** a desk publishes a **block** every hour, with one encrypted **row** for each contact. **Table servers** in all three positions hold the blocks. Every messenger reads one row on a fixed schedule, by three-server XOR private information retrieval (PIR), whether or not it expects anything. A source writes back with a **post**, which is a run of boxes on the boards.

An earlier sketch left five requirements open.

| requirement | how it is met |
|---|---|
| 1. A corrupt position can spoil a read, but never choose what one client reads, even with a seized desk's keys | Each position logs one list of blocks for each issue of the table. Each row carries a Merkle path, and a contact has only one possible row. See [Reading](#reading) |
| 2. Content is as safe as on a line | Ratchets, the line's hybrid turn, and a seal on each message that its reader can open only once. See [Keys](#keys) |
| 3. One conversation uses both ways, and existing ones join in | One queue, and one set of record IDs. The row follows from the conversation's ID. See [One conversation](#one-conversation) |
| 4. No single machine is needed | Any server takes a block, and they copy from each other. There is no leader. See [Publishing](#publishing) |
| 5. Listing a desk is routine | One line from the newsroom, and one edition. See [Listing](#listing) |

The parts are published ones: XOR PIR (Chor, Goldreich, Kushilevitz and Sudan, 1995), Merkle paths inside the rows (Colombo, Nikitin, Corrigan-Gibbs, Wu and Ford, 2023), and perfect hashing by hash and displace (Belazzougui, Botelho and Dietzfelbinger, 2009). Those are cited from memory.
We read the abstracts of [Talek](https://arxiv.org/abs/2001.08250), which carries messages by PIR from three servers, and of *On the Definition of Malicious Private Information Retrieval* (ITC 2025), which warns that a PIR that detects errors may still allow selective aborts.

## The table

### Listing

The network configuration gains three [extensions](edition-format-3.md). A network without them has no table, and works as today.

| extension | in the text | value | limits |
|---|---|---|---|
| `desks` | `[[desk]]` with `key` and `rows` | `u64(count)`, then `str(key) ‖ u64(rows)` of each | At most 32 desks, with distinct keys. `rows` (R) is a multiple of 256 up to 4,096, and at most 16,384 in all |
| `table_rounds` | `table_rounds = 120` | `u64` | N is 4 to 2,880, and 120 if absent. The development network uses 4 |
| `table_servers` | `[[position.table]]` with `address`, `zone`, `drained` | for each position, `nodes(list)` and then `str(zone)` of each | none, or 2 to 64 that serve in every position, in at least two zones |

`deaddrop listing` prints the desk's key, name, fingerprint and wanted rows. Each operator checks the fingerprint against the newsroom's published card. One adds the desk to a draft, and all sign as for any edition. No node restarts. Growing and removing a desk are the same step.
The desk's page shows *not listed*, *listed from (date)*, or *served since (time)*, which it learns from its own scheduled read. It also shows how many rows are used. Privacy does not depend on who is listed.

A block has room for C = 15R/16 contacts, so 2,000 need R = 2,304. Every contact that began with a knock has a row, with or without a line. Beyond C, the newest have only lines, and the page says so.

### Blocks

An **issue** of the table lasts N rounds. It is named by its first round, e, a multiple of N.

```
salt     = 16 random bytes, new for every build
tag      = D(the conversation's ID, salt, "row tag")
bucket   = u32(tag[0:4]) mod R/4
index    = u32(SHA-256(tag ‖ u16(pilots[bucket]))[0:4]) mod R
head     = desk's identity key (32) ‖ u64(e) ‖ u16(R) ‖ salt ‖ root (32) ‖ pilots (R/4 of u16)
block    = head ‖ signature (64) ‖ R cells of 7,808 bytes
signature = the identity's, of "deaddrop table block" ‖ network_id ‖ SHA-256(head)
leaf     = SHA-256(0x00 ‖ u16(index) ‖ cell)           32 zeros for the indexes from R to 4,095
node     = SHA-256(0x01 ‖ left ‖ right)                12 levels
row      = cell ‖ its path, from the leaf up (384)     8,192 bytes
```

The desk pads its tags to C with random ones. It takes the buckets largest first, and gives each the least pilot that puts its tags on free indexes. If none does, it draws a new salt. Dummies go through the same code with random keys, and the remaining cells are random bytes.

```
cell   = seal(D(ID, salt, "row header"), G or 32 zeros) ‖ seal(D(down[e], salt, "row"), body), with the first part as associated data
body   = u64(round up to which all boards were searched) ‖ setting (12) ‖ u16(texts that did not fit) ‖ u16(items that need a line)
         ‖ u8(count) ‖ the IDs of the last 32 records stored (128) ‖ u8(count) ‖ the last 16 of ours that were delivered (64)
         ‖ offer (1,216) ‖ u8(entries, at most 8) ‖ entries ‖ zeros                     7,744 bytes
entry  = record's ID (4) ‖ u64(f) ‖ u16(length) ‖ nonce (12) ‖ seal(D(down[f], none, "entry"), nonce, the record's body), with the ID as associated data
```

`down[r]` is a ratchet's secret for round r. G is the desk's key of the meeting, until the source has been heard. f is the first issue whose build had not begun when the entry was sealed. An entry stays, with the same bytes, until it is delivered or cancelled, and the oldest texts that fit are added after it.
An entry is sealed in the write that queues its text, makes room for it, or changes the generation. The page shows whether a server has taken it yet, since a desk that is switched off publishes nothing.
A body may have 6,267 bytes, which is any English message, or about 10,000 characters of Arabic. A longer text, or a file, waits for a line, and does not hold up the others. The page says so before it is sent.

### Publishing

With L = max(3, N/6) rounds, which is ten minutes by default:

| when | what |
|---|---|
| e − L | The desk builds the block behind its traffic gate. It does so for every issue, whether or not anything has changed. It saves e first, and never builds twice for one issue. It takes e from a round's signed keys, because a clock that was ahead would stop all building until that date |
| e − 5L/6 | It uploads to a random server of a random position, and after a failure to one of the next position. It gives up at e − L/2 |
| every L/12 | Each server asks a random server of each position for its newest heads, and fetches the blocks that it lacks. It asks its own position's until one in another zone answers |
| e − L/4 | Each server asks every server of its position and one of each other position, for at most L/12, and fetches what it lacks. It then proposes a **manifest** to its position's ledger, as the write-once record `table/e`. The first wins. A server that finds no record later still proposes one. A replica refuses a proposal before e − L/4 |
| e | Each server answers from the logged manifest, once it holds all of those blocks. Until then it refuses, and clients go to another |

```
manifest = u64(e) ‖ u8(count) ‖ for each desk, in the order of their keys: SHA-256(head) ‖ u16(R)
permit   = the position's signature of "deaddrop table permit" ‖ network_id ‖ SHA-256(the server's SubjectPublicKeyInfo) ‖ SHA-256(manifest)
```

For each listed desk, the manifest names the greatest block by (e, hash) that is not for a later issue, and not over 45 days old. So an answer outlasts the desk's absence. A proposer names only blocks that are on its disk, and on one in another zone if any is in reach.
A replica signs a permit only for the logged manifest, and for a server that is not revoked. A table server's certificate allows no other call.

A server checks the listing, R, the signature and the root, and **computes the paths itself**, again whenever it loads a block from its disk. It takes from a desk only a block for the next issue, and from each peer at most one block for each desk and issue. It keeps the blocks of two manifests, and the greatest newer one.
An upload begins with the identity's signature of `"deaddrop table upload" ‖ network_id ‖` 32 bytes exported from the TLS session, so that nobody else can take the desk's one upload slot.

### Reading

A messenger reads when it starts, and then every 4N rounds (four hours), from a random phase. Desks read too. It opens a new connection to a random server of each position, through its proxy if it has one.
The rules are those for [a gateway's TLS](../docs/protocol.md#tls), with that position's root, the name `table<i>.p<p>.deaddrop.invalid`, ALPN `deaddrop-table/1`, and only X25519MLKEM768. Each message follows `u32(length)`, and a request begins with its kind: 1 manifest, 2 heads, 3 share, 4 upload, and between servers 5 newest heads and 6 block.

1. Get each server's manifest and permit. Check the permit, and that all three name one issue, which holds a round within two of the open one.
2. The **common** blocks are those with the same hash and R in all three manifests. Refuse a manifest that repeats a hash. Get all the heads from one of the servers, at random, and check their hashes.
3. Behind the traffic gate, compute the row of the conversation whose turn it is, among those with a listed desk. Find the desk by the card's fingerprint. With no such conversation, or if its block is not common, run the same code on a random ID and a random common block. If no block is common, stop.
   Each read that is not a retry moves the turn on, whatever its result. Every messenger saves the turn before it dials, or a source that never runs for four hours would read only its first conversation.
4. Split the vector that has a 1 at that row into three random XOR shares. Send each server a bit for each row of its manifest, lowest bit first, with zeros for the blocks that are not common. **The request names that manifest's hash. The server scans exactly that manifest's blocks, or refuses.** It returns the XOR of the rows whose bits are set.
5. Hang up. Behind the traffic gate, XOR the three answers, and check the path against the head's root **for the index that was asked**.
6. In a later step behind the gate, open the cell and save the result. A messenger with nothing to open does the same work on a dummy.

If any of steps 1 to 5 fails, try again with other servers and fresh shares: when the gate next opens, after one round, and then after 4, 16 and 64, with jitter. An attempt lasts at most two rounds, or 30 s if that is longer. A dial that is silent for 1.25 s (10 s through a proxy) is hedged in another zone. Nothing that step 6 finds causes any traffic.

A table server is a process of its own, with a processor limit, and should have its own machine. Thirty times a period it scans for the shares that are waiting, up to 64 at once, with no branch or address that depends on a share. It queues 1,024, fairly among prefixes, and refuses the rest. Uploads and copying have slots of their own.

## Keys

A **generation** is a set of keys for the table: two ratchets that are indexed by round, and a chain. Its seed is erased at once.

```
down, up, chain = D(seed, none, "table down", "table up" or "table chain")
```

| a generation begins with | seed | rank |
|---|---|---|
| epoch n of the line, whichever release began it | `D(that epoch's chain, none, "table")` | (n, 0) |
| in its place, a meeting after a whole tip whose packed text follows `FC ‖ 0`, which a source writes to a listed desk | `D(epoch 0's chain ‖ t, none, "table")`, where t is `D(the tip's text key, none, "table tip")` | (0, 0) |
| a renewal by post, of the generation (n, k) | `D(secret, that generation's chain, "table")` | (n, k + 1) |

**The line's chain is erased too,** as soon as the seed is derived, or else a seized store would give the seed again. The line uses its chain only as HKDF's salt, which is an HMAC key. So it keeps the two SHA-256 states that follow HMAC's inner and outer key blocks.
They give the same turns as the chain does, also with a partner on the old release, and cannot be inverted. The first start of the new release does this for each epoch in the store. So neither side has to know when the other upgrades.

A source cannot know whether its tip arrived whole. It holds both forms of (0, 0), and posts under neither until it has opened a row. The form without t does not resist a quantum computer, and a corrupt position can force it by spoiling the tip.
So an unconfirmed tip's text is never posted under that form. The page offers to send it as a tip again.

Each side finds the right generation by trial. It sends under the highest rank that it knows its partner to hold: one under which it has opened a row or a post, whose renewal it has accepted, or whose epoch its line has moved to.
If the first turn is repeated, its new generation replaces all those of epoch 1.

- **A source** erases all lower generations when it opens a row, and the other form of (0, 0). A post under way keeps its `up`. Otherwise it keeps five at most: that of its newest row, its one outstanding renewal, and those of the line's previous, present and next epoch.
- **A desk** searches with every generation that it holds. It erases one when it has heard the source under a higher one, by line or post, and has searched two more days of boards. Beyond five it erases the lowest, which at worst loses a post that the source can send again.

**Renewal** is the line's turn, with the desk as the offerer. The desk makes one fresh MLKEM768-X25519 offer a day for all its contacts. It erases the private key once it has searched the boards up to three days after the last block with that offer. The `info` is `"deaddrop talk 1 table turn" ‖ the conversation's ID`.
A source answers only an offer from a block of the last day. The page adds a renewal after a post of the user's if the generation is a week old, or is (0, 0) without t. The user can also renew at any time. As on a line, a thief who only listens is shut out by the first renewal that answers an offer made after the theft.

- A desk accepts a renewal only if it came under the generation in which the desk is sending. So a turn on the line always wins over a renewal that crosses it.
- A source has one renewal outstanding. That ends when a row comes under it or a higher rank, or shows that the desk has searched past it and not taken it.
- A renewal does not change the line's keys. So if an epoch has been renewed by post and is over a day old, its line carries no text until the next turn, which is due at once.

**Erasure.** A source moves `down` past e when it has stored row e, and at no other time. So it cannot open a stored entry again, although the desk goes on publishing it. It ignores that block and all earlier ones from then on. It names an entry only if it has the record, and tells its user of one that it can no longer open. A desk moves `up` only as far as the filer's saved progress, since boards come out of order. The other two ratchets follow [the time that has certainly passed](../docs/messenger.md#what-time-has-certainly-passed).
A desk seals its entries anew under a new generation, after a restore, and when a post fails to name one that is over a day old.

**Disappearing messages** carry their lifetimes in the record, as on a line. The desk's copy starts its timer on delivery, which needs a post, and the page says so. A cancelled entry leaves the next block, and *may have arrived* if it was ever saved for one.

## Posts

```
post     = u8(kind) ‖ u8(n) ‖ n IDs ‖ u16(length) ‖ content        n is at most 8
content  = 1: a record    2: nothing (a confirmation)    3: SHA-256(offer)[0:4] ‖ a turn's answer (1,136)
           4: a setting (12)    5: up to 16 IDs that the desk calls delivered, and that we lack
piece    = random number of the post (4) ‖ u8(index) ‖ u8(pieces, at most 90) ‖ 46 bytes of the post, or zeros
```

The IDs are those entries of the newest opened row that the source has stored. A piece travels in a box with a tip's layout. The tip's rules for posting, giving up and the knock budget apply. A post needs no proof of work.

```
key    = D(up[round], none, "post")                    the marker is a tip's, with this as the tip key
check  = the first 8 bytes of HMAC-SHA256(D(key, none, "post check"), piece)
pad    = HKDF-SHA256(key, salt = check, info = "deaddrop talk 1 post box"), 52 bytes
box    = a fresh X25519 public key ‖ marker ‖ piece XOR pad ‖ check
```

This is a synthetic IV, so two copies of a source do not reuse a pad for different pieces. The box's public key cannot serve for that, because the desk's spool does not keep it.
A source sends one post at a time, and has at most 16 records unconfirmed. A record of over 4,104 bytes, or a file, needs a line.

**Filing.** `desk/filer.go` can do the search, with four candidates for each marker and a pause for the gate after every 100 keys. Its log of knocks cannot hold the pieces, since that is for requests and has 60 pieces for each.

1. Pieces go to a **log of posts,** whose writes are padded by the number of boxes, as the log of knocks' are. It holds two unfinished posts for each contact, for two days. It is saved before the progress, and so before a spooled board is erased.
2. A whole post moves to its contact in one write, and then leaves the log. The desk makes two such writes a round, on dummies if need be, and takes the contacts in turn. A contact may have 16 whole posts waiting, and further ones are dropped.
3. After a crash, spooled boards are searched again. So a contact remembers the numbers of its last 32 posts, and applies each once.
4. A row's *searched* round is the saved progress, but stays before any post of that contact that is whole and still waiting.

**Only the user starts a post,** after seeing its boxes, minutes and ε. Its bytes, its generation and whether a renewal follows are fixed at that moment. No row lengthens, shortens or stops it, since the time of each client's read is public. If a row shows that the desk has searched past the post's last round and lacks it, the page offers to post it again. If texts did not fit, the page says how many, and offers a confirmation, which is one box.

**Before the source has heard the desk,** it has no generation. So an **addition** to a tip is another tip, whose packed text is `FC ‖ 1 ‖ D(the first note, none, "addition")[0:16] ‖ the record`. The desk keeps that value with the request or contact, and files the record there. It shows an addition as a request if it matches nothing, or if it knocked after the desk first heard the source. Otherwise an old copy of either store could write into the conversation for ever.
This costs 25 more boxes and the price of a knock. In return it needs no listing, and no new search over 110,000 requests.

**Reconnecting.** A source's row may have a header that opens and a body that does not. If the block was built before the source's last turn, that means nothing. Otherwise the page first offers a confirmation, which ends a turn that the old release left half done.
If that does not help, one store is from before a turn or a renewal. The page says so, and offers a tip with the text `FC ‖ 2 ‖ the old ID`, which needs a card that has not expired. It offers the same if a served desk that it has heard before has had no row for it for a week.

That tip begins a new conversation, and **nothing is merged.** The desk shows a request that *claims* to continue the old one, since the ID is no secret and a thief could send the same. The old conversation keeps its history and its row, and its unconfirmed texts stay undelivered.
Either user may copy those to the new one. The source stops reading the old one's row once it has opened the new one's.

## One conversation

- **One queue.** A text has one record, with one ID, whichever way it goes. A desk puts every unconfirmed text into the row, even while the contact has a line. A source's texts go on its line, and also by post if the user asks. So parking and resuming move nothing.
- **One set of IDs.** A receiver remembers its last 128 to 255, as today, and also the last 32 that came by row or post. It checks every record against both, by either way, and acknowledges a repeat without showing it. A sender never draws one of its own last 256.
  A receiver ignores a whole row or post if it has forgotten an ID that it stored after that was built or begun.
- **Delivered** means that the partner's `ack` covers the record, or that the partner named its ID, which it does only after storing it. A record that was delivered by name leaves the line's queue. If it has pieces in the window, the line finishes it, so the stream's positions do not change. A tip's confirmation by type 9 stays valid after the tip's ID was named.
- **A row is also a hello.** A source takes G only if the body opens under it. A knock already waits for ever, and the desk keeps G until it hears the source.
- Texts are shown in order of arrival, which can differ from the order of writing when the ways are mixed.
- Accepting gives a line only if one is free and the journalist wants it. No knock or box ever assigns one. A repeated knock from a known contact is shown on that contact.

**The desk's writes.** Today a desk rewrites every parked contact every 20 rounds, which is 100 writes a round for 2,000. That becomes every 120 rounds, spread evenly: 17 a round. A parked contact's keys are then erased up to an hour late, not ten minutes. A build reads snapshots, and writes no contact, so its duration does not show how many were answered.

## Faults

| fault | what happens |
|---|---|
| a zone is lost | The ledger keeps its majority, and clients hedge to another zone. A block that only the lost zone had is replaced by the next |
| a server returns with an old or empty disk | It reads the manifest from the ledger, and refuses reads until it has copied the blocks from any position. If no server has a block, the next manifest leaves it out |
| positions log different blocks for a desk | That desk is unreadable for one issue, and no other is. Copying makes the next manifests agree |
| a position has no majority | From the next issue there are no permits, and so no reads. There are no rounds either |
| rounds abort | Reads do not use rounds. A piece is sent again on the round's public outcome |
| the source is away for a month | Its entries stay in every block, and its ratchet skips ahead |
| a flood of paid knocks fills the desk's log | Boards are still searched for posts, but stay in the spool, and `up` is not erased. When the spool is full, posts go unread too |
| the desk is away for a month | Its last block is served. Posts expire with their boards, and stay unconfirmed until the user posts them again |
| the source is restored | Its queue is held, as today. The desk recognises repeats. The row names delivered answers that it lacks, so its user is told, and a post of kind 5 marks them *possibly missing* at the desk |
| the desk is restored | Its entries are held, as today. The source marks as *possibly missing* each of its last 16 delivered records that a row built after the delivery does not name. If the oldest is among them, it marks all earlier ones too |
| either is restored from before a turn or a renewal, or the desk from before accepting | Reconnecting. Nothing is called delivered meanwhile |

## Privacy

**Two corrupt positions.** Any two shares are uniformly random, whichever row is read. The honest share travels under hybrid TLS, and its scan takes constant time. When a client reads, and which blocks are common, depend only on public things. That leaves the retries.
The XOR of the answers is the true row plus an error, which the corrupt servers choose from what they see, and so independently of the row. The honest server computed every path, so every true row passes. Any other value fails, unless SHA-256 has a collision. So a read fails exactly if the error is not zero, for a source and an idle client alike.
This needs the honest server to scan exactly the rows that the client's heads commit to. If some differed, the corrupt servers could cancel the difference for every row but the one that is read, and a retry would show whether that row is among them.
So a share names its manifest, and paths are computed from the cells in memory. A bit that flips there afterwards has the same effect for one row, so use memory with error correction.
Reads therefore cost no ε, and the simulator of [privacy.md](../docs/privacy.md) reads a random row. Each box of a post is a knock, and is counted as one.

A block has a fixed size and schedule, and its cells are pseudorandom and new each time. Its pilots are those of C random tags. So it shows neither how many contacts a desk has nor who was answered. Uploading shows that an address is that desk's, where reading boards showed only that it is some desk's. A desk that minds should use Tor.

**A seized desk, with two corrupt positions.** The read itself still shows nothing, since the argument above allows any cells. In one issue the honest position vouches for one head for that desk, the head fixes the contact's index, and the root fixes the cell. So every client that reads a conversation's row gets the same bytes, or none.

These things remain, and belong in the documents.

- **A source that only reads can still be found through its line.** As today, the line visits the conversation's mailbox in every round, even if the desk has given it no line. A seized desk knows that mailbox, and needs about 21 rounds of blocking.
  Only a conversation that the source has parked is safe from that. So a parked conversation still reads and posts, and the page explains the choice. Parking by default would delay every first answer by up to five hours, and is not decided here.
- **A source that writes back to a seized desk can be found,** as on a line. The adversary blocks half of the clients in each round, and sees whether a box comes: about 21 boxes among two million. A post and a renewal are more than that.
- It can also deny a desk's block to some clients, or delay their reads into the next issue. It then changes the answer in each issue, and sees which one the source names. One post gives the issue of its last good read. That is two or three bits for a source that reads normally, and more for one that was denied for days. Every denied client can see that a block was missing, and the page warns of it before a post.
- A seized desk gives away its unconfirmed answers, its history, and its keys until they are renewed. Those reach an hour back, a day if a board was withheld, and further behind a full log. `up` gives the rounds of every post in that time. Its identity key can publish blocks until the desk is removed from the list.
- Renewal by post is weekly and needs the source to write, where a line's is daily. A renewal by post does not shut out a thief who speaks on the line, and so takes part in its next turn.
- The generation (0, 0) without t does not resist a quantum computer, like epoch 0 on a line. A store or backup of the old release holds the line's chain, and so opens all of that epoch's first generation.
- A seized source opens recorded rows from after its last read, even cancelled entries. It also opens an entry that it had stored, if the desk has sealed that anew since then.
- Whoever knows a conversation's ID can tell that it still has a row, and whether the desk has ever heard the source. They can read nothing else.
- A stolen table server makes its position corrupt for the secrecy of reads that go to it, until the issue ends in which it is revoked. Until then it can also be the first to propose each manifest, and so stop all reads, or have old blocks served. It cannot give two clients different manifests.
- Restarting to look for an answer, or staying online to finish a post, is outside the bound.

## Costs

These are computed, for a full table of 128 MiB. Earlier measurements gave 6.2 ms for a constant-time scan of 64 MiB in plain Go, 1.4 ms with AVX2 and 0.3 ms with GFNI, in batches, and 0.4 ms for a handshake. We doubled the scans.
As a check, one core here XORed 96 MiB in 5.4 ms with `crypto/subtle` (best of three), so an unbatched scan is bound by memory. Two million clients make 4,167 reads a round, or 12,500 scans. A round takes [302 CPU-seconds](../docs/performance.md), so the target is 75.

| added CPU-seconds a round | plain Go | AVX2 | GFNI |
|---|--:|--:|--:|
| 2,000,000 clients | 160 (53%) | 40 (13%) | 13 (4%) |
| the same, with 4,096 rows | 44 (14%) | 14 (5%) | 7 (2%) |
| each 1,000 starts | 38 | 10 | 3 |

So a full table needs vector code, and batches: one scan for each share would cost 95 CPU-seconds (31%). Three servers a position get batches of 46, and 64 servers get only two. A position that spoils every answer multiplies these costs, and the bytes below, by six.
If all two million start at once, they need 19,200 CPU-seconds with AVX2, which is over three minutes of 96 cores. Their reads are then late, and the rounds are not.

| a read | KB |
|---|--:|
| each server: handshake 5.5, manifest and permit 1.2, share 2.0, row 8.2, packet headers 1.5 (the first and last are estimates) | 18.4 |
| the heads of 32 desks, with their pilots | 11.1 |
| all | 66.3, or **11.9 MB a month** |

Each start adds one read. A desk with 2,304 rows uploads 18 MB an hour, or 13 GB a month, and one with 256 rows 1.4 GB. Its search takes about 50 hashes for each generation and board, or about 25 ms for 2,000 contacts with one generation each. An answer is readable 10 to 70 minutes after it is written. A source that stays online sees it up to four hours later, times its number of desks.
A post of 280 English characters is about 4 boxes, one of 1,000 about 11 (ε = 0.06), and a renewal 25 or 26. The budget of 1,194 knocks, less 40 for the tip, covers 32 weeks of one such long post and one renewal a week.

## Options that lost

| option | why |
|---|---|
| Download the whole table | 377 MB a month for each 256 rows |
| Rows as a linear system, in which a secret selection of rows XORs to a contact's record | It needs no pilots, but a position with the desk's keys can XOR a different message into each client's answer. Solving took 4 s for 4,096 rows |
| Cuckoo hashing with two queries | Twice the rows and twice the answers: 75 CPU-seconds with AVX2, and about 16 MB a month. Pilots cost 8 KB a read |
| The desk signs each row | A seized desk signs a different one for each client |
| One root for the whole table | It needs a leader or agreement across positions, and one desk that sends two blocks stops all reads |
| Rows of 4,096 bytes | With the offer and the path, 2,171 bytes are left, and 8,000 characters need about 3,100 |
| A renewal with every post | 36 boxes in place of 11, and every backup is stale after one reply |
| Renewal by X25519 alone | It is nearly free, but does not shut out a thief with a quantum computer, as a line does |
| Keys for the table straight from the line's ratchet | It needs no generations, but a source would have to keep the line's old keys until it has read its row |
| A renewal by post that also turns the line | It would leave one series of epochs, and shut out a thief who speaks. But a half-finished turn and a renewal then fork the line itself, and we have no rule for that |
| A list of desks under the positions' online keys | It spares the root keys, but is a second signed document to distribute |

## What our own attack changed

| the first draft | the attack | now |
|---|---|---|
| Servers offered two blocks for each desk, and clients took the newest common one | A corrupt position chooses between them for each client. A seized desk also gives each honest server another block | One logged manifest |
| The desk supplied the paths | It breaks one contact's path, and watches who retries | Servers compute them |
| Shares covered every block | One desk that differs between positions garbles every read | Zeros outside the common blocks |
| A row had one seal | A seized source reads the current row, and gets messages that had disappeared | Entries are sealed under their first issue |
| The table's keys were derived once | After a year on a line, parking falls back to keys that an old copy has | Each turn begins a generation |
| A restored store fell back to a permanent key | So could a thief, for ever | A new conversation |
| A post named every stored ID | A hostile desk learns every hour in which the source was online | Only the newest row's |
| The first generation used the tip's text key whenever the desk had it | A source that tipped with the old release has erased that key, and would never read an answer | The tip says whether to use it |
| A source erased `down` after 45 days | After a longer absence it cannot open the waiting entries | Only a stored row moves it |
| A desk built again after a crash | The source reads the first block, and erases the key of an entry that only the second has | One build for each issue |
| A source skipped desks whose blocks were missing | A position chooses which of its conversations it reads | Fixed turns |
| Clients trusted a table server's certificate | They learn only of position 1's revocations | Permits |

## Tests

Each test of a privacy rule must be seen to fail without the rule.

| rule | test |
|---|---|
| The whole | `TestADeskHearsSourcesThatHoldNoLine`, on real processes and in a browser: two lines, 20 tips, answers of 8,000 characters, replies and an addition |
| Nothing is lost, doubled or falsely delivered | Random histories with parking, turns cut off at every step, renewals that cross them, aborts, old blocks, a month's absence, upgrades and restores. One desk has 2,000 contacts. The released stores join in |
| One row for everyone | Two positions with the desk's keys try other cells, indexes, heads and issues. Each client gets the logged cell or an error. Racing proposers get one manifest signed |
| Failures do not depend on the row | With the same random errors, idle and reading clients make the same requests at the same times, also if the cell does not open, and if a share is held back until the next issue |
| Shares and scans | Any two shares pass a test of uniformity. Every kernel matches a plain scan. A benchmark compares all-zero and all-one shares |
| Blocks hide their contacts | Empty and full desks have equal sizes, times and distributions of pilots. No cell repeats |
| Nothing that arrives causes sending | Fuzzed rows cause no post and change none under way, and fuzzed boxes assign no line. Posts pass the test for fake knocks |
| Erasure and renewal | A copy opens no stored entry, no earlier box, and nothing after a renewal, on the line either. It cannot add to the conversation. An upgraded store does not give the seed, and makes the same turns as the released program |
| Faults | A lost zone in each position, an empty disk, a revoked server, and a desk that sends two blocks. A flood of reads delays no round and no upload |

## Packages

| | packages | interface |
|---|---|---|
| 1 | `protocol/table`: formats, pilots, paths, shares, vectors, and the scan. Its types land first | `Build(identity, e, rows, ids, cell func(i int, salt Salt) Cell) Block`; `ParseBlock`; `Head.Index(id)`; `Head.Check(index, row) (Cell, error)`; `Split(manifests, target) [3]Share`; `Table.Scan([]Share) []Row` |
| 2 | `server/table`, and the ledger's record and permit in `server/replica` | `Serve(ctx, listener, Ledger, Disk, Peers)`; `Ledger.Propose(ctx, Manifest) (Manifest, Permit, error)` |
| 3 | `device/lookup`: the schedule, reads and uploads. The test bed's readers, with separate figures for steady and cold reads | `Run(ctx, Dialer, Clock, choose func([]Head) (Target, bool), got func(Head, Cell))`; `Upload(ctx, Dialer, Block) error` |
| 4 | `protocol/convo`: generations, cells, posts, shared IDs, additions and reconnecting, with the random histories | on `Conversation`: `Prepare(e)`, `Cell(e, salt, offer, searched) Cell`, `HandleCell(Head, Cell) Events`, `PostCost(number)`, `Post(number)`, `FindPiece(TipBoard)`, `HandlePost(pieces, offers) Events` |
| 5 | `device/desk` and `device/contact`: offers, the publisher, the search, the log of posts, the spread writes. The API in `messenger` | `Post(id, number)`, `PostCost`, `Confirm`, `Renew`, `Reconnect`, `Listing()`; a contact's view gains its way and expected delay |
| 6 | `protocol/netconf` first; then `ops`, the development network, alerts, system packages, the page, the commands and the documents | `Edition.Desks`, `Edition.TableRounds`, `Position.Tables`; the role `table` |

`convo` imports `table` only for its types. Packages 2 and 3 meet only on the wire, and 5 can begin against a table in memory.

## What a second attack found

It was on paper, with `desk/filer.go` and `desk/boards.go` at hand. The sizes, the bytes a month and the table of processor time were recomputed, and hold. With the corrections, the requirements stand as follows.

1. It is met, and was not before finding 1.
2. It is met against a thief who listens, at a weekly pace, with the exceptions under [Privacy](#privacy).
3. It is met, except after a restore from before a turn or a renewal, which ends a conversation today too.
4. It is met. A fault can still make one desk unreadable for an issue.
5. It is met, though each listing needs all three operators.

Nothing that arrives makes a source send. A hostile desk can still make the page *offer* a post, as often as it likes. The ranks of generations and the shorter lists of IDs are the least certain parts, so run the random histories before building on them.

| | the design had | the attack or fault | now |
|---|---|---|---|
| 1 | A share did not name its manifest | Hold a share back until the next issue, and cancel the new table with the other two answers. The read passes only if its block is unchanged, so a retry tells which desk a client reads | The server scans the named manifest, or refuses |
| 2 | "Reading shows nothing" to a seized desk | The source's line visits its mailbox all the while | **No cure but parking.** The limit is stated |
| 3 | Weak generations, from a chain that stayed in the store | A renewal did not erase that chain, so a later seizure found the first post's boxes and opened old rows | The chain is erased. One form replaces two, and the announcement of the new release is dropped |
| 4 | "The newest" generation | A renewal crosses a turn, or two renewals cross. Each side erases what the other uses | Ranks, and one renewal at a time |
| 5 | A desk erased a generation two days after a turn | A source that missed the turn's end posts to nobody | It waits until it has heard the source |
| 6 | A renewal left the line's keys alone | After a year of renewals, a resumed line sends the queue under keys that an old copy has | No text before a turn |
| 7 | Merging after a reconnection | Whoever knows an ID takes over the row, and can mark answers delivered. The source cannot tell whether the desk merged | **Dropped** |
| 8 | Additions were accepted for ever | An old copy of either store writes into the conversation, past every renewal | Only until the source is heard |
| 9 | A lost tip could be posted under X25519 alone | A corrupt position spoils the tip, and records the post | It is sent only as a tip |
| 10 | A post was not fixed when it began | A row changes its key or length. A seized desk matches that round with the public times of reads | Fixed at consent |
| 11 | A box's public key was in its salt | The spool keeps only the other 64 bytes, so the filer could open no post | A synthetic IV |
| 12 | Pieces were filed "as a tip's are" | That log has no place for contacts, and writing to a contact shows that a post came. Boards are searched twice after a crash | A padded log of posts, and fixed writes |
| 13 | The row was computed between two messages, outside the gate | The server that sends the heads times whether there is a conversation | Behind the gate, with a dummy |
| 14 | A build saved its new entries, and trusted the clock | Its duration shows how many were answered. One wrong date stops publishing | Entries are sealed when queued, and e is signed |
| 15 | The first proposer's manifest won, however little it had copied | One slow server makes a desk unreadable for an hour. A stolen one can log nonsense for any issue | It asks the others first, and only in its time. The theft is a stated limit |
| 16 | The costs assumed batches, and nothing formed them | 31% more processor time, against a target of 25% | Scans on a tick |
| 17 | 4,096 remembered IDs | 16 KB more in a record whose writes are padded | Today's list, and 32 more |
