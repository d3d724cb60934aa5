# The first list of promises

Someone who wrote none of deaddrop listed P1 to P74 of [the promises](../docs/promise-list.md) at commit 4cd39cd. This page has their sources, and the verdicts at that commit, which name four findings:

1. A stall just after a commit destroyed every reply of that round.
2. A lasting overload let replies expire.
3. A worker that answered calls but could not make any cost every round 11 s.
4. A right clock was reported as wrong after a pause.

| | source | check, and what weakens it | verdict at 4cd39cd |
|---|---|---|---|
| P1 | requirements; README | Only by effect: A *second version*, *no stall*. Traffic cannot show a sync. | held by effect; the sync is not checked |
| P2 | requirements; promises.md | A *second version*, *second key set* (a tap hashes every piece); B *second output* | held |
| P3 | requirements; README | A *lost*, *wrong reply*, *reply never given*; L *lost*, *reply never given*; B *lost*, *left out*. W1 | **BROKEN**: findings 1 and 2 |
| P4 | requirements; README | A, L, B *split outcome* | held |
| P5 | requirements | A *doubled*; L *doubled*; M *once, in order*; B *doubled* | held |
| P6 | requirements | A, L *wrong reply* (compares the partner's very bytes); B *misrouted*, *wrong round* | held |
| P7 | requirements; README; promises.md | A *no outcome*, *reply never given*, *misbehaved*; L *no result*, *reply never given*; B *no outcome*. W1, W2 | **BROKEN**: findings 1 and 2 |
| P8 | requirements; promises.md | A *noise*, for positions 1 and 2; B *short of noise* | held for positions 1 and 2 |
| P9 | requirements | Only the board: A *board noise*. Mailboxes never leave position 3. | not checked, except for the board |
| P10 | requirements; promises.md | A, B *late accepted*, with 25 ms allowed for clocks. W5 | held |
| P11 | requirements; promises.md | A *no stall*; M *stall* | held |
| P12 | requirements; README; privacy.md | none (test/privacy and test/adversary look from inside) | not checked |
| P13 | requirements; README | B latency, at full size only. W3 | not checked |
| P14 | requirements; design.md | A *round lost*, plan `pauses` | held for pauses; **BROKEN** by finding 3 |
| P15 | standing rules; promises.md, fault model | every check of A, L and M, under faults. W1, W2 | **BROKEN**: findings 1, 2 and 4 |
| P16 | standing rules; promises.md | By effect: A *two answers*, *lost*, *board status*; M *readiness*. Votes are not seen. W4 | held by effect |
| P17 | standing rules | A *lost*, *reply never given*, *knocks*, *board status*; M *queued survives*, *delivered means stored*. Nothing drops unsynced writes. W1, W4, W6 | **BROKEN**: synced replies were deleted unfetched (findings 1 and 2) |
| P18 | promises.md; protocol.md | A, L, B *wrongly expired* (stalls of 28 periods only). W7 | held |
| P19 | protocol.md | A *two answers*, *expired early*, *no outcome* | held, except at a gateway that restarts in a stall (finding 1) |
| P20 | protocol.md; design.md | A *lost*; B *left out*. W4 | held |
| P21 | protocol.md | A *false refusal*, *refused yet included*; L *refused yet included* | held |
| P22 | protocol.md | A *repeat refused*, *second onion*, *wrong reply* | held |
| P23 | protocol.md; audit/README.md | A, L *left out* | held |
| P24 | promises.md; README | A *round lost*, in every plan. W2 | **BROKEN** by one kind of one-way cut: finding 3 |
| P25 | promises.md; operating.md | A *round lost* | held |
| P26 | alerts.md | A *round lost*, *left out* (four periods), *not ready*; M *readiness*. W3 | held |
| P27 | promises.md | A *second key set*; B *round used twice*. M replaces a ledger, but does not look at keys. | held, without `ledger replace` |
| P28 | promises.md | none | not checked |
| P29 | promises.md | none | not checked |
| P30 | promises.md | none, except by totals: A *noise* | not checked |
| P31 | SECURITY.md; protocol.md | A *misbehaved*, *not ready*; M *no crash* | held, apart from a replica's orderly exit on a full disk |
| P32 | alerts.md | A, plan `rough`: *round lost*, *misbehaved*, *not ready* | held; a replica exits, and must be started again |
| P33 | promises.md | A *ticket lost*, *ticket kept* | held; a gateway that restarts in a stall answers only after it |
| P34 | promises.md | A *left out*, *no outcome*, for loss, replay and moves; none for forgery and reflection | held in part; the rest is not checked |
| P35 | promises.md | A *amplified*; none for the second half | held in part; the rest is not checked |
| P36 | promises.md | B latency with `workloads/failover.toml`; A does not time answers | not checked |
| P37 | promises.md | A *false refusal*; B *full without a flood*. W8 | held |
| P38 | promises.md | A *round lost*, *over capacity*, *left out*. W8 | held |
| P39 | SECURITY.md; promises.md | none (test/e2e and test/flood). W8 | not checked |
| P40 | promises.md | none | not checked |
| P41 | promises.md | A, L *knocks*, A *board status*; B *knock lost* | held |
| P42 | promises.md | A *boards differ*; L *board*. No page is damaged on purpose. W6 | held |
| P43 | promises.md | A *board status*, M *knocks*, for ten minutes only. W6 | held for ten minutes |
| P44 | promises.md | B with `workloads/knock-flood.toml`. W6 | not checked |
| P45 | client/client.go | L *no result*, *doubled*, *two answers*; B *doubled, undelivered*. W9 | held; W9 was not reached |
| P46 | client/client.go; protocol.md | L *lost*, by effect only | held by effect |
| P47 | scripts.md; client/client.go | M *right clock not called wrong*; L *right clock called wrong* | **BROKEN**: finding 4 |
| P48 | promises.md; README | M *equal wire*: TLS only, and only in 12 calm rounds | held, as far as seen |
| P49 | promises.md; protocol.md | M *equal wire* (no Claim over 40 ms after an Outcome), in part | held in both runs; earlier audits failed it three times, and nothing has been fixed since |
| P50 | promises.md | none (test/observer) | not checked |
| P51 | promises.md | none | not checked |
| P52 | promises.md; sources.md | M *socks5* | held |
| P53 | sources.md; messenger.md | M *all arrives*, *once, in order*, *nothing goes back* | held |
| P54 | README; SECURITY.md | M *right person*; none for forgery | held in part; the rest is not checked |
| P55 | sources.md; `send --help` | M *queued survives* (kills, but no power cut or full disk) | held |
| P56 | sources.md; scripts.md | M *delivered means stored* | held |
| P57 | promises.md | M *tips*. W6 | held |
| P58 | promises.md; newsroom.md | M *knocks*, for 16 knocks. W6 | held |
| P59 | promises.md; sources.md | M *restores*; none for two running copies. W10 | held in part; the rest is not checked |
| P60 | promises.md; `restore --help` | none | not checked |
| P61 | promises.md | M *key renewal*, for the first renewal; none for secrecy | held in part; the rest is not checked |
| P62 | promises.md; messenger.md | none | not checked |
| P63 | `inbox --help`; scripts.md | M *inbox --new* | held |
| P64 | SECURITY.md; `init --help` | M *no plaintext*, *refusals*; none for the page | held in part; the rest is not checked |
| P65 | `wipe --help` | M *wipe* | held |
| P66 | newsroom.md | none | not checked |
| P67 | operating.md; promises.md | A *noise*, *round lost*, *board status*; M *edition* | held |
| P68 | operating.md; sources.md | M *refusals* | held |
| P69 | promises.md; operating.md | A *round lost*, *misbehaved*; M *renewal* | held |
| P70 | operating.md | M *revocation*, *renewal* | held |
| P71 | alerts.md | M *status*, *readiness*; A *not ready* | held |
| P72 | privacy.md; SECURITY.md | M *logs and metrics*, in part | held, as far as seen |
| P73 | operating.md | A drains one worker; none for the rest | not checked, except for one drain |
| P74 | README; install.md | none | not checked |

## Where the documents weaken a promise

This section describes the documents at 4cd39cd. There, promises.md begins "What a failure still costs" with "None of the following breaks a promise". That is not so for W1, W2 and W6.

| | what the document allows | what it weakens |
|---|---|---|
| W1 | A third outcome, *expired*: a reply is deleted 25 periods after its deadline, fetched or not. promises.md admits this for a stall just after a commit and for an overload. Both are inside the fault model. | P3, P7, P15, P17. The requirements know only a reply and an abort. |
| W2 | A fourth outcome, *not included*. It is fair for an onion that was never accepted, but promises.md also allows it for punctual uploads when an intake log fails, and lets a round "commit with few or no onions". One lost machine is survived only "provided that a fault-free round finishes about 5 s before the cutoff". | P7, which says "submitted" and not "accepted"; P24 |
| W3 | "Gateways with too few cores may not recover by themselves" (README). Most rounds miss the latency target. A position that lost its majority stalls until *all* its replicas are back. | P13, P26 |
| W4 | Only one machine of a position at a time may have an old or empty disk. With two, "the round can commit without onions that were accepted", and a committed round may be called *aborted*. | P16, P17, P20. The standing rules have no such limit. |
| W5 | A TLS peer can make an upload look 0.2 s earlier than it was. | P10 |
| W6 | A flood of knocks evicts boards, with genuine tips, within three hours. A page is never checked on disk. A desk drops knocks beyond 101,000, and the source is not told. A replaced ledger loses track of boards. | P43, P17, P57. A *posted* tip is promised a day. |
| W7 | After `ledger replace`, or a day after a stall, an aborted round is called *expired*. | P3: not every client is told that it aborted |
| W8 | A flood with enough prefixes keeps anyone out, and one ticket fills a table of claims. If over half the gateways fail, honest clients are refused as *full*. | P37, P38, P39 |
| W9 | A line keeps 32 results, and drops older ones. It gives up on a round as *expired* after 26 later onions, whether or not that round committed. | P45, P18 |
| W10 | A backup from before the latest renewal of keys cannot continue a conversation. Two running copies send two onions in a round. | P59, P46 |
