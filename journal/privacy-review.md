# The first privacy review

The code at c66a51b was read against docs/privacy.md by a reviewer who had written none of it. It found no second sample, no
reused nonce and no missing authorisation. It found these, none of which a delivery test had shown.

| | finding | what it would have cost | now |
|---|---|---|---|
| 1 | Anyone could use up a replica's files with idle sockets. Run: etcd died, and shares outlived their rounds. | a position down, and secrets on disk | `internal/link/listener.go` limits unfinished handshakes, oldest out first, and each other organisation's connections |
| 2 | Each copy of an onion was opened, tagged and compared. With 100,000 copies each of two onions, position 3 took 67.9 ms if they talked and 63.2 ms if not. | a corrupt position 2 tests a pair by timing, with no noise in the way | copies are set aside by their ciphertext before anything is opened |
| 3 | The page's first sentence read (ε, δ) as "the odds at most double, except with chance δ". That chance is about 1 in 600. | a false claim | reworded |
| 4 | `talk \| head -1` died of SIGPIPE when the partner's first line came. | the network sees who just received | ignored; nothing is printed under the lock |
| 5 | Claims for invented onions went to every shard without limit: 0.7 MB in made 221 MB of lookups. | a gateway's memory, every worker's disk | one claim a round on a connection, and a budget of searches that a gateway's own uploads do not share |
| 6 | "Disks seized after a round" promised too much: some rounds are always open. | a false claim | the threat model says so |
| 7 | A gateway could hold back the keys until it sent a reply, so that the upload left while the reply was being handled. | upload time depends on receiving | a late announcement moves the upload by a fixed gap |
| 8 | A corrupt neighbour could have every worker compute every piece. | out of memory; more timing samples | five times a fair share at most |
| 9 | Intake could take more than position 2 would accept. | hostile clients abort rounds | each limit covers the one before |
| 10 | The invitation was an argument; a share could be replaced without being overwritten; one unreachable shard held up other claims. | | `talk -` reads it; shares are written once; searches run together |

For 2 the reviewer proposed refusing a shard that holds copies, since an honest neighbour never sends any. Setting them aside
works at position 1 too, where resends are normal, and saves their X25519 operations.

Writing the privacy argument found that noise pairs all went to the first shards (noise.md). Writing a second client found that
`NOISE = 60` was read as `noise`. Both are fixed.

**Found later.** A client went back to its first gateway by closing the connection as an outcome arrived, and shook hands within the
next second: just while the application had the reply, so on a busy processor their timing could show a message. It now goes at a fixed
moment, 7.5 s after the deadline. Likewise a reply held back until just before the upload was handled during it; it now waits until 1.5 s
after. `client/processor_test.go` fails on both old forms. No leak was measured on a real machine. A forced reconnect can still probe.

**Recorded, not fixed.**

- No operator's floor on noise yet: a node accepts any description that its own root signed, down to 60. It belongs with the tool
  that signs descriptions, which does not exist yet. *Later:* `deaddrop operator` refuses to sign under its floor ([set-up.md](set-up.md)).
- `talk` has one secret for a whole conversation, and no ratchet. *Later:* the messenger replaced that command, and has one ([ratchet.md](ratchet.md)).
- The budget of searches is first come, first served, so many hostile connections can delay honest *claims* on that gateway.
  Uploads accepted there are not affected.
- What is left of the timing channel is described in docs/privacy.md, and is not bounded.

## A second review, of the speed work

An independent reading of 0566d3a..6194926 found no second output and no wrong answer, and these:

| finding | fix |
|---|---|
| A worker's patience with its siblings followed its last scatter's time, so the network could read that time to 1 ms, past the last position's random delay. | At the last position it follows the peeling alone. |
| Dealing cells on every core let a neighbour time the end of that scatter by its echoes, to about 0.5 ms. | The last position deals on one core again. The channel is older and **still there**, about twice as coarse; privacy.md says so. |
| After a long batch was replaced by a short one, 990 of 1,000 reply keys outlived erasure. Copies of the tags did too. | Cleared; `TestNoReplyKeyOutlivesAnInputThatShrank`. |
| A gateway could move an upload with late keys, and aim a reply's handling at it, every round. | Replies wait for the upload itself; `TestLateKeysDoNotMoveAnUploadOntoAReply`. [Late keys now cost the round](traffic-and-work.md). |
| Clients that left kept their turns in a gateway's paced writes, without limit. | The line has a limit. |

## A third review, of the messenger

Again by a reader who had written none of it. Each fix has a test that fails on the code before it: in `messenger/hostile_test.go`,
but for `onion.TestCopiesOfABoxAreOpenedOnce` and `client.TestEachRunHasItsOwnOffsetAndNoSecondOnion`. The timings are on a fake clock.

