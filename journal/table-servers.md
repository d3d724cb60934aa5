# Building the table of answers

The code was added in 511966f2 and 41a660e9.

[waiting-answers](waiting-answers.md) designed the table on paper. This page records what changed when its formats, servers and readers were built, and what they cost. [answers.md](../docs/answers.md) is the specification.
Every figure is from two cores of a shared AMD EPYC (Zen 5, nominally 2.6 GHz), while other work ran on the rest of it.

## The scan

A scan is a matrix product over GF(2): up to 64 shares, times 16,384 rows of 8 KiB. Rows of that length would all fall into the same cache sets, so a block is stored in tiles of 64 rows by 256 bytes, in the order in which they are read.
A kernel keeps four shares' sums in registers, and computes `sum ^= row & mask` for each row. The method of the four Russians would be faster, but its addresses depend on the share.

`go test ./internal/crypto/xorscan -bench . -benchtime 4x`, in ms for each share of a full table:

| kernel | alone | 16 at once | 64 at once | 64 of zeros | 64 of ones | each further share | limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| AVX-512 | 4.9 | 0.54 | 0.28 | 0.27 | 0.27 | 0.20 | 0.13 to 0.20 |
| AVX2 | 15.9 | 1.42 | 0.86 | 0.90 | 0.85 | 0.67 | 0.52 to 0.81 |
| plain Go | 27.3 | 6.0 | 5.9 | 5.8 | 5.8 | 5.9 | |

The limit is for four vector operations a cycle, between 4 GHz and the nominal clock, since we could not read the real one. A share takes 2.1 million operations with AVX-512, and 8.4 million with AVX2.
A pass also reads 128 MiB from memory, which took about 5 ms. So batching gains a factor of 17 by itself, and the vector code a factor of 21, or 7 with AVX2.

*Later:* [GFNI and byte shuffles](cheap-arrivals.md) have replaced both vector kernels.

**GFNI was not built.** One of its instructions does eight times the work, but the table would have to be transposed bit by bit, and the pass through memory would remain.
At 2,000,000 clients all the arithmetic is 12,500 × 0.20 ms = 2.5 CPU-seconds a round, so it could save under 1% of a round's 302. The paper had not considered AVX-512's ternary logic, which is faster than its estimate for GFNI.

## What reads cost

`deaddrop-lab bench` ran 1,000 clients in 30 s rounds, with `table = {servers = 3, rows = 16384, readers = 2000000}`. So the reads came at the rate of two million clients, to 32 desks, and every cell was compared. All 30 servers and the readers shared the two cores.

| | on paper | run 1 | run 2 |
|---|--:|--:|--:|
| reads in two rounds, all correct | 8,333 | 8,387 | 8,132 |
| the table servers' CPU-seconds a round | 40 with AVX2 | 18.2 | 17.7 |
| CPU-seconds for 1,000 reads at a cold start | 10 | 5.5 | 4.9 |
| the slowest scheduled read | | 1.51 s | 1.50 s |
| a read, with computed packet headers | 66.3 KB | 62.4 KB | 62.4 KB |
| peak memory of the nine servers | | 2.5 GB | 2.4 GB |

That is 6% of a round's processor time, and 11.2 MB a month. In a profile of one server, the scan took 34%, the kernel 24%, and the rest was spread over TLS and the runtime. Uploads and copying are not in these figures, because they come once in 120 rounds. Building a block of 4,096 rows took 0.15 to 0.17 s, without sealing its cells.

**A flood.** 1,500 readers from 16 addresses read without a pause, beside 3,000 clients in 8 s rounds. We pinned six table servers and all readers to one core, which they saturated, and the round's servers and clients to the other.
The worst round took 0.67 and 0.56 s without the flood, and 0.68 and 0.49 s with it, in alternating runs. Every honest read was answered, but the slowest took 17 and 24 s, against 0.3 s.
This shows only that reads do not reach the round through the replicas. On a shared machine the round is protected by the table server's taking a quarter of the processors, which two cores cannot test.

