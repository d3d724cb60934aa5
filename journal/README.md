# The journal

Why deaddrop is as it is: for each decision the problem, the options with their numbers, the choice, and what went wrong. Where an option
was only reasoned about, the page says so. [docs/design.md](../docs/design.md) describes the result.

A page tells what was known when it was written, and a note marked *Later:* says what has changed since. "Earlier measurements" are trials
made before there was any product code; their programs are not in this repository. To begin, read [pure-round](pure-round.md),
[shuffle](shuffle.md), [noise](noise.md) and [ledger](ledger.md).

Older pages use names that the code and the documents no longer use, and paths of packages that have since moved. [Old names](#old-names), at the end of this page,
translates them.

## Design decisions

### The round

| | |
|---|---|
| [pure-round](pure-round.md) | Log a 40-byte secret and the input's digests, and derive all else. Replay and standing in are then one path |
| [onion](onion.md) | Three layers of standard HPKE, 48 bytes each, bound to the round's keys. A second client checks the page |
| [shuffle](shuffle.md) | Sort by a keyed hash, in one exchange of padded cells: 19% padding at 32 shards, and 27% at the last position |
| [intake](intake.md) | A head and a tail for each shard, so the first of two answers seals it. Outcomes are claimed by a 16-byte digest |
| [ledger](ledger.md) | Write-once records on etcd, and three safe ways to restart. None lost in 59,705 rounds of random faults |
| [five-replicas](five-replicas.md) | With five, one dead and one restarting cost no round. A new address still needs all of them |
| [four-of-five](four-of-five.md) | Four replicas can start without the fifth. An exhaustive model broke five versions of the rule, and found a flaw in the old ones |
| [importing-commits](importing-commits.md) | A new ledger imports the old one's commits once, in place of a second replication protocol |
| [long-stalls](long-stalls.md) | Keep a run-length encoded list of the rounds that never committed, so that a stall of any length ends in *aborted* |
| [outcomes](outcomes.md) | The ledger keeps a day of commits, and a closed round without one aborted. That replaced the history and the workers' copies |
| [rolled-back-intake](rolled-back-intake.md) | Two old disks cannot show that they are old. Gateways report what they saw accepted, and the round aborts |
| [reserve-logs](reserve-logs.md) | A fourth intake log, chosen when a gateway asks, so that a restart of every worker does not empty a round |
| [stand-ins](stand-ins.md) | Pull each piece, and ask the next worker after 1.5 s of silence. No coordinator |
| [placement](placement.md) | Both copies in different zones, by a ring and not a hash. A lost zone costs one round about a second |
| [roster](roster.md) | The replicas log who is working, and ping the workers for everybody. One rule replaces three verdicts, in more lines |
| [wide-networks](wide-networks.md) | 100 machines a position make 192,000 calls a round in place of 354,000. The workloads with failing zones, run again |
| [clocks](clocks.md) | Every server goes by the median of three replicas. With the fastest, 39 of 200 schedules failed |
| [board](board.md) | Position 1 pulls knocks straight from position 3, and keeps them for a day. About 0.01 s more a round, at 20,000 clients |
| [hostile-readers](hostile-readers.md) | Each gateway copies each board once, and serves it by itself. Against 15,360 hostile sockets a desk had its board in 14 s |
| [one-page-store](one-page-store.md) | Workers and gateways store boards in one format, one loop copies them, and copies are checked against a digest. 80 lines fewer, not the 450 we had guessed |
| [retention](retention.md) | Replies and boards are kept as long as their commit records, which replaces pauses and eviction. Full disks refuse uploads |
| [one-poll](one-poll.md) | One poll of each replica for time, health, configuration and keys: half the calls, but 200 more lines. Of 44 planted bugs, 14 needed new tests |
| [third-copies-and-witnesses](third-copies-and-witnesses.md) | Replies get a third copy after the commit, and workers keep the commits for a new ledger. A window remains for each |

### Privacy

| | |
|---|---|
| [noise](noise.md) | A median of seven, with a shared total: 25.7 million rounds at ε = ln 2, where Laplace and Vuvuzela's theorems give 68,888 |
| [accountant](accountant.md) | Compose by direct convolution on a widening grid, never optimistically: within 0.07% of earlier measurements, in 0.4 s |
| [knock-noise](knock-noise.md) | Fake knocks at every position, at no cost to conversations. They cover 1,194 knocks |
| [a-line-on-the-wire](a-line-on-the-wire.md) | A client asks, builds and sends at three fixed moments, whatever its application does |
| [seeing](seeing.md) | A node shows only what its links show, to 0.1 s. No CPU or heap metrics |
| [one-shard-per-onion](one-shard-per-onion.md) | Duplicates across shards, and an unlogged input, each showed which bucket holds an onion. Now an onion has one shard, and only logged input is scattered |
| [secret-counts](secret-counts.md) | At position 3 a table's size followed a secret count, and one pair moved a step by 98 µs or more. Now by 0.2 µs, behind a jitter on every step |
| [traffic-and-work](traffic-and-work.md) | A bad TLS record timed a client's work on a reply, and late keys timed its disk. Traffic now waits at a gate below TLS, and the work is padded |
| [stolen-keys](stolen-keys.md) | Signing keys are trusted only under a lease, and a full list of revocations ends its issuer. Two attempts at the shared ticket key failed |

### Speed

| | |
|---|---|
| [x25519](x25519.md) | Eight ladders at once on AVX-512 IFMA: an open falls from 49 to 5.8 µs |
| [without-ifma](without-ifma.md) | Exact floating point on AVX2: 13 µs a ladder, against 19 in integers and 52 in `crypto/ecdh` |
| [one-machine](one-machine.md) | More shards than workers, and memory that is kept: under 3 s a round. Huge pages gained nothing |
| [long-links](long-links.md) | One paced connection for each piece, with BBR: a transfer over 80 ms falls from 0.7 to 0.2 s |
| [critical-path](critical-path.md) | A round follows the load on each machine's network, so more and smaller machines are faster. Six kinds of tuning gained nothing |
| [tail-loss](tail-loss.md) | Bytes of padding after each piece let TCP find a loss at its end. A second connection and more frequent pings lost |
| [after-the-deadline](after-the-deadline.md) | A profile of one machine's round. Cheaper lookups and a postponed collection save about 0.4 s after the commit |
| [multiplexed-connections](multiplexed-connections.md) | Two HTTP/2 connections to each peer, opened at start-up. A cold start of 60 workers commits on four cores, and a steady round makes no handshake. Frames of our own have since replaced HTTP/2 |
| [framed-calls](framed-calls.md) | Six kinds of frame replace HTTP/2. A byte costs 1.4 ns in place of 2.6, and a short call half as much. Busy cores delay both alike |
| [round-memory](round-memory.md) | Workers keep, reuse and erase their buffers, and leave intake logs on disk: a sixth less processor time and a third less memory. Fresh huge pages were the dearest of all |
| [bytes-after-the-deadline](bytes-after-the-deadline.md) | On paper only: floors of 1.8 and 5.5 s at 1 Gbit/s, a design for scattering before the deadline, and 192,000 calls for 100 machines a position. Larger savings of bytes break privacy |
| [early-scatter](early-scatter.md) | Position 1 scatters what it has 3 s before the deadline, with half of its noise. Two coarse timing attacks found no leak |
| [early-scatter-attacked](early-scatter-attacked.md) | An independent review, 76 rounds with faults and no violation, and a verdict on each changed test |
| [between-the-transfers](between-the-transfers.md) | A radix sort, work during transfers, shorter cells and direct I/O shorten the steps between transfers. Processor time and memory did not fall |
| [slow-machines](slow-machines.md) | Spare workers, a probe of cores and links before each round, and no backup that cannot win |
| [slow-gateways](slow-gateways.md) | A slow machine's gateway sends its clients away with no change of protocol, and the probe also serves the round that is about to start |
| [late-roster](late-roster.md) | A spare takes over in the first round of a fault, an heir prefetches its logs, and the probe allows for the clients' traffic. What ranges weighted by speed could gain |
| [large-shard-hedging](large-shard-hedging.md) | Fixed hedge delays made three workers peel one large shard. They now grow with the capacity. Two other causes of slow failovers remain |
| [hedge-budget](hedge-budget.md) | Ask backups for at most half of a position at once. Ten silent neighbours cost 3 s, not 16 |
| [failure-detector](failure-detector.md) | Ping a peer while a hedged request waits, and probe a backup before using it. A silent machine is suspected after 0.6 to 0.9 s, not 1.5 |
| [fast-failover](fast-failover.md) | Backups take over by themselves, on connections that are already at full speed, and a suspected leader is replaced at once. Three failed machines cost 1 to 2 s where they cost 3.5 to 4, in a small network. The takeover is [gone](slow-hosts.md) |
| [congestion](congestion.md) | The clients' retries and handshakes made congestion permanent. A client that meets a long silence now stays slow for five rounds. That cured a model, but not the real machines |
| [retry-budget](retry-budget.md) | One token bucket limits all of a client's retries, and a TLS client keeps a slow connection until it has another |
| [lasting-overload](lasting-overload.md) | Starved gateways showed that a client could discard the key of its own outcome. Two ways to favour datagrams got no more uploads in |
| [small-networks](small-networks.md) | Waking processes for single polls cost more than the mixing. Polling together takes 33 nodes from 30 to 21 CPU-seconds a round |
| [peeling-on-arrival](peeling-on-arrival.md) | Peeling a shard while it arrives saves a sixth of the latency on a 400 Mbit/s link, so it stays |
| [worker-heap](worker-heap.md) | Collecting garbage by hand was no faster than Go's default and saved 8% of the memory, so it is gone |

### Clients at the gateways

| | |
|---|---|
| [websockets](websockets.md) | Two ports share one loop and one set of limits, and frames are decoded in place, so a browser has no goroutine |
| [protocol-6](protocol-6.md) | Today's client protocol, as designed: one request on a fixed timetable, a handshake by datagram, and 1,483 bytes a round |
| [timetable](timetable.md) | What a client sends when, in a model of a crowd. The moments on paper collapsed under congestion. Signed exclusions, and a run through Tor |
| [silent-gateways](silent-gateways.md) | Why a silent zone's TLS clients were late on separate machines: their timeouts included S, and the load generators were short of cores |
| [longer-waits-tried](longer-waits-tried.md) | What the waits that grow with S cost under faults: no loss, later replies, and missed TLS uploads when several zones have silent gateways |
| [named-shards](named-shards.md) | Which shard a gateway has its clients name, also while others are down, and quotas that fit the logs. The design's quotas were too small |
| [ticket-epochs](ticket-epochs.md) | One logged ticket key for each epoch, shared like a round's secret. Three first guesses failed against a stolen replica |
| [late-reserve-logs](late-reserve-logs.md) | A test that failed one run in six had found a real fault: a quiet network asked for reserve logs too late |
| [denials](denials.md) | An outcome without a reply needs two gateways. Asking twice about an abort over TLS was a storm of handshakes |
| [tickets-and-datagrams](tickets-and-datagrams.md) | One TLS handshake gives a ticket, and a round is then a few UDP datagrams. Waking a thread cost more than all the cryptography |
| [lost-replies](lost-replies.md) | Send each outcome twice: 1% loss adds 0.25 s at the 99.9th percentile. Acknowledging and asking lost. A client behind a NAT claims just before the deadline |
| [quic](quic.md) | Rejected: 400 to 495 µs a round and 67 KB for each client |
| [cheap-tls](cheap-tls.md) | One event loop below `crypto/tls`, which reads in batches: about 55 µs and 10 KB, where goroutines took 210 µs and 22 KB |
| [tcp-port](tcp-port.md) | One goroutine reads all TLS connections, and boards become files on plain HTTP. A TLS client costs about 0.4 of its time and memory |
| [admission](admission.md) | Each gateway admits a share of the capacity, and reserves places for clients that were already sending. [fair-draw](fair-draw.md) replaced those places |
| [batched-gateway](batched-gateway.md) | Requests run to completion in batches, and first tickets come by datagram. The kernel's work on packets is what is left |
| [overload-share](overload-share.md) | The replicas set one share of the clients, from probes of the gateways' cores and from late commits. No collapse, but the targets are missed. Starved gateways showed that clients dropped their own late replies |
| [one-overload-controller](one-overload-controller.md) | One pure function in the gateway sets the share, and the replicas take the median. The control law matters less than patient clients and a share in every Outcome |
| [narrow-links](narrow-links.md) | Hedged claims filled the incoming link, and silence made clients dial. The first Answers now measure the link, and a jammed gateway refuses. Three times the load still collapses |
| [after-a-jam](after-a-jam.md) | Behind a tunnel the controller cut too deeply, and then let everybody back into a second collapse. It now rises in steps, and stops when the logs lag |
| [steering-and-noise](steering-and-noise.md) | On busy hosts most of the probe's verdicts do not last, so moving a gateway's clients takes more evidence than moving a shard |
| [patient-clients](patient-clients.md) | Version 7 puts the share in every Outcome, and clients take turns. Silent clients send half as much. Their dials remain, since blocked datagrams look the same |
| [overload-lobby](overload-lobby.md) | Stale dials in the kernel's queue kept desks out for minutes. An overloaded gateway now accepts them all, and serves readers first |
| [overload-by-shortfall](overload-by-shortfall.md) | A gateway sheds clients only after uploads have queued until a deadline, and first stops the hedged claims. The goodput's targets are still missed |
| [overload-margins](overload-margins.md) | The audit's flood failed by its own recorder's lock. Stalls shed nobody. Two faults of overloaded gateways, and how far their tests are from failing |
| [late-not-lost](late-not-lost.md) | After a surge, every accepted onion gets its reply, but a claim waits behind those of the clients who were left out. How late the last of millions is on a lossy link |
| [one-pace](one-pace.md) | A gateway finds its pace from the kernel's queue, and serves four priorities in order. Outcomes take 1.9 s in place of 2.8, but a link that suddenly narrows does better with a ceiling |
| [handshakes-last](handshakes-last.md) | Handshakes take the time that a round leaves, and waiting clients ask less. A storm's tail was dropped claims, and is now the timetable itself |
| [needless-dials](needless-dials.md) | Why clients dialled with no fault, and a TLS client's nine packets. Handshakes give way by idle time, and not by runnable threads |
| [fair-draw](fair-draw.md) | A draw among address prefixes, with no state between rounds, replaces reserved places. One budget stands in front of every request |
| [gateway-cpu](gateway-cpu.md) | Waking threads and the kernel cost far more than allocation did. Goroutines that wake together replace the event loop. A second pass removed more wake-ups, and shared the intake logs' syncs |
| [gateway-second-pass](gateway-second-pass.md) | Outcomes from two gateways, fetched before the commit, measured against the earlier design |
| [packets](packets.md) | None of a client's five packets can go. Full gateways' clients hedge before the deadline, and second copies wait for all first ones |
| [hedges-after-the-uploads](hedges-after-the-uploads.md) | Later hedged claims halved a gateway's peak of packets in the simulator, gained nothing on real machines, and were taken back |
| [late-answers](late-answers.md) | A client takes a late Answer for congestion, and asks for a handshake key less often. Each halves its packets behind a long queue |
| [slow-rounds](slow-rounds.md) | Claims took half of a full machine's packets, and so prolonged slow rounds. A wider window for claims lost on six machines, and came back in part for thirty |
| [lost-zone](lost-zone.md) | The first claim goes to a third zone, and sooner, and second copies leave in reverse order. A lost zone with 1% loss takes 13 s in place of 23, with no padding |
| [one-client-state-machine](one-client-state-machine.md) | One pure state machine of about 700 bytes decides for both transports. Polls, and not unanswered uploads, decide when to fall back to TLS |
| [client-second-pass](client-second-pass.md) | One kind of request, one backoff and a shuffled list of gateways. A dead gateway costs a datagram client nothing, and a TLS client under 3 s |
| [leaving-a-gateway](leaving-a-gateway.md) | Leave a silent gateway 9 s after the deadline, stay with one that says it waits, and try eight others quickly |
| [hostile-clients](hostile-clients.md) | Limit handshakes by processor and not by rate, keep a lobby, and seal after a lull. A storm ends in 11.9 s, not 22.5 |
| [before-authentication](before-authentication.md) | Meter the bytes below TLS, on every listener and dial. Attacks that took a node 2 to 4 GB now take under 80 MB |
| [storms](storms.md) | Accept no faster than hellos are answered: 62,000 clients on one core are seated in 40 to 45 s, not 64 or more |
| [claims-apart](claims-apart.md) | Accepted onions' claims have sockets and queues of their own. In a surge, the slowest reply fell from 39 s or more to about 10 |
| [late-rounds](late-rounds.md) | A round that is overdue after a failed one cuts the share, whichever link is narrow. Most of the runs on the scale model were void |

### The messenger

| | |
|---|---|
| [readers](readers.md) | The crowd runs the messenger's own line and reads, and stores only a round's number |
| [site](site.md) | One program runs in two Workers, and the vault's is made from memory, so no request shows a source. A brief tip takes under 150 s |
| [site-attacked](site-attacked.md) | The site and the vault under attack: one copy of the storage cleared most readers, and unlocking called every message saved. Both are fixed |
| [file-transfers](file-transfers.md) | A verdict in the acknowledgement replaces offers and receipts, and a spare write in every eighth round hides the receiver's. Twenty pages take 100 minutes |
| [big-desk](big-desk.md) | With 5,000 conversations, a restore takes 2 s where it took 10, and `inbox` 3 s where it took 6.5. Syncs were the cost |
| [large-desk-page](large-desk-page.md) | The page redrew every conversation and message for each key. It now draws the latest 100, and opens a long conversation in 0.35 s where it took 8 |
| [held-messages](held-messages.md) | A restored store holds what was queued, epoch 0 lasts for a day, and only proven time erases a message |
| [what-moves-next](what-moves-next.md) | One function says what moves each tip and message next, and a tip borrows a free line |
| [ratchet](ratchet.md) | Keys step by round, in a tree of hashes: 3.6 µs after a year away, where a chain takes 108 ms. Four bytes of header |
| [restored-stores](restored-stores.md) | Pieces name a hash of the stream before them, so a restored or copied store is noticed and recovers in a few rounds. The header grows to nine bytes |
| [lifetimes](lifetimes.md) | Each message carries its lifetime, timers allow for a wrong clock, and a freed page keeps its version, so one old file brings nothing back |
| [healing](healing.md) | A hybrid key exchange in idle frames, at the meeting and then daily. A listener is shut out after two turns, and so is an old backup |
| [compression](compression.md) | Brotli beat a trained zstd in every language: 3,000 characters in 16 rounds, from 43. A cancelled piece has two versions, and the acknowledgement picks one |
| [lines](lines.md) | Only the user moves a line. A desk with 500 takes about one CPU-second a round |
| [store](store.md) | Two mirrors of sealed pages, overwritten in place: 0.5 ms a save |
| [changing-the-key](changing-the-key.md) | A new passphrase brings a new key, in place and while the desk runs: 6 s for 160 MB. systemd holds the desk's port |
| [users-text](users-text.md) | Invisible characters are judged by their neighbours, files are decoded or refused, and a checksum finds the end of an invitation |
| [page](page.md) | The page's secret is in its path, and one held request brings the whole state: 11 ms to draw 600 contacts |
| [shared-desk](shared-desk.md) | Each journalist has a revocable address, through SSH. Their page is paced and padded, because the tunnel can be watched. A lock leaves the lines running |
| [backups](backups.md) | A snapshot of a running store, without making a line wait. A backup is as dangerous as a seized desk |
| [translation](translation.md) | The English text is the key, for Go's sentences too, and a test finds what a catalogue lacks |
| [watching-a-messenger](watching-a-messenger.md) | Copies of a store must look exactly alike on the wire; ten planted leaks were caught. A source uses 108 MB a month |
| [scans-in-black-and-white](scans-in-black-and-white.md) | A page of text goes as a PNG of one bit a pixel, unless a threshold would bring out faint detail; JBIG is a third smaller, and no browser shows it |
| [scans-checked-mark-by-mark](scans-checked-mark-by-mark.md) | A scan's black-and-white form is compared with the picture, and the marks that it gets wrong keep their colours |
| [faint-detail-in-scans](faint-detail-in-scans.md) | Faint print and smeared tracking dots are erased from a scan, and a page that may lose writing by that is refused |
| [files-as-text-and-pixels](files-as-text-and-pixels.md) | Send what a file shows. PDFium in WebAssembly beat a pure-Go reader, at 9.8 MB; a character that changes no pixel is hidden |
| [tips](tips.md) | A first message on the boards: 33 rounds for 1,000 characters, under ML-KEM, and with no write at the desk that depends on it |
| [vaults](vaults.md) | A source's messenger inside a reader: who stores it and when, row locators, and the size of the crowd |
| [brief-tips](brief-tips.md) | A kind of tip that fits one visit, and what it gives up |
| [price](price.md) | A proof of work for each knock, hidden in the ephemeral key of its box, and why it is not memory-hard |
| [spool](spool.md) | A desk writes every board to disk before it searches it, which replaces four mechanisms and drops no paid request |
| [promises-not-kept](promises-not-kept.md) | The promises that had been narrowed have their words back, and the limits that break one are open bugs |
| [drafts-have-one-owner](drafts-have-one-owner.md) | A draft belongs to one tab, and moves only when that tab has gone, so there are no copies to reconcile |

### Waiting answers

| | |
|---|---|
| [waiting-answers](waiting-answers.md) | On paper: desks publish answers in a table that every client reads by authenticated PIR, and sources reply on the boards. About 13% more processor time, and 11.9 MB a month |
| [table-servers](table-servers.md) | That table as built: a scan of 0.28 ms a share, 6% more processor time and 11.2 MB a month at two million clients, and what changed from the paper |
| [processor-time](processor-time.md) | Scheduling the IFMA ladder saves a fifth of it. Calls and wake-ups matter only in small rounds. Without IFMA the worst round takes 0.90 as long and as much processor time, against goals of 0.8 |
| [cheap-arrivals](cheap-arrivals.md) | GFNI, byte shuffles and connections in groups halve a table server's time. An arrival went from 8.2 to 4.2 ms, which misses the goal of 3. The crowd needs 30 table servers a position |
| [rows-and-posts](rows-and-posts.md) | Fourteen changes to that design in the conversation, eight faults that random histories found, and the test that fails without each rule |
| [answers-on-the-device](answers-on-the-device.md) | Posts are shown from the desk's padded log, and a read makes three fixed writes. A desk holds 2,000 sources, and builds a full block in 0.3 s |
| [answers-for-users-and-operators](answers-for-users-and-operators.md) | A message is saved first, and posted only after its cost was shown. One flag of a draft lists a desk |

### Running a network

| | |
|---|---|
| [set-up](set-up.md) | Three operators sign files that any channel can carry, with a tool that answers ten tricks of the other two |
| [watching-a-desk](watching-a-desk.md) | A desk has a health address with one bit, and its owner a record of who removed or exported something |
| [who-has-a-source](who-has-a-source.md) | One rule says who may read and remove a source's conversations, wherever the source returns |
| [short-identifiers](short-identifiers.md) | Every short ID, what its collision does, and which must widen |
| [sizing](sizing.md) | One rule for machines, and one script that installs and restarts a position |
| [reference-cluster](reference-cluster.md) | Where the time goes on separate machines, with spares, a probe and one pace |
| [inventory](inventory.md) | One file of named nodes replaces four commands, and six commands lead to running nodes. The code did not get smaller |
| [zone-layouts](zone-layouts.md) | Which layouts the tools refuse, and zones in quotas and clients. Late TLS uploads that missed a round fell from 149 of 500 to none |
| [editions](editions.md) | One signed file carries the editions that still matter, 16 earlier ones at most, so machines and noise change while rounds run |
| [following](following.md) | Gateways send that file to every client unasked: about 5 KB a connection |
| [certificates](certificates.md) | An offline root, a year's issuer, and 7 days for a node. Revoking a key closes its open connections |
| [renewal-and-expiry](renewal-and-expiry.md) | Renewals travel as editions do, and reach expired nodes too. A client whose configuration has expired sends only idle onions |
| [gossip](gossip.md) | Every server pulls editions and revocations each second. A thief was cut off two hops away in 0.8 s |
| [changes-under-load](changes-under-load.md) | Eight kinds of change, with 176,000 of 176,000 replies. On two shared cores, two of them cost clients rounds |
| [released-data](released-data.md) | Files made by the first release are test data, and the upgrade from it runs under a shifted clock on any date |
| [install-and-upgrade-trials](install-and-upgrade-trials.md) | The manual goes into every package. The first release's parked conversations use waiting answers after an upgrade |
| [upgrade-from-the-third-release](upgrade-from-the-third-release.md) | Two interrupted upgrades from 6c501405 lost nothing. Two fallbacks for old peers stay, since without one every round aborted |
| [shipping](shipping.md) | One 25 MB program, built reproducibly, and why the usual systemd and Kubernetes forms were not used |
| [releases](releases.md) | GoReleaser makes 16 reproducible files. The units work under systemd; Wine showed two faults on Windows |
| [configuration-parser](configuration-parser.md) | A subset of TOML, read line by line. Refusing a hostile configuration takes 8 MB, where it took up to 596 |
| [edition-format-3](edition-format-3.md) | New fields are named extensions, so old signatures hold. The parser stays: a library takes 31 to 316 MB |
| [every-revocation](every-revocation.md) | 768 of 1,024 revoked keys still worked. The list now has room for every node, and a revocation without room is refused |

### The shape of the code

| | |
|---|---|
| [three-programs](three-programs.md) | The messenger, the server and the lab are separate programs. The messenger links 10 third-party modules, where it linked 52 |
| [messenger-split](messenger-split.md) | History, delivery, storage, the clock and the desk are separate packages, and a journalist's access is checked in one place. Stores have format 4 |
| [one-mechanism](one-mechanism.md) | The mechanisms that were merged, with lines before and after. There are fewer of them, but product code did not shrink |
| [libraries](libraries.md) | Two findings on renewal and expiry are closed. Which hand-written parsers and locks gave way to libraries, and which stay |

## Measurements

| | |
|---|---|
| [baseline](baseline.md) | The first whole chain: 19 to 22 s for 2,000,000 onions on 32 cores. One run of six broke a promise |
| [earlier-runs](earlier-runs.md) | The measurements of earlier versions, on one machine and on many, with their plots |
| [full-size](full-size.md) | 2,000,000 connections on 30 machines a position; gateways pace their writes at 14,000 a second. One calm round of 30 missed 5 s |
| [six-machines](six-machines.md) | With each machine loaded as by 10,000,000 clients, calm rounds take under 8 s. A failed machine takes 14 s, and a lost zone up to 38 |
| [thirty-machines](thirty-machines.md) | The reference cluster carries 7,000,000 clients, and collapses with 10,000,000. Dials and claims wait longer at full gateways |
| [scale-model](scale-model.md) | Namespaces and control groups model that cluster on one host, with the released programs. A calm round takes 8.3 s, and a lost zone 22.5 |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a calm round beside its limit, with what the machines did meanwhile |
| [sharing-a-peel](sharing-a-peel.md) | Idle workers do X25519 for a slow one. That gained 0.5 to 1.0 s on the scale model, and nothing that showed on real machines, so it is only a patch |
| [stripes](stripes.md) | On some virtual machines one connection carries a third of the link, so the longest pieces use four |
| [calls-by-endpoint](calls-by-endpoint.md) | On thirty machines most calls are pings, the probe and lookups, and not batches. The handshakes come from new pairs of workers |
| [withheld-cores-model](withheld-cores-model.md) | The test bed and the simulator can make a tenth of the machines briefly slow, which is what the collapse needs |
| [slow-hosts](slow-hosts.md) | A slow machine's link jams once TCP resends what is queued. Clients of full gateways now keep off it, and backups wait to be asked. Thirty machines then carried 10,000,000 clients in four runs of eleven |
| [extra-time-traced](extra-time-traced.md) | A lock convoy in the pace cost 0.6 s with 500,000 clients. The probe and the order of outcomes are most of the extra processor time that we can name |
| [version-5-runs](version-5-runs.md) | Thirty machines a position, floods and failed gateways, with version 5 of the client protocol |
| [growth](growth.md) | Memory and disks stay level over 200 rounds. Only crashes left anything behind |
| [gateway-results](gateway-results.md) | 2,000,000 mixed clients on one machine in 4.0 to 4.3 s and 19 GB. A datagram client costs 64 µs a round, where the goal was 30 |
| [calm-round](calm-round.md) | Retention, zones, the roster and HTTP/2 add 0.8 s to the median round of 2,000,000 clients on one machine, probably through bulk transfers. No healthy worker was ejected |
| [version-6-at-full-size](version-6-at-full-size.md) | With 2,000,000 clients, 0.80 of cadb7796's CPU time and 0.62 of its memory. A slow warm-up hid that, and X25519 and the kernel are what is left |
| [one-machine-with-the-table](one-machine-with-the-table.md) | Fourteen more runs without IFMA. The table costs 13% more CPU time. The targets against cadb7796, for 5,000,000 clients and for moving clients are still missed |
| [closing-measurements](closing-measurements.md) | Zones, floods and the launch meet their limits. With 2,000,000 clients, 0.77 of cadb7796's CPU time and 0.60 of its memory. Half of the cost of moving clients was the generator's. TLS clients leave a paused gateway later than before |
| [real-machines](real-machines.md) | Forty rounds of power cuts and other faults on 28 machines, twice. No violation; two rounds still missed 15 s |
| [gateways-on-real-machines](gateways-on-real-machines.md) | 2,000,000 mixed clients on 57 machines, with a burst at the deadline and with new addresses. Needless repeats lost uploads at first; after a fix every on-time upload got in |

## Reviews and attacks

| | |
|---|---|
| [privacy-review](privacy-review.md) | What five independent readings found, and what is left. One: copies of two onions took 67.9 ms if they talked, 63.2 if not |
| [attacks](attacks.md) | Two corrupt positions against an honest one. Each defence was taken out in turn, and a test failed |
| [final-privacy-attack](final-privacy-attack.md) | An independent attack on the second version. An outcome could time a client's work, a revoked gateway could keep the ticket keys, and a revoked replica could have commits called aborted |
| [roster-review](roster-review.md) | An independent review found no leak in the roster or in HTTP/2, reserve logs that came too late, and three weakened tests |
| [frames-and-memory-reviewed](frames-and-memory-reviewed.md) | A second reader found no wrong answer in the frames or the pool, two buffers that kept secrets, and three looser tests |
| [protocol-6-attacked](protocol-6-attacked.md) | Version 6 under attack: two wrong answers, seven ways for a stolen gateway to silence a client, and what its ported tests loosened |
| [capacity-attacked](capacity-attacked.md) | The probe, the steering, the pace and version 7 under attack: a stolen backup could silence a client, a flood could stop second copies, and nothing was found to depend on who talks |
| [late-changes-attacked](late-changes-attacked.md) | Repeated tests of twins and a reading of the last changes: a stolen gateway could hold a new client, and long periods had lost their keep-alive |
| [gateway-attack](gateway-attack.md) | An independent attack on the second gateway: seven defects, most of which needed one address. What became of each old test |
| [final-flood-attack](final-flood-attack.md) | An independent attack by floods on the final code: a slow accept loop, lookups aimed at one worker, and boards that were never finished |
| [messenger-review](messenger-review.md) | An independent attack on tips, turns and the shared desk. A failed tip lost its ML-KEM protection, a cancelled one stayed in the store, and one knock could double two sizes |
| [messenger-trial](messenger-trial.md) | Restores, wrong clocks, text and kills on real processes: six faults fixed, one of which lost tips, and three left |
| [files-tried](files-tried.md) | An independent trial of files. The desk held against hostile ones; extraction kept much hidden text, so overlapping text in a PDF is now drawn in layers |
| [waiting-answers-attacked](waiting-answers-attacked.md) | An independent attack on it as built. Six faults were fixed, among them a flood of additions that silenced a desk for ever |
| [limits](limits.md) | Which of the stated limits were bugs, and why the others stay |
| [new-user](new-user.md) | From a fresh clone on two cores: a message 15 s after the build, and the tests in 8 min 13 s, with four left to CI |
| [new-maintainer](new-maintainer.md) | A first reader followed one onion and placed six changes. Seven statements were wrong or incomplete, and the table of changes misled twice |

## How we know

| | |
|---|---|
| [checker](checker.md) | Record every frame, and judge by the mailbox rule alone: about 140 bytes a client a round |
| [noise-and-clocks-in-the-lab](noise-and-clocks-in-the-lab.md) | Count the noise from the ledgers in every run, and convert each load host's record to position 1's time |
| [fault-injection](fault-injection.md) | Fail the real program from outside, with no root. Every run, the failed ones too; 15 s is met with under a second to spare |
| [simulated-budgets](simulated-budgets.md) | The simulator charges cores, bytes and packets, and reproduces overload, a slow machine and a lost zone. Its figures beside those of the real programs |
| [simulation](simulation.md) | The real servers on a fake clock, network and disk: 10,000 schedules with no violation, after a first run with 13 failures; then a search of every kind of schedule, and what it costs |
| [independent-check](independent-check.md) | Another's client, faults and checker: the promises held on 1,605,411 onions. The time limits need processors to spare |
| [the first list of promises](first-promise-list.md) | Where each promise came from, its first verdict, and where the documents then weakened it |
| [the audit](audit-runs.md) | Every run of the independent check, with the failed and void ones, and the changes to its rules |
| [statistics](statistics.md) | Tests of shuffle and noise with false alarms under 10⁻⁹, and the timing channel behind a random delay of up to 80 ms |
| [fuzzing](fuzzing.md) | 82 million inputs to 33 targets. Two bugs, of which fuzzing found one |
| [bugs](bugs.md) | What the fault tests found, and what each would have cost |
| [replanted-bugs](replanted-bugs.md) | After the test fixtures were merged, 89 bugs were planted again. 86 were caught, and the tests now catch the other three |
| [one-independent-client](one-independent-client.md) | The audit's client replaces the second one, and 22 of 23 planted bugs were caught. Each mechanism is described on one page |
| [flaky-tests](flaky-tests.md) | Go's race detector crashed in 40 fake-clock runs of 40; on one processor, in none |
| [dependable-ci](dependable-ci.md) | Fixed seeds, a check for new tests and fewer race builds. What is still missing, and each whole run |
| [twins](twins.md) | Limits on real time get twins in simulated time, so that a slow host fails fewer correct commits |
| [test-suite](test-suite.md) | A plain `go test` in about 4½ minutes on two cores, where it took 11; CI in lanes; the causes of three failures; and where each old CI step went |
| [chance-failures](chance-failures.md) | Each random test's chance of a false failure. Two were above one in a million, at 6% and 0.02% |
| [hostile-clients-in-ci](hostile-clients-in-ci.md) | A false violation that the load generator caused, and five more rare failures, most of them found with an imitated busy disk |
| [chance-failures-on-real-processes](chance-failures-on-real-processes.md) | Three tests were wrong. Syncs of 100 ms abort nearly all rounds of 1 or 2 s, and we did not find what slowed the disk |
| [margins-of-timed-tests](margins-of-timed-tests.md) | A gateway's restart needs four cores to leave a safe margin for TLS handshakes. Slow syncs came while the disk had little work |
| [weakened-tests-decided](weakened-tests-decided.md) | A second verdict on the tests that became weaker, and which of them were made strict again |
| [changed-tests-reviewed](changed-tests-reviewed.md) | An independent verdict on 18 changes to tests, of which two were rejected in part. What a longer timeout for dials costs |
| [wycheproof](wycheproof.md) | Outside test vectors in every lane of the assembly. They found no defect, and caught 16 of 16 planted ones |
| [visits](visits.md) | Clients that arrive and leave: who is due, what a leaver is owed, and the target's crowd on the scale model, in 8 s with everyone in |
| [datagram-load](datagram-load.md) | The test bed runs the real state machine, thousands of clients to a socket, for 2 µs of its own on each reply datagram while the servers are timed |
| [lighter-generator](lighter-generator.md) | Issue most first tickets in the generator, and keep the real state machine. 2,000,000 clients start in 27 s and take 12 GB; CPU time missed its target |
| [test-bed-6](test-bed-6.md) | A response is matched with a request that is still owed one, which also shows amplification. The rules of the checker for version 6, and its first runs under faults |
| [load-in-floods](load-in-floods.md) | Event loops that own their clients on both transports, and handshakes paced by the run queue: 0.29 s behind schedule in a flood of five times the capacity |

## The numbered bugs

Each has a page in [bugs/](bugs/README.md). [cost-of-the-fixes](cost-of-the-fixes.md) measures those from 192 on together.

## Old names

The pages above are kept as they were written. The [glossary](../docs/glossary.md) and [docs/design.md](../docs/design.md) have the current terms and packages.

| older pages say | it is now called |
|---|---|
| backlog; settle | repair queue; repair |
| beat; echo | heartbeat; ping |
| bed; story; judge; breach | test fixture; scenario; checker; violation |
| calm; rooms | fault-free; packages |
| clerk | replica client; cluster clock |
| courier; errand | session; pending request |
| dawdle | timing jitter |
| description; charter | network configuration; network identity |
| diary | status recorder |
| floor | the ledger's low-water mark, or an operator's minimum noise |
| fold; copies | deduplicate; duplicates |
| gossip, news; behind | configuration sync; stale |
| holder of an intake log, intake replica | the log's head or tail |
| keeper, reply replica | holder |
| home shard | assigned shard |
| a gateway's share; receipt | its quota; the Accepted frame |
| homesick; shun | fail back; deprioritise |
| law; chance | distribution; randomness |
| life | incarnation: one run of a process |
| link; lane | RPC; dedicated connection |
| patience | hedge delay, or timeout |
| payer; debt | reply dispatcher; pending reply |
| race, hurry; stand-in | hedged request; backup worker |
| route, of a server | endpoint |
| seal, of an intake log | freeze |
| seat; lobby, guest, regular | connection slot; pending, idle and active connections |
| shelf | board store |
| standing; deaf | peer health; one-way partition |
| stranger | unauthenticated peer |
| the packages `frame`, `network`, `talk` | `wire`, `netconf` and `convo`, in `internal/protocol` |
| the packages `chat`, `vault`, `disk` | `internal/app/web`, `internal/device/store` and `internal/host/durable` |
| the tests `stats`, `reference`, `watch` | `test/privacy`, `test/conformance` and `test/monitoring` |
| `deaddrop node`, `ledger`, `operator`, `status`, `doctor` | the same commands of `deaddrop-server` |
| `deaddrop dev`, `bench`, `fleet` | the same commands of `deaddrop-lab` |