| finding | fix | what is left |
|---|---|---|
| With a backlog, a desk's next fetch waited for the last knocks to be saved, so the gateway could see whether a board held one for it. Copies of a box multiplied the time of opening it. | Fetching, opening and saving are three goroutines, and nothing waits for the saving. Copies are set aside first. | They share a processor. |
| An unsigned announcement made the clock look wrong, and disappearing messages then stayed in the store. | What expired by the last answered round is erased regardless. Only a signed announcement counts. | A gateway that calls the clock wrong and answers no round. |
| Blocking the boards kept a desk's dated keys for ever. | Keys go a day behind the last answered round, read or not. | A desk that is off, or wholly cut off. |
| Contacts got the first free line, so two of them could count and place a third. | A line is drawn at random. | Many contacts in turn can count the taken lines. |
| Only a taken line synced for a result. Released all at once, results moved 300 of 300 uploads on a disk with 8 ms syncs. | A free line writes too, and at most 16 writes go ahead of a line's own. None moves. | A longer record has more pages. |
| 1,000 knocks filled the inbox, later ones were lost, and no source was told. | 100,000 more wait in the store. After a day a source is told to knock again. | A larger flood; and the desk must still work through it. |
| A line kept its upload offset for life, which named it across Tor sessions. | Each start draws one. A stored onion keeps its own. | A claim after a quick restart links the two runs. |

A new offset alone would have let an old copy of the store build a second onion, at a later moment of the same round. So a start in the
second half of a window now sits that round out.

## A review of the chat page and the commands

| finding | fix |
|---|---|
| **High.** The tab went on polling after the chat had stopped. Another local user could take the port and answer 423, and the page reloaded into theirs, to ask for the passphrase or leave a service worker. | The page stops for good at its first failed request, and never reloads. `TestPageStopsForGood`. |
| Found while fixing that: the port can change hands between two polls, and the squatter was then sent the passphrase. | Every answer has a proof that no request repeats, and the page checks it just before each post. `TestPageKnowsItsServer`. |
| A service worker left at an origin saw the next chat there. | A random 127.x.y.z and port at each start. `TestFreshOrigin`. Not a name under .localhost: a browser may try ::1 for it, where someone else can listen. |
| After a crash, a command that found the store locked by another command trusted the old address. | The chat locks the address file itself. `TestStaleAddress`. *Later:* it locks [a file beside it](libraries.md). |
| One start without `--socks5` tied a user's address to their Tor sessions. | The store remembers, and wants a proxy or `--direct` from then on; also if damage took its settings. `testdata/store.txt`. |
| A card's fingerprint was shown nowhere, so a forged card looked the same. | It is shown at the desk, before knocking and in the contact's details. `TestBrowserFingerprint`, `testdata/store.txt`. |
| A click on the address put its secret in the browser's arguments. | Users are told to paste it. A single-use secret would go to whoever reads the arguments before the browser has started. |

Still open: a user who reloads a stopped tab, against its advice, gets the squatter's page. So may one who fixes the address with
`--listen`. macOS has only 127.0.0.1, so there only the port is fresh. Only Chromium on Linux was tried.

## A review of editions, revocation and metrics

By a reader who had written none of it. Without a theft it found no second output, no round under the floor, and nothing secret in a report.

| finding | fix |
|---|---|
| **High.** A node caught up only when it started. `Publish` needs two replicas, and news has connections of its own. By blocking those, the adversary kept the third replica, or any worker, serving secrets and cells to a revoked machine until its certificate ran out. | Replicas and workers catch up before each round. `TestANodeThatHearsNoNewsDoesNotStayCaughtUp`, `TestANodeWithoutNewsStaysOutOfRounds`. Making the whole node behind again would also have stopped claims and boards in a stall. |
| **High.** A replica signed whatever key set was in the ledger. A stolen one could log its own round keys for years ahead, and have them signed after its revocation, under the new signing key. | A replica signs only for a secret that it holds. `TestKeysThatAThiefLoggedAreNotSigned`. Other planted records need `ledger replace`, and the runbook now says so. |
| **High.** Descriptions now come from gateways and other positions, and are parsed before their signatures are checked. A long table name with many keys took 612 MB for 120 kB; by arithmetic, some 50 GB for a full one. | Names are limited. `TestAHostileFileCostsLittleMemory`. The worst full-size file that we then found took 596 MB and 1.1 s. |
| A draft could cancel an accepted edition that had not begun, such as a rise in noise, and show "changes 0". | It is listed as a change. `TestASignerIsToldOfACancelledEdition`. |
| "May seize one replica's disk at any time" was false if its keys are on that disk. | The threat model says data folders. |