## What differs from the paper

| the paper | as built | why |
|---|---|---|
| Servers say which issue they serve, and the client checks that they agree | The client names the issue, by its own clock. Servers keep the last one for two more rounds | Reads failed at every boundary, and the adversary could choose between two issues |
| A share names its manifest's hash | A connection is tied to the manifest that it was sent | The same rule, with nothing to compare |
| Each server asks three random ones, and all of its own before it proposes | Each asks all the others at every step, and no peer waits for another | One mechanism in place of two. It is eight short calls in 50 s, or 191 at the most servers |
| A server that finds no record proposes one | It must first have caught up with all three positions, or be late and have started with blocks or [caught up with the other two](waiting-answers-attacked.md) | Otherwise an empty disk logs an empty table |
| A new kind of record in the ledger | An ordinary record of the last round in which the issue can be read | The ledger did not change. It already keeps that round open for just long enough |
| A block has exactly the listed rows | It has at most that many | Growing a desk would have withdrawn its answers until its next upload |
| Copying uses the clients' protocol | It uses the calls between servers, on the same port, and the hello's ALPN tells them apart | Revocation, the limits on other organisations and `status` then work unchanged |
| One block from each peer for each desk and issue | Three from each position, and three from the desk, between two manifests. Blocks are deleted only just after a manifest is logged | A greater block could otherwise displace one that was proposed, and leave a manifest that nobody can serve |
| A queue of 1,024 shares | Shares wait in their connections, of which there are 4,096 | The existing fair queue of connections does both jobs |

## Rules that were seen to matter

Each rule was removed in turn, and the test failed.

| without | test | what it showed |
|---|---|---|
| checking the root | `TestTwoPositionsWithADesksKeysCannotChooseWhatAClientReads` | the client read a forged cell |
| checking the heads' hashes | the same | the same |
| an idle client's check of its row | `TestTrafficDoesNotDependOnTheRow` | 133 events on a reader's link, and 38 on an idle one's |
| choosing the row behind the gate | the same | as many events, at other times |
| handing the cell to another goroutine | the same | 19 events against 38 |
| scanning the manifest that was sent | the same | 57 against 38, for a reader of the changed block |
| checking the permit | `TestAServerWithoutAPermitGetsNoShare`, `TestARevokedServerAnswersNobodyAfterItsIssue` | the client went on with that server |
| two random shares | `TestAnyTwoSharesAreUniform` | two of the four pairs of bits never came |
| dummies among the pilots | `TestABlockDoesNotShowItsContacts` | pilots of 0.0 bits for one contact, and 4.3 for a full block |
| random cells | the same | equal cells |
| logging before signing | `TestAPositionPermitsOnlyTheFirstManifestAndOnlyInItsTime` | two manifests with permits |
| catching up before proposing | `TestAServerWithAnEmptyOrDamagedDiskCatchesUpBeforeItAnswersOrProposes` | an empty server answered |

## What went wrong

- We set the hybrid key exchange in the TLS configuration, and package connlimit silently added plain X25519 back. A test that tried a classical handshake found it.
- The traffic gate queues 64 writes and then closes the connection, so an upload failed as soon as the gate shut. The table's connections now block at the gate.
- A connection was first protected from displacement once it had its manifest. Then 4,096 idle connections from as many addresses kept everybody out, for 70 handshakes a second. It is now protected only once its share has come.

## What is left

- A client needs all three positions at once, so under overload most answered shares are wasted. If two million clients start together, their reads need about 10,000 CPU-seconds, and only the later retries will spread them enough. That was not run.
- A flood from thousands of addresses, at thousands of connections a second, displaces honest readers and the start of uploads.
- A manifest that names a block which no server still has stops all reads until the next issue.
- After `ledger replace`, a position can log a second manifest for the issue that is under way.
- Processors other than amd64 have only the plain kernel, which would take 74 CPU-seconds a round at two million clients.