**Stated in privacy.md, not fixed.** Two corrupt operators can veto a new signing key. A client can show more noise than its rounds had, and a
privately released edition marks it. Naming the edition in the announcement would fix the level shown, but would cost a client that is behind
its rounds, and change the wire format.

Of the earlier fixes, these were read again, with no finding: the limit on handshakes, the last position's timers, the line's timing, the desk's reading, the
choice of line, and the page's stop and proof. Those in the gateway, in `mix` and in the commands were not.

**One failure is unexplained.** With these fixes, `lab/e2e` failed once, beside three other packages on four cores of a busy machine. Only the end
of its output was kept, which shows no restart and no aborted round. A second such run passed, and so did three runs of the likeliest three tests.

## The argument for each position, in full

**Position 1 is honest.** The adversary sees who uploads, and can open the two inner layers of everything that comes out.

- *Order.* The output is sorted by a keyed hash of distinct byte strings, which is a uniform permutation of the whole batch.
  The key is sent with the output, but linking an output onion to an input onion takes the position's private key.
- *Lengths.* Output shards are equal ranges of tags, so their lengths are multinomial in their sum, whatever the onions hold and
  whichever shard they came from. The sum gives away the noise total T, so we treat T as public. Cells are padded.
- *Contents.* Noise is wrapped by the clients' own code under the same keys, which must have prime order. Inside, a real
  mailbox and body are pseudorandom, like those of noise. The two bodies of a pair are under different keys, so they look unrelated.
- *Replies.* Whatever the adversary sends back is encrypted once, at a fixed size, under a key that only the client and the honest position know.
  So it cannot tell which reply holds which of its answers. When a client then sends, and how much, does not depend on the reply.

What remains is the number of mailboxes with two accesses, `m2 = c + pairs`, and with one, `n + T − 2 × m2`.

**Position 2 is honest.** The adversary also knows who sent each incoming onion. It can drop onions after they
were accepted, and by trying shuffle keys it can choose the shards of a few. Apart from timing, that is no more than choosing H, because the output's order and lengths
do not depend on the shards. It subtracts position 1's noise, and the rest is as above.

**Position 3 is honest.** Mailboxes never leave the position. The adversary sees cells whose sizes are public, and one sealed reply of fixed size for each onion. Its own
onions meet only each other. The simulator needs no answer for this view, so **ε = 0**, apart from cell overflow and timing.

## The simulator and the input, in full

The **view** of a round is the state of the corrupt positions and clients, the bytes of every message to them, and the sender, receiver and length of every other message, in order.
It includes the honest position's records, logs, metrics and seized folders. It does not include how long a computation takes.

The **simulator** is a program that plays the honest position and the honest clients to the adversary. It knows who is online, and does not know who talks. In each round it may ask one question:
it names a set H of honest lines and is told `m2 = c + dice(L)`, where c is the number of conversations within H. It works as follows.

1. It draws the round's keys and the noise total T as the honest position would. Each honest line uploads an onion whose layer for the honest position encrypts zeros.
2. When the input record is logged, it takes H to be the n lines whose onions are in that input. It opens the adversary's own onions with the round key, and asks its question.
3. As position 1 or 2, it makes n + T new onions with random bodies: m2 pairs that share a random mailbox, and singles for the rest. It adds the adversary's opened onions, and sorts them all by tag into the output.
   As position 3, it ignores the answer, and matches the adversary's onions among themselves.
4. It answers the adversary's onions as the protocol says, and each honest onion with random bytes of a reply's length. Messages inside the position become encryptions of zeros, with their public lengths.

Call an onion *honest* if an honest client made the honest position's layer. That layer resists chosen-ciphertext attack, so
any other onion either fails to open or holds something that the adversary already knows.

- **Dropping.** It may leave out anyone: all but Alice and Bob, say. The noise does not depend on the load.
- **Copying.** An honest onion opens in at most one shard. At position 1 that is the one that its client named in the outer layer, where duplicates are set aside unopened.
  Positions 2 and 3 accept a shard only if its tags rise strictly and lie in its range, so they accept no duplicates at all.
  Rewrapping outer layers gives the same bytes again, and a re-encoded key does not open, since HPKE hashes the encoding.
  Nor can the adversary make an onion that peels to the same *result* as an honest one, since it sees no results until the input is logged.
- **Its own onions.** It knows their contents, and which are bad, and can subtract them. It cannot address one to an honest or a noise mailbox, because those have 128 bits, are new in each round, and are first seen after the input is logged.

So let H be the honest lines whose onions are in the logged input, and n their number. The adversary knows H. Let **c** be the
number of mailboxes that two lines of H share. Every other line of H is alone in its mailbox: an idle line picks a fresh random mailbox, and
a line whose partner is absent is in effect the same. No honest mailbox has three accesses.
