# The audit's runs

[docs/promises.md](../docs/promises.md#the-verdicts) has the present verdicts, and [audit/README.md](../audit/README.md) says how to run the check.

## After the fixes for tips, vaults and boards

Run 171 was the standard plan with seed 9522 on 30cc31eb, on eight cores of its own and with its folder in memory. It had no violation, and all 29 rounds that had to commit did. The developers ran it.

Run 172 was the plan `crowd` on 9dc7ef3f, with seed 10709, which had shown [bug 835](bugs/bug-835-a-starved-small-gateway-remembers-a-jam.md) in run 170. It had 229,586 onions and no violation, and all 78 rounds that had to commit did.

Three workloads of `bench` ran beside it on 2027-01-10, on the same commit, once each and on separate cores. Each had 100,000 clients. Every round committed, every client that was due got in, and there was no violation. The times are those of the worst round.

| workload | rounds | faults | 99.9% of the replies | the last reply |
|---|--:|--:|--:|--:|
| calm | 4 | 0 | 0.72 s | 0.72 s |
| zones | 11 | 9 | 2.58 s | 2.62 s |
| faults | 18 | 54 | 10.84 s | 14.82 s |

`faults` had ten cores. Its last reply went over TLS, in a round in which one machine of each position was paused, and we did not trace it. Two of its 3,741 scheduled reads of the table brought no cell. On one machine, a power loss drops no unsynced write.

## With arrivals and browsers

**The problem.** The audit's clients never left, none used a WebSocket, and no network had table servers beside the recorded load. The site's own tests have no failing servers.

**The choice.** Plan `crowd` puts all of that in one record, so every old rule judges a newcomer too. An observer cannot tell a browser's upload from its request for keys, and counting a round's input works only with one client.
So a proxy opens each browser's connections with the gateways' keys. That changes their timing, so the plan does not compare a reader's traffic with a source's.

The auditor is a language model that wrote none of the product. Folders were in memory, and the machine's other cores were busy. *Shared* means that two runs had the same seven cores.

| run | product | plan | seed | cores | onions | rounds that had to commit, and did | result |
|---|---|---|---|---|---|---|---|
| 152 | 358ee502 | library | 10601 | shared | 365,590 | 29 of 29 | **Failed: *left out* in five rounds, *false refusal* 117 times, and *untested*.** |
| 153 | 358ee502 | crowd | 10610 | shared | 227,751 | 77 of 77 | **Failed: *browser: saved survives*,** twice. The rule was wrong. |
| 154 | 358ee502 | disks | 10602 | shared | 44,269 | 43 of 43 | no violation |
| 155 | 600e514c | library | 10601 | 7 | 470,089 | 29 of 29 | no violation |
| 156 | 600e514c | crowd | 10611 | 7 | 229,450 | 77 of 77 | no violation |
| 157 | d23f7a95 | crowd, with planted faults | 10620 | shared | | | It failed, as it must. |
| 158 | 8e66ff39 | zones | 10621 | shared | 27,954 | 34 of 34 | no violation |
| 159 | 8e66ff39 | damage | 10622 | shared | 32,877 | 40 of 40 | no violation |
| 160 | 8e66ff39 | halves | 10623 | shared | 9,052 | 11 of 11 | no violation |
| 161 | 8e66ff39 | power | 10624 | shared | 62,712 | 17 of 17 | no violation |
| 162 | c15e1a0e | answers | 10631 | shared | | | All held for 144 texts, and 7 of 7 plants were caught. |
| 163 | c15e1a0e | messenger | 10632 | shared | | | **Failed: *equal wire*,** in 139 of 231 checks. All else held. |
| 164 | c15e1a0e | device | 10633 | shared | | | All held, and 11 of 11 plants were caught. |
| 165 | 66736d4e | crowd | 10641 | shared at first | 229,651 | 77 of 77 | no violation |
| 166 | 1757d0a8 | messenger | 10702 | 8, beside CI | | | All held, *equal wire* too, and 21 of 21 plants were caught. |
| 167 | 1757d0a8 | crowd | 10701 | 8, beside CI | | | **Void.** It was stopped, because CI still needed its cores. |
| 168 | 1757d0a8 | rough3 | 10706 | 8, beside CI | | | **Void,** for the same reason. |
| 169 | 1757d0a8 | library | 10704 | 8, shared at the end | 453,055 | 33 of 33 | **Failed: *left out* in three rounds, and *false refusal* 39 times.** |
| 170 | 6df7ffe4 | crowd | 10709 | 8, shared at first | 222,914 | 78 of 78 | **Failed: *left out* in three rounds, and *false refusal* twice.** |

The final code is 6df7ffe4. It differs from 1757d0a8 only in the time of a client's hedged claim, and has the same servers.
The plans `rough`, `pauses`, `long`, `calls`, `flicker`, `hung`, `clocks`, `split` and `early`, three replicas under the standard plan, `files.py` and `power.py` were not run on this release.

No run lost, doubled or misdelivered a message. A run of `crowd` has about 41,000 arrivals, 320 uploads from browsers, 75 kills, freezes and closed tabs, and about a dozen texts.

- **Run 152** shared its cores with run 153, against the audit's own rule. Its lines missed rounds before the overload too, and its flood built half as many onions as it should. Run 155 had the same seed and the cores to itself. We did not prove that the sharing was the cause.
- **Run 169 failed in the same way,** five to seven rounds after the overload, and it too shared its cores with a run of `crowd` by then. No gateway had lowered its share. The load process noted its own misses 1.3 to 3.1 s late in rounds 114 to 120, against under 0.1 s before, so it was short of processor time itself.
  Everybody was back from round 122. The standard plan has thus passed once on this release, on cores of its own, and not on the final servers. **A slower recovery from an overload is not ruled out.**
- **Run 170 failed in the product.** The overload ended at 73.8, with a share of 101, which then rose by 32 a round. So 237, 141 and 23 lines were left out of rounds 78 to 80, and two uploads were refused as *busy*. Everybody was back from round 81.
  That is within the documented seven to ten rounds, but the audit allows four periods, and three earlier runs of the plan met that. The cause was [bug 835](bugs/bug-835-a-starved-small-gateway-remembers-a-jam.md). It counts against P23 and P94. The browsers broke no rule.
- **In run 153** a page that had just been unlocked called a stored text *Not saved yet* until the next write. The text was there. The rule took that for a loss, and now looks at all of the page's texts. The page errs on the safe side, and we left it.
- **Run 157** had a gateway that told eight times the crowd, and a site whose tabs shared neither their lock nor their files. It broke *wrong crowd*, and the browsers' *two onions*, *saved survives*, *delivered means stored*, *all arrives* and *equal storage*.
  The other new rules have failed only on planted records, in `go test`.
- **In run 163 the rule was out of date.** It had not run since an Outcome grew by a byte and a proxied line gained its keep-alive. It now demands both. On the same record, **2 of 277 checks still fail:** in one late round, an idle client and a talking one each got *pending* and a second copy of their Outcome for one claim.
  The protocol allows that, and the rule allows only one Outcome for a claim. We did not loosen it. Another model read the new rule, and found it stricter.

## Planted faults in files.py

`files.py --plants` has 18 faults, at least one for each check. Most change what a command reports, and so test the check and not the product. These runs had two shared cores, where the script asks for five.

| run | result |
|---|---|
| all plants | **Failed:** 16 were caught. Two cases timed out before their checks, after the first 60 rounds had passed without a commit. |
| those two plants alone | Both were caught. |
| no plants | **Failed:** five of six cases held. One transfer had sent 1,601 of its 2,000 bytes when its 90 s were over, and 79 rounds of the run had aborted. It was not run again. |

## The whole check at 13d2d771

The auditor wrote none of the product. The seeds of `three`, `early`, `pauses`, `calls`, `halves`, `flicker`, `answers` and `files` are new, and the others had failed in earlier checks. No rule, limit or fault of a plan was changed.
The check began at d831ae42, and began again with the same seeds when the product changed. Folders were in memory, and four to six runs went at a time on separate cores. Short commands shared those, and the host withheld up to a fifth of their time.

| run | commit | plan | seed | cores | onions | rounds that had to commit, and did | result |
|---|---|---|---|---|---|---|---|
| 118 | d831ae42 | standard | 76698 | 7 | 475,662 | 28 of 28 | no violation |
| 119 | d831ae42 | library | 61937 | 7 | 474,892 | 26 of 26 | no violation |
| 120 | d831ae42 | three | 74847 | 7 | 457,608 | 22 of 22 | no violation |
| 121 | d831ae42 | early | 94891 | 7 | 301,523 | 17 of 17 | no violation |
| 122 | d831ae42 | rough | 9615 | 7 | | | **Void.** It was stopped within about a minute, because the product had changed. |
| 123 | d831ae42 | long | 39804 | 7 | | | **Void.** It was stopped within about a minute, because the product had changed. |
| 124 | d831ae42 | power | 9704 | 7 | | | **Void.** It was stopped within about a minute, because the product had changed. |
| 125 | d831ae42 | pauses | 29499 | 7 | | | **Void.** It was stopped within about a minute, because the product had changed. |
| 126 | 13d2d771 | standard | 76698 | 7 | 474,756 | 28 of 28 | no violation |
| 127 | 13d2d771 | library | 61937 | 7 | 476,378 | 26 of 26 | no violation |
| 128 | 13d2d771 | three | 74847 | 7 | 458,663 | 22 of 22 | no violation |
| 129 | 13d2d771 | early | 94891 | 7 | 301,396 | 17 of 17 | no violation |
| 130 | 13d2d771 | rough | 9615 | 5 | 273,592 | 52 of 52 | **Failed: *false refusal*,** 9,701 times. No other violation. |
| 131 | 13d2d771 | rough3 | 9611 | 4 | 56,814 | 55 of 55 | **Failed: *false refusal*,** 1,941 times. No other violation. |
| 132 | 13d2d771 | commands | | 4 | | | **Failed: 22 of 80 checks,** because an empty lock file came back. |
| 133 | 13d2d771 | commands, the operators' half | | 4 | | | **Failed: 22 of 56 checks.** It was run only to name the file in the last of them. |
| 134 | 13d2d771 | flicker | 16140 | 4 | | | **Void.** The audit itself crashed at about round 68 of 81, and left no record that it could read. |
| 135 | 13d2d771 | flicker | 16140 | 5 | 61,466 | 6 of 6 | no violation |
| 136 | 13d2d771 | power | 9704 | 5 | 62,810 | 17 of 17 | no violation |
| 137 | 13d2d771 | disks | 73716 | 5 | 44,288 | 43 of 43 | no violation |
| 138 | 13d2d771 | pauses | 29499 | 5 | 284,264 | 38 of 38 | no violation |
| 139 | 13d2d771 | calls | 49071 | 5 | 7,414 | 9 of 9 | no violation |
| 140 | 13d2d771 | long | 39804 | 5 | 48,624 | 9 of 9 | no violation |
| 141 | 13d2d771 | zones | 54173 | 5 | 28,008 | 34 of 34 | no violation |
| 142 | 13d2d771 | halves | 71760 | 5 | 9,061 | 11 of 11 | no violation |
| 143 | 13d2d771 | hung | 9804 | 4 | 14,007 | 17 of 17 | no violation |
| 144 | 13d2d771 | split | 32925 | 4 | 23,807 | 6 of 6 | no violation |
| 145 | 13d2d771 | damage | 9801 | 4 | 32,134 | 39 of 39 | no violation |
| 146 | 13d2d771 | clocks | 9802 | 4 | 34,603 | 37 of 37 | no violation |
| 147 | 13d2d771 | messenger | 12577 | 5 | | | All held, and 20 of 20 plants were caught. |
| 148 | 13d2d771 | messenger | 9531 | 5 | | | All held, and 20 of 20 plants were caught. |
| 149 | 13d2d771 | device | 9806 | 5 | | | All held, and 11 of 11 plants were caught. |
| 150 | 13d2d771 | answers | 70487 | 4 | | | All held for 138 texts, and 7 of 7 plants were caught. |
| 151 | 13d2d771 | files | 52817 | 5 | | | All six cases held. |

No run lost, doubled or misdelivered an accepted message.

### The failures

- **Runs 130 and 131 break P37, and the cause is in the product.** Since f445f705, gateways refuse uploads as *full* if the round's intake record says that the workers' disks are full (`Relay.DisksAreFull`).
  That is deliberate, and protocol.md says so, but P37 promises that nobody is refused as *full* without a flood. Neither plan had run since.
  In each run, all the refusals were in two rounds around the fault "full disks at all workers of position 1". The second round still refused uploads after the disks had room again, because an intake record is written only once.
  We left the promise and the rule as they are, so both plans will fail until the product or the promise changes.
- **Run 132 loses nothing, but its cause is in the product too.** Since 80505d42, an operator's command locks its folder with an empty file, and removes that without syncing the folder. So a power cut brings it back.
  Twenty-one checks named only that file, and run 133 showed the same for the last. The lock itself ends with its process, and every later command worked. The run will fail until the removal is synced.
- **Run 134 was the audit's fault.** Unmounting a dead node's disk gave EBUSY, and the player panicked. We did not find what still held it. Another process may have inherited one of its files for a moment.
  The player now waits up to a second for that. The disk is already shut down by then, so no more writes survive. Run 135 had that change, with the same servers and seed.

### What the verdicts rest on

Of the broken promises, only P37 broke in these runs. The others are broken by [known issues](../docs/known-issues.md), and P73 by [the upgrade's steps](../CHANGELOG.md#upgrading).

- `zones`, `disks` and `long` had [lost rounds on three cores](#runs-since-cadb7796), and had five here. That issue is still open, so P24, P26 and P80 count as broken.
- [The maintainers' runs on separate machines](thirty-machines.md) count too. Their collapses with 10,000,000 clients break P14, but not P13, which is for 2,000,000. Their overloaded cold starts left uploaders without an outcome, which breaks P7, P19, P45 and P83.
  Their lost zone with 5,000,000 clients delayed replies by up to 37 s, which breaks no promise.
- No check of P27 replaces a ledger, and those of P62 see what `inbox` shows, and not the store's bytes.
- P95 to P99 are new in the list. [files.py](../audit/files.py) is new too, and nobody else has reviewed it. It has no planted violations, its servers do not fail, and it converts only one small document.

A reviewer named two further limits. One is not in the code: a stolen gateway can spoil a copy of a slow page, but [the reader then stays longer at each gateway](bugs/bug-80-slow-page-spoiled.md), and that bug's test passed.
The other is real, where a flood shares the position's own addresses and fills all 512 places for handshakes (`connlimit.Queue.Backlogged`). promises.md now has it.

### The 49 silent lines of run 117

They were also held up by the audit's recorder. In that run's record, 111 paired lines built no onion for round 122. The 49 are those among them that simulate no losses, and the record does not say which.
[By the record's order](overload-margins.md#run-117-was-the-audits-own-fault), 105 of the 111 had a request that was timed before the deadline and still waited for the recorder's lock after it. Each of them had waited at least 2 s, and a line reads no keys while it waits.
That accounts for at least 43 of the 49. The record proves nothing for the other six lines. With the new recorder, runs 119 and 127 had that seed and no such line, on seven cores where run 117 had six.

We also checked eb08bf63, and found it sound. It keeps the limit of *left out*, and *late accepted* still goes by the time before the write.
It does excuse an upload whose client is held up just after a punctual write, and its guard asks for only one punctual onion in the flood. But runs 126 to 128 each had over 7,500 that had to get in.

## Runs with waiting answers and the early scatter

The auditor wrote none of the product. The seeds of runs 107, 109 and 111 to 114 had failed in earlier checks, and the others are new.
Folders were in memory, two runs went at a time on separate cores, and other work used the machine's other cores. Short commands shared the runs' cores.

| run | commit | plan | seed | cores | onions | rounds that had to commit, and did | result |
|---|---|---|---|---|---|---|---|
| 107 | a9b5db81 | standard | 76698 | 6 | 460,111 | 28 of 28 | no violation |
| 108 | a9b5db81 | answers | 9901 | 2 | | | All held for 151 texts, and 7 of 7 plants were caught. |
| 109 | 1228a234 | long | 39804 | 4 | 42,172 | 9 of 9 | no violation |
| 110 | 1228a234 | early | 9902 | 4 | 299,491 | 17 of 17 | no violation |
| 111 | 781b1ed1 | messenger | 12577 | 4 | | | All held, and 20 of 20 plants were caught. |
| 112 | 58fa7655 | split | 32925 | 3 | 23,824 | 6 of 6 | no violation |
| 113 | 58fa7655 | zones | 54173 | 5 | | | **Void.** No node started, because this seed picks the same loopback addresses as that of run 112, which was running. |
| 114 | 58fa7655 | zones | 54173 | 5 | 28,004 | 34 of 34 | no violation |
| 115 | 58fa7655 | damage | 28411 | 3 | 32,956 | 40 of 40 | no violation |
| 116 | 512323e9 | answers | 47213 | 2 | | | All held for 159 texts, and 7 of 7 plants were caught. |
| 117 | 512323e9 | library | 61937 | 6 | 436,028 | 26 of 26 | **Failed: *left out*,** in the flood's second round. No other violation. |

`rough`, `pauses`, `disks`, `flicker`, `clocks`, `hung`, `calls`, `halves`, `three`, `device` and `commands` were not run, and `power` ran only as `early`. No rule, limit, timing or seed of an existing plan was changed.

- **Run 117** was not repeated. Its cause was [found later, in the audit's own recorder](overload-margins.md#run-117-was-the-audits-own-fault), so the times of sending below are wrong. Round 122 left out 123 punctual honest onions, and 49 lines could send nothing. The flood's four rounds had 28,089, 26,924, 18,481 and 11,509 onions built, where each of run 107's had about 28,100.
  We traced three of the onions. Each was sent by datagram 1.5 s before the deadline, first answered with a refusal 0.6 to 2.2 s after it, and then told *not included*.
  The audit's own client had taken 0.8 to 0.9 s between building and sending them, so the six cores were probably saturated. Their load was not measured, and other work was running on the machine's other cores.
  A regression is not excluded: run 107 passed on the same cores, but without the 240 real lines, and before later changes to the gateway and the client.
- **The early scatter.** No plan reached it: with four shards and three buckets it needs a capacity of 12,000, and the largest was 8,000. So `early` is plan `power` with `-shards 2` and 4,800 clients.
  In run 110 the tap saw 98 early cells. Twenty were sent again after a power cut, with the same bytes. No run has an early scatter together with a flood, a lost zone or more than two shards.
- **Waiting answers.** [answers.py](../audit/answers.py) is new, and nobody else has reviewed it. In each of ten failures of a zone in every position, an answer was written and then read while the zone was down.
  The source had it within 0.3 s of starting, or once 1.7 s. The script does not cut the network or drop unsynced writes, puts no load on the table servers, and does not look at who reads when.
- **Overload.** Run 109 left 4,801 punctual onions out in 32 periods of overload, and run 107 left out 9,229 in six. Every uploader learned its outcome, and the later rounds took everyone.
  The seed of run 109 had failed on three cores, and had four here, so its pass does not show that this is cured.
- **`TestConformance`** was reported to fail, with status 200 for `/edition`. It passed unchanged at a9b5db81. Commit 0a54e15e had made `deaddrop-lab dev` begin with edition 2, and 634fea64 had already undone that.

## Runs of version 6

The auditor wrote none of version 6, and not the audit's port to it. The seeds of runs 101 and 105 are new. Each of the others had failed, or had been used, in the check before.
Folders were in memory, and other work used the machine's other cores. Short commands shared the runs' cores, and builds may have shared those of runs 99 and 100 as they began.
Runs 97 to 101 also had the changes to the audit that had been made by then.

| run | commit | plan | seed | cores | onions | rounds that had to commit, and did | result |
|---|---|---|---|---|---|---|---|
| 96 | b98d70ad | standard | 76698 | 6 | 479,710 | 28 of 28 | **Failed: *untested*,** because the overload delayed nothing. No other violation. |
| 97 | 2aa29712 | zones | 54173 | 6 | 28,008 | 34 of 34 | no violation |
| 98 | 2aa29712 | library | 76698 | 7 | 468,432 | 28 of 28 | **Failed: *false refusal*,** once, by a fault of the check. |
| 99 | c7eedafe | messenger | 12577 | 4 | | | **Failed: *all arrives* and *inbox --new*,** once each, by a fault of the check. |
| 100 | c7eedafe | split | 32925 | 3 | 23,805 | 6 of 6 | no violation |
| 101 | c7eedafe | damage | 40417 | 3 | 32,959 | 40 of 40 | no violation |
| 102 | 2dfd8308 | disks | 73716 | 7 | 44,288 | 43 of 43 | no violation |
| 103 | e4e2b1f0 | messenger | 12577 | 4 | | | **Failed: *no crash*. A client panicked.** So *socks5* failed too, which needs that client. |
| 104 | e4e2b1f0 | flicker | 99799 | 3 | 57,999 | 6 of 6 | no violation |
| 105 | e4e2b1f0 | clocks | 61408 | 3 | 32,959 | 35 of 35 | no violation |
| 106 | aec97220 | messenger | 12577 | 4 | | | All held, and 20 of 20 plants were caught. |

No run lost, doubled or misdelivered an accepted message. `long`, `power`, `rough`, `pauses`, `hung`, `calls`, `halves`, `three`, `device` and `commands` were not run, and neither `standard` nor `library` was run again.
`zones` and `disks` had lost rounds on three cores, and had more cores here, so their passes do not show that this is cured.

- **The start of a flood.** With this seed on six cores, cadb7796 left 83 punctual onions out of the flood's first round. Runs 96 and 98 left out none. Why version 5 did is still unknown.
- **Run 96.** With 2% and then 0.5% of the time, the gateways sent every outcome within a period, except those that the audit withheld. They now get 0.5% and 0.1%, and `long` gives them 0.1%.
  In run 98 that delayed outcomes, and left 10,530 punctual onions out. Every uploader learned its outcome, and the later rounds took everyone.
- **Run 98.** One line saw a reset 45 ms after its upload, and the onion was in the round. It was a line that hangs up at once. Closing TLS sends an alert first, so the gateway's reset can come before the socket is closed.
  The rule now ignores what follows the client's own close. No plan with a flood has run since.
- **Run 99.** The script's proxy read a request in plain HTTP as a TLS record, and waited for the rest. So the desk got boards only at every third attempt, inside TLS, and fell up to 80 rounds behind.
  One tip was therefore sent again after a renewal of keys. It and the next message arrived, but the run ended before the last acknowledgement. The proxy now passes plain HTTP, and only the desk may ask for boards.
- **Run 103.** A dial succeeded just as the client's state machine gave it up, and the session then read from a connection that it had never stored. Commit aec97220 fixes that. `session.TestAConnectionThatComesTooLateIsClosed` panicked before the fix.

Another engineer checked the changes to the audit that followed runs 96, 98 and 99.

A review of the port found four checks that had been weakened or broken. All were put right after run 96.

- A gateway's hang-up with no fault near was no longer a violation.
- The replies to a junk onion were no longer compared. They are masked by a request's key and do not open, so the record now has one reading for each possible request, and two replies must have a reading in common.
- A bad signature was excused if its gateway did not serve an edition.
- messenger.py still expected the lengths of version 5. *Pending* now has an Outcome's length, so the rule against a claim after the outcome counts responses. It cannot see such a claim while the response to an earlier one is on its way.

Two checks cannot be kept. No run lasts until a ticket ends. And *elsewhere* stands for both *closed* and *cut off*, so it no longer says that the onion is in no round.
One check is new: some lines copy their onion into another shard, where it must not open, while the original must still be delivered. Run 98 had 2,504 such copies in committed rounds.

## Runs since cadb7796

The auditor wrote none of the changes. The plans and seeds were fixed before the first run: those of runs 84, 87, 88 and 95 were taken from the check of cadb7796, and the others were drawn at random.
Each was started once. Three ran at a time, with their folders in memory, while other work used the machine's other cores. A few short builds and scripts shared the runs' cores, mostly during runs 84 to 86, 89, 91 and 92.

| run | commit | plan | seed | cores | onions | rounds that had to commit, and did | result |
|---|---|---|---|---|---|---|---|
| 84 | 685409a4 | split | 32925 | 3 | 19,363 | 6 of 6 | **Failed: *kept out*,** for 4 of 80 real lines. |
| 85 | 685409a4 | zones | 54173 | 3 | 27,724 | 33 of 34 | **Failed: *round lost*.** |
| 86 | 685409a4 | long | 39804 | 3 | 29,475 | 8 of 9 | **Failed:** *round lost* once, and *left out* and *ticket lost* 12 times each. |
| 87 | 685409a4 | hung | 61791 | 3 | 13,871 | 17 of 17 | no violation |
| 88 | 685409a4 | clocks | 23778 | 3 | 33,456 | 36 of 36 | no violation |
| 89 | 685409a4 | disks | 73716 | 3 | 43,425 | 41 of 43 | **Failed: *round lost*,** twice. |
| 90 | 685409a4 | damage | 51474 | 3 | 31,820 | 39 of 39 | no violation |
| 91 | 685409a4 | device | 77316 | 3 | | | All held, and 10 of 10 plants were caught. |
| 92 | 685409a4 | flicker | 99799 | 3 | 50,070 | 6 of 6 | no violation |
| 93 | ad92ec72 | messenger | 12577 | 3 | | | **Failed: 27 checks of *renewal*,** by a fault of the check. All else held, and 20 of 20 plants were caught. |
| 94 | ad92ec72 | power | 71265 | 3 | 61,011 | 17 of 17 | no violation |
| 95 | a881ac8c | library | 76698 | 6 | | | **Void.** It was stopped for lack of time, and not judged. |

No run lost, doubled or misdelivered an accepted message. The causes of the first four failures have not been found.

- **Run 84.** Four lines that may use datagrams were in no round from the partition's start until it healed, 16 rounds later. This seed passed on three cores at cadb7796.
  We first guessed that TLS clients left a good gateway for a second opinion, but none of the four was limited to TLS. The rule that [a denial needs two gateways](denials.md) is still the suspect:
  `askAnother` demotes an honest gateway that says *not included*, which brings the two that are cut off to the front again.
- **Run 85.** Round 12 aborted. A zone came back with empty disks 0.04 periods after its deadline. This plan has 37 nodes, and a build and `go vet` may have shared their cores then.
- **Run 86.** Its three cores were fully used in the one sample that was taken. Earlier runs had eight or nine. Hundreds of lines could send nothing in rounds after the stall and after the overload, and probes of tickets got no answer.
- **Run 89.** Rounds 24 and 39 aborted. A machine of each position had come back, with an old or an empty disk, 0.06 and 0.26 periods before their deadlines. The last run of this plan had six cores.
  So in runs 85 and 89, all three rounds were lost while nodes were starting.
- **Run 93.** The new HTTP/2 probe misread every status, because nodes limit their header table to one byte and it expected none. It was corrected, and the run was not repeated.

Five more runs looked for the causes. They were made by an author of the changes, and do not replace the failed ones.

| commit | plan and seed | cores | result |
|---|---|---|---|
| cadb7796 | `split` 32925 | 3 | It passed, so the failure was a regression. |
| 81621a52 | the same | 3 | It passed with [the fix](denials.md#what-went-wrong-on-the-way), whose own test failed first. |
| cadb7796 | `disks` 73716 | 3 | **It failed, with 40 rounds lost,** against 2 at 685409a4. Three cores are too few for this plan. |
| 218f0616 | the same | 9 | It passed. |
| 218f0616 | `zones` 54173 | 8 | It passed. The round that was lost on three cores is still not explained. |

`long` and `messenger` were not run again.

The check of cadb7796 itself had ten runs. `split` (seeds 52991 and 32925), `clocks` (49917 and 23778), `hung` (44635 and 61791), `library` (40090), `long` (48951) and `messenger` (51007) passed.
`standard` with seed 76698 failed on six cores: 83 punctual onions were *left out* of the flood's first round.

These checks were changed, in ad92ec72.

- messenger.py calls nodes over HTTP/2, and gives `ledger replace` the flag `--stolen none`. It demands the same answers.
- It demanded that a backup from before a conversation's first renewal deliver nothing. That backup must now deliver everything, and both users must be told. So no run now has a backup that is too old to continue.
- device.py has a new case, in which a restored store must hold its queued messages. That case has not been run.

## The verdicts at 50e1f409

At commit 50e1f409, **26 of the 78 promises are broken,** 40 held, and 12 were not checked. [promise-list.md](../docs/promise-list.md) has their full text, and says how the audit checks each.
The verdicts rest on the [known issues](../docs/known-issues.md#open-bugs), and on [runs 59 to 80](#runs-since-4cd39cd), which are the whole check, with every node as its own process.
Of those 22 runs, 19 passed. **Three failed, and were not repeated:** runs 71 and 73 lost rounds, and in run 72 rounds did not resume after a partition, and 1,897 onions had no outcome by its end.
Each had three cores, which were fully used at the time. They were later traced to [bug 172](bugs/bug-172-refused-handshakes-take-the-processors.md), [bug 183](bugs/bug-183-overload-after-a-partition.md) and [bug 184](bugs/bug-184-hung-disks-on-busy-processors.md). No run doubled or misdelivered a message.
Runs 61, 62, 65 and 69 are of commit 28a14909, so they lack the last change to the product, 9528a652, which is in how the client remembers a request's attempts.

**The product has changed since, with the fixes of bugs 172 and later, and the whole check was not repeated.** Only [runs 81 to 83](#runs-since-4cd39cd) are newer. They passed, and lack the fixes of bugs 187 and later.
The verdicts below are still those of 50e1f409, except that P14, P33 and P40 are now marked as broken by bugs that were found later.

- *Broken* means that a run or an open bug breaks the promise. An open bug counts even if the promise held in the named runs. Those bugs need faults that these runs do not have, or have only in a milder form.
- *Held* means that no open bug is known to break it, and that none of the named runs did, as far as their checks can see. The limits that [the journal](limits.md) accepts are not counted as bugs, although they [weaken some promises](first-promise-list.md#where-the-documents-weaken-a-promise) (W1 to W10).
- *Not checked* means that no run checks it. Other tests and scripts [cover parts of those promises](#the-promises-that-the-audit-does-not-check).

| | promise | verdict | runs that check it | remarks |
|---|---|---|---|---|
| P1 | Noise and shuffle are logged before any output. | held | 59 to 74 | By effect. Plans `power` and `flicker` drop unsynced writes. |
| P2 | A restart replays the same output. | held | 59 to 62, 69 | |
| P3 | An accepted message arrives, or the round aborts. | **broken** | 59 to 74 | By [bug 158](bugs/bug-158-replies-expire-without-a-handshake.md): in a long overload, a client can be told *expired* in place of its message. Also by [bug 97](bugs/bug-97-replaced-ledger-loses-boards.md), as P18 is. Run 72 broke it too. |
| P4 | A round has one fate. | **broken** | 59 to 74 | By [bug 97](bugs/bug-97-replaced-ledger-loses-boards.md), as P18 is. |
| P5 | No message is delivered twice. | held | 59 to 78 | |
| P6 | No message reaches another round or mailbox. | held | 59 to 74 | |
| P7 | Every client of a committed round gets one reply. | **broken** | 59 to 74 | By [bug 33](bugs/bug-33-overload.md): a deep overload leaves uploaders without an outcome for tens of periods, or longer. With [bug 158](bugs/bug-158-replies-expire-without-a-handshake.md), the reply can then expire. Run 72 broke it too. |
| P8 | Each hop's count includes the noise. | held | 59 to 74 | For positions 1 and 2. |
| P9 | Each mailbox count includes the noise. | not checked | | Only the board's noise is checked. |
| P10 | Late uploads are refused. | held | 59 to 74 | |
| P11 | Without a majority, a position stalls. | held | 59, 61, 62, 67, 75 to 78 | |
| P12 | The shuffle is secret, and spans a position. | not checked | | |
| P13 | The chain keeps up with 2,000,000 clients. | not checked | | |
| P14 | One slow worker does not hold back the round. | **broken** | 63 to 65, 68, 73, 74 | By [bug 188](bugs/bug-188-starved-worker-gets-intake-logs.md): a starved worker can keep punctual uploads out of a round. No run starves a single worker of processor time. |
| P15 | A fault costs time, and never a right answer. | **broken** | 59 to 78 | By [bug 158](bugs/bug-158-replies-expire-without-a-handshake.md): a reply expires if overloaded gateways cannot reach it, or its client cannot reach them, for 48 rounds. |
| P16 | A node with an old or empty disk catches up first. | held | 59, 61, 62, 66, 70, 75 to 78 | By effect. |
| P17 | Confirmed data is never lost. | **broken** | 59 to 80 | By [bug 158](bugs/bug-158-replies-expire-without-a-handshake.md), which deletes a reply that its client is still asking for. For disappearing messages, see P62. |
| P18 | A round that never committed is reported as *aborted*. | **broken** | 59, 61, 62, 67 | By [bug 97](bugs/bug-97-replaced-ledger-loses-boards.md): `ledger replace` can keep a commit that a thief forged. That needs a stolen replica, which is outside the fault model. After any replacement, an earlier round that never committed is called *expired* (W7). |
| P19 | Any gateway answers a Claim alike, for 25 periods. | **broken** | 59 to 74 | By [bug 33](bugs/bug-33-overload.md): in a deep overload, some Claims get no answer in that time. Run 72 broke it too. |
| P20 | *Accepted* means on two disks, and in the round. | held | 59 to 74 | |
| P21 | A refusal is true. | held | 59 to 74 | |
| P22 | A repeat is harmless, and a second onion is refused. | held | 59 to 74 | |
| P23 | With no fault near, every punctual upload gets in. | **broken** | 59 to 74 | By [run 72](#runs-since-4cd39cd): lines could send nothing five to seven periods after a partition had healed. |
| P24 | A round commits with one machine of each position out. | **broken** | 59 to 74 | By [bug 65](bugs/bug-65-two-of-three.md): with three replicas, one dead machine stops all rounds once another has restarted. Runs 71 to 73 also lost rounds. |
| P25 | With five replicas, one can restart while another is down. | **broken** | 59, 61 | By [bug 184](bugs/bug-184-hung-disks-on-busy-processors.md): run 73 lost a round while disks hung and another replica restarted. |
| P26 | Rounds resume by themselves. | **broken** | 59 to 78 | By [bug 65](bugs/bug-65-two-of-three.md): two of three replicas do not resume while the third is dead. Run 72 broke it too. |
| P27 | A round number is never used twice. | held | 59 to 74 | Without `ledger replace`. |
| P28 | One wrong clock has no effect. | **broken** | 71 | By [bug 172](bugs/bug-172-refused-handshakes-take-the-processors.md): a replica whose clock is days wrong counts as down. In run 71 it also cost rounds. |
| P29 | A round's secret is erased. | not checked | | |
| P30 | No onion is in two shards. | not checked | | Only the totals are checked. |
| P31 | No node crashes, hangs or sends a malformed frame. | **broken** | 59 to 78 | By [bug 129](bugs/bug-129-overwritten-database-crashes-a-replica.md): a replica can crash if its database is overwritten while it runs. A replica also exits on a full disk, on purpose. |
| P32 | A full disk takes only that node out. | held | 63, 64 | |
| P33 | Any gateway honours any ticket. | **broken** | 59 to 74 | By [bug 185](bugs/bug-185-expired-revocation-and-ticket-keys.md): gateways can ignore valid tickets if every replica is emptied just after a revocation has expired. |
| P34 | A lost, forged or replayed datagram costs nothing. | held | 59 to 74 | For loss, replay and a change of address. |
| P35 | No address gets more bytes than it sent. | held | 59 to 74 | What a replay shows is not checked. |
| P36 | A datagram client gets its outcome without a timeout. | **broken** | | By [bug 33](bugs/bug-33-overload.md): in a deep overload, outcomes come many periods late. The audit does not time answers. |
| P37 | Without a flood, nobody is refused as *full*. | held | 59 to 74 | With most gateways down, the others refuse some clients as *full* (W8). |
| P38 | A flooded round commits, and displaces no sparse prefix. | held | 59, 61, 62 | |
| P39 | No stranger has a cheap way to do harm. | not checked | | |
| P40 | Ticket keys change, and are erased. | **broken** | | By [bug 185](bugs/bug-185-expired-revocation-and-ticket-keys.md): a replica that missed a whole revocation keeps the revoked node's ticket key. |
| P41 | A knock is on its board exactly once. | held | 59 to 74 | |
| P42 | A board has one version. | held | 59 to 74 | Plan `damage` harms pages. |
| P43 | A board is kept for a day. | **broken** | 59 to 78 | By [run 72](#runs-since-4cd39cd), in which some readings of boards got no answer. For eleven minutes. A deep overload keeps readers from a board ([bug 33](bugs/bug-33-overload.md)), and a long flood of knocks evicts boards early (W6). |
| P44 | A flood of knocks or readers aborts no round, and starves no desk. | **broken** | | By [bug 149](bugs/bug-149-boards-read-ahead-lose-pieces.md): in a flood of millions of knocks, a desk that falls behind misses pieces of tips, and warns its user. No run floods the boards. |
| P45 | A line reports one result for each round. | **broken** | 61 to 74 | By [run 72](#runs-since-4cd39cd): lines had reported no result for some rounds when it ended. |
| P46 | A line builds at most one onion for a round. | held | 61 to 74 | By effect. |
| P47 | A right clock is not called wrong. | **broken** | 61 to 79 | By [bug 104](bugs/bug-104-expired-certificates.md): a corrupt gateway, or the thief of an old key, can make a right clock look wrong with an expired certificate. Honest gateways no longer do. |
| P48 | Idle, talking and knocking look alike. | held | 75 to 78 | Over TLS, in 12 calm rounds. |
| P49 | A client sends nothing while it handles a reply. | held | 75 to 78 | In part, in the same rounds. |
| P50 | A desk's traffic shows no knock. | not checked | | |
| P51 | An expired configuration carries no message. | not checked | | |
| P52 | With `--socks5`, everything goes through the proxy. | held | 75 to 78 | |
| P53 | No message is lost or doubled, and order is kept. | held | 75 to 79 | For restores, see P59. |
| P54 | Only the partner gets a message. | held | 75 to 78 | Forgery is not checked. |
| P55 | *Queued* means saved. | held | 75 to 80 | For kills, power cuts and a full disk. |
| P56 | *Delivered* means stored by the partner. | held | 75 to 79 | |
| P57 | A tip is shown whole, and once. | held | 75 to 78 | With [bug 149](bugs/bug-149-boards-read-ahead-lose-pieces.md) a tip can stay incomplete, but none of it is shown, and it is not called *delivered*. |
| P58 | A desk keeps every knock that it has read. | held | 75 to 78 | For 16 knocks. |
| P59 | A restore mangles nothing, and both users are told. | **broken** | 75 to 78 | By [bug 124](bugs/bug-124-two-stores-restored-together.md): if both partners put back folders from the same moment without `deaddrop restore`, nobody is told. Two running copies are not checked. |
| P60 | Restoring one of a store's two files loses nothing. | not checked | | |
| P61 | Keys are renewed without losing a message. | **broken** | 75 to 78 | By [bug 41](bugs/bug-41-desk-keeps-dated-keys.md): gateways can delay the erasure of old keys, so a thief can read tips that are older than the copy. The runs check only that a renewal loses no message. |
| P62 | Messages disappear on time, and can be cancelled. | **broken** | 79 | By [bug 15](bugs/bug-15-wrong-clock-erases-early.md), which erases messages early, and [bug 43](bugs/bug-43-messages-kept-in-doubt.md), which erases them late. With [bug 124](bugs/bug-124-two-stores-restored-together.md), a message that was read can be called certainly cancelled, if the clock went back with the folder, or was ahead when the message was written. |
| P63 | `inbox --new` shows each message once. | held | 75 to 78 | |
| P64 | A store holds no plain text. | held | 75 to 78 | The page is not checked. |
| P65 | `wipe` destroys everything. | held | 75 to 78, 80 | |
| P66 | Revoking a journalist takes effect at once. | not checked | | |
| P67 | An edition reaches everyone, and applies from its round. | held | 59, 61, 62, 69, 75 to 78, 80 | No run has a late edition and then removes a worker, as in [bug 160](bugs/bug-160-late-edition-left-no-successor.md), which has been fixed. |
| P68 | Only signed configurations are taken, and harmful changes are refused. | held | 75 to 78 | |
| P69 | Renewing certificates costs no round. | held | 59, 61, 62, 75 to 78 | |
| P70 | A revoked node is shut out. | held | 69, 75 to 78, 80 | No run revokes from a restored folder, as in [bug 101](bugs/bug-101-restored-folder-revokes-an-old-key.md), which has been fixed. |
| P71 | `status` and `/readyz` tell the truth. | held | 60, 63 to 78 | No run aims at the cases of [bug 161](bugs/bug-161-ready-before-successors-had-copied.md) and [bug 162](bugs/bug-162-status-called-served-rounds-failed.md), which have been fixed. |
| P72 | Logs and metrics show no secret or address. | held | 75 to 78 | In part. |
| P73 | Upgrades, draining and replacing a machine cost nothing. | not checked | | Only one drain is checked. |
| P74 | Releases are reproducible. | not checked | | |
| P75 | One damaged disk in each position does no harm. | **broken** | 70 | By [bug 129](bugs/bug-129-overwritten-database-crashes-a-replica.md). Plan `damage` harms the ledger only while its replica is stopped. |
| P76 | A reply can be claimed until 24 later rounds have committed. | **broken** | 59, 61, 62, 67 | By [bug 33](bugs/bug-33-overload.md) and [bug 158](bugs/bug-158-replies-expire-without-a-handshake.md): a reply is kept for that long, but in an overload its client may be unable to claim it. |
| P77 | A gateway that is cut off costs at most nine rounds. | held | 72 | |
| P78 | A wrong clock that stops messages is reported. | held | 79 | |

The next section has the runs since the fixes to commit 4cd39cd. After it comes the last audit before those fixes, and then two earlier audits of version 3 of the client protocol. The remaining sections are about version 2 and commit 15bebad.
Each older section describes the code as it was then. The [glossary](../docs/glossary.md) defines the terms used here.

## Runs since 4cd39cd

Eight auditors who wrote none of the product made these runs, except for runs 26, 50 and 58 (the second from run 18 on, the third from run 27 on, the fourth from run 36 on, the fifth from run 41 on, the sixth from run 43 on, the seventh from run 51 on, and the eighth from run 59 on). Runs 1 to 58 were made while the fixes were arriving, so they are of several commits. Only runs 59 to 80 are the whole check. A ninth auditor made runs 81 to 83. The runs that reproduced bugs 172, 183, 184 and 189, and that tested their fixes, are in those bugs' journal pages, and not in this table. [audit/all.sh](../audit/all.sh) has the flags of each.
All were on one machine, with their folders in memory, while other work or other runs used its other cores. Most of the first 17 had fewer cores than they should. The runs of the servers had the 240 real lines too, except for `standard` and `flicker`.

**Every run is listed, except for some whose record was lost.** Another auditor made those on 2027-01-05, at commits between 6428c95 and 42405477, and the machine was shut down before they were written down.
All that is known of them is in the page of [bug 75](bugs/bug-75-revocation-confirmed-before-it-was-stored.md), which one of them found, and in the messages of commits 62229d9d and 4fc4b614. None of them counts as passed.

| | commit | run | seed | cores | onions | rounds that had to commit, and did | result |
|---|---|---|---|---|---|---|---|
| 1 | 7101831 | long | 9613 | 6 | 102,507 | 9 of 9 | **In the overload, 51 results of real lines and 295 other onions were only told *expired*.** None of the 295 had seen Accepted. The stall lost nothing. This was before the fix of bug 33. |
| 2 | 0542193 | calls | 9614 | 3 | 7,344 | 9 of 9 | no violation |
| 3 | 0542193 | device | 9806 | 3 | | | **A clock that was 1.4 s slow stopped every message, with no warning.** All else held, and 10 of 10 plants were caught. |
| 4 | 0542193 | damage | 9801 | 3 | 31,822 | 38 of 39 | **Three replicas refused to start, and one round was lost.** The 723 damaged files gave no client a wrong answer. |
| 5 | 0542193 | hung | 9804 | 3 | 13,871 | 17 of 17 | no violation |
| 6 | 0542193 | clocks | 9802 | 3 | 34,268 | 37 of 37 | no violation |
| 7 | 0542193 | disks | 9616 | 3 | 36,731 | 11 of 44 | **33 rounds were lost,** with 49 *not ready*, 442 *left out* and one *repeat refused*. |
| 8 | 4cd39cd | device | 9806 | 3 | | | **Fails, as it should:** a clock 800 days ahead erased a message early and was not reported. The clock of run 3 was not reported either. |
| 9 | 4cd39cd | disks | 9616 | 3 | 38,257 | 24 of 44 | **20 rounds were lost,** with 22 *not ready*, 822 *left out* and three false warnings about a clock. |
| 10 | 206292c | messenger | 9523 | 6 | | | All held, and 20 of 20 plants were caught. |
| 11 | 206292c | split | 9803 | 3 | 19,113 | 6 of 6 | No violation. Three rounds aborted as the partition healed, which the rules excuse. |
| 12 | 206292c | long | 9613 | 6 | | | **Void:** its addresses were in use, so no node started. |
| 13 | 206292c | halves | 9805 | 3 | 8,976 | 11 of 11 | no violation |
| 14 | 4cd39cd | split | 9803 | 3 | 19,109 | 6 of 6 | **Fails, as it should:** 35 times, a real line was *kept out*. |
| 15 | 206292c | disks | 9616 | 6 | 44,877 | 44 of 44 | no violation |
| 16 | e989317 | rough3 | 9611 | 3 | 56,262 | 54 of 55 | **One round was lost,** the one in which the cut *no calls* began. |
| 17 | e989317 | long | 9613 | 6 | 66,848 | 9 of 9 | **In the overload, 2 results of real lines and 14 other onions were only told *expired*. Five to seven periods after it, lines were still *left out*:** 175, 96 and 25 in rounds 79 to 81, and real lines 124 times. Run 1 had no such delay. |
| 18 | f33c5b4 | damage | 9801 | 9 | 31,824 | 39 of 39 | No violation, with 743 damaged files. |
| 19 | f33c5b4 | pauses | 9612 | 9 | 284,842 | 38 of 38 | no violation |
| 20 | f33c5b4 | device | 9806 | 9 | | | All held, and 10 of 10 plants were caught. |
| 21 | f33c5b4 | commands | | 9 | | | All 59 checks held. |
| 22 | f33c5b4 | messenger | 9531 | 9 | | | **In 21 of 3,916 views, a right clock was called wrong,** all before the network's first round. All else held, and 20 of 20 plants were caught. |
| 23 | 7560c6d | standard | 9522 | 9 | 471,508 | 29 of 29 | **Five periods after the overload, 66 lines were still *left out*,** as in run 17. **Also *untested*:** no outcome took over a period. |
| 24 | 7560c6d | long | 9613 | 9 | | | **Void:** stopped as it started, because this commit lacks the second fix of bug 33. |
| 25 | a6615a0 | long | 9613 | 9 | 69,141 | 9 of 9 | **Failed as *untested*:** no outcome took over a period. No other violation. This commit is not in the repository's history. |
| 26 | 6c1693a | messenger | 9531 | 6 | | | All held, and 20 of 20 plants were caught. The author of 90b551b made this run. |
| 27 | 9f14a635 | long | 9613 | 9 | 77,081 | 9 of 9 | No violation. In the overload, 1,965 accepted onions had their outcome over a period late. |
| 28 | 9f14a635 | messenger | 9523 | 9 | | | All held, and 20 of 20 plants were caught. |
| 29 | 9f14a635 | rough | 9615 | 9 | 272,557 | 51 of 52 | **One round was lost,** the one in which the cut *no calls* began. |
| 30 | 9f14a635 | power | 9704 | 9 | 62,210 | 17 of 17 | **Failed with one *false refusal*, by the checker's mistake.** No other violation, with 501 disks that lost their unsynced writes. |
| 31 | 9f14a635 | flicker | 9707 | 9 | 62,322 | 6 of 6 | No violation, with 1,224 such disks. |
| 32 | fa6b0f48 | library | 9604 | 9 | 466,536 | 29 of 29 | no violation |
| 33 | fa6b0f48 | calls | 9614 | 9 | 7,344 | 9 of 9 | no violation |
| 34 | fa6b0f48 | disks | 9616 | 9 | 44,880 | 44 of 44 | no violation |
| 35 | fa6b0f48 | messenger | 9408 | 9 | | | All held, and 20 of 20 plants were caught. |
| 36 | 62ea357c | rough | 9615 | 9 | 271,895 | 52 of 52 | no violation |
| 37 | 8f1672cc | messenger | 9521 | 9 | | | All held, and 20 of 20 plants were caught. |
| 38 | 8f1672cc | commands | | 9 | | | All 80 checks held. |
| 39 | 2c5c2811 | damage | 9801 | 9 | 31,823 | 39 of 39 | No violation, with 733 damaged files. |
| 40 | dac48ec8 | device | 9806 | 9 | | | All held, and 10 of 10 plants were caught. |
| 41 | fed35ae0 | long | 9613 | 8 | 68,622 | 9 of 9 | No violation. In the overload, 1,922 accepted onions had their outcome over a period late. |
| 42 | fed35ae0 | calls | 9614 | 8 | 7,344 | 9 of 9 | no violation |
| 43 | 5114f45f | messenger | 9523 | 6 | | | All held, and 20 of 20 plants were caught. |
| 44 | 5114f45f | commands | | 3 | | | All 80 checks held. |
| 45 | 5114f45f | split | 9803 | 3 | 18,251 | 6 of 6 | No violation. Three rounds aborted as the partition healed, which the rules excuse. |
| 46 | 5114f45f | disks | 9616 | 6 | 44,880 | 44 of 44 | no violation |
| 47 | 5114f45f | clocks | 9802 | 3 | 34,264 | 37 of 37 | No violation. One round aborted as all workers and gateways restarted, which the rules excuse. |
| 48 | 5114f45f | halves | 9805 | 3 | 8,976 | 11 of 11 | no violation |
| 49 | 5114f45f | hung | 9804 | 3 | 13,872 | 17 of 17 | no violation |
| 50 | b9e7f76a | long | 9613 | 9 | 68,711 | 9 of 9 | No violation. In the overload, 1,925 accepted onions had their outcome over a period late. A tester of the latest fixes made this run. |
| 51 | b9e7f76a | rough | 9615 | 5 | 259,328 | 50 of 52 | **Two rounds were lost in the cut *mute*. In the second round after them, three onions were *left out*, and seven lines could send nothing.** Its cores were fully used. |
| 52 | b9e7f76a | damage | 9801 | 5 | 31,820 | 39 of 39 | No violation, with 733 damaged files. |
| 53 | b9e7f76a | power | 9704 | 5 | 62,168 | 17 of 17 | No violation, with 501 disks that lost their unsynced writes. |
| 54 | b9e7f76a | flicker | 9707 | 5 | 60,712 | 6 of 6 | No violation, with 1,224 such disks. |
| 55 | b9e7f76a | device | 9806 | 5 | | | All held, and 10 of 10 plants were caught. |
| 56 | b9e7f76a | rough3 | 9611 | 5 | 56,261 | 55 of 55 | no violation |
| 57 | b9e7f76a | messenger | 9602 | 5 | | | All held, and 20 of 20 plants were caught. |
| 58 | d2499778 | rough | 9615 | 10 | 272,662 | 52 of 52 | No violation. The maintainers made this run. |
| 59 | 50e1f409 | standard | 9522 | 9 | 457,069 | 29 of 29 | no violation |
| 60 | 50e1f409 | flicker | 9707 | 5 | 53,924 | 6 of 6 | No violation, with 1,224 such disks. |
| 61 | 28a14909 | library | 9604 | 9 | 467,281 | 29 of 29 | no violation |
| 62 | 28a14909 | three | 9603 | 9 | 451,717 | 27 of 27 | no violation |
| 63 | 50e1f409 | rough | 9615 | 9 | 270,801 | 52 of 52 | no violation |
| 64 | 50e1f409 | rough3 | 9611 | 4 | 56,220 | 55 of 55 | no violation |
| 65 | 28a14909 | pauses | 9612 | 9 | 283,950 | 38 of 38 | no violation |
| 66 | 50e1f409 | disks | 9616 | 6 | 44,875 | 44 of 44 | no violation |
| 67 | 50e1f409 | long | 9613 | 8 | 75,770 | 9 of 9 | no violation |
| 68 | 50e1f409 | calls | 9614 | 3 | 7,344 | 9 of 9 | no violation |
| 69 | 28a14909 | power | 9704 | 5 | 62,153 | 17 of 17 | No violation, with 501 disks that lost their unsynced writes. |
| 70 | 50e1f409 | damage | 9801 | 4 | 31,822 | 39 of 39 | No violation, with 721 damaged files. |
| 71 | 50e1f409 | clocks | 9802 | 3 | 32,598 | 32 of 37 | **Failed: five rounds were lost,** four of them while a clock was wrong by 30,000 periods. No other violation. |
| 72 | 50e1f409 | split | 9803 | 3 | 14,367 | 3 of 6 | **Failed: rounds had not resumed when the run ended, eight periods after the partition healed.** The violations were *board status* (21), *left out* (3), *library: left out* (720), *library: no result* (231), *no outcome* (1,897), *not ready* (23), *round lost* (3). Its cores were fully used. |
| 73 | 50e1f409 | hung | 9804 | 3 | 13,868 | 16 of 17 | **Failed: one round was lost** while disks hung. Its cores were fully used. No other violation. |
| 74 | 50e1f409 | halves | 9805 | 3 | 8,976 | 11 of 11 | no violation |
| 75 | 50e1f409 | messenger | 9523 | 5 | | | All held, and 20 of 20 plants were caught. |
| 76 | 50e1f409 | messenger | 9602 | 5 | | | All held, and 20 of 20 plants were caught. |
| 77 | 50e1f409 | messenger | 9408 | 5 | | | All held, and 20 of 20 plants were caught. |
| 78 | 50e1f409 | messenger | 9521 | 5 | | | All held, and 20 of 20 plants were caught. |
| 79 | 50e1f409 | device | 9806 | 3 | | | All held, and 10 of 10 plants were caught. |
| 80 | 50e1f409 | commands | | 3 | | | All 80 checks held. |
| 81 | d170f628 | standard | 9522 | 9 | 472,215 | 29 of 29 | No violation. Other work used the machine's other cores. |
| 82 | d170f628 | long | 9613 | 9 | 75,331 | 9 of 9 | No violation. In the overload, 1,937 accepted onions had their outcome over a period late. |
| 83 | d170f628 | split | 9851 | 9 | 19,355 | 6 of 6 | No violation. 16 rounds committed during the partition. |

- **Run 3.** A refusal as *late* counts against the clock only with a slack of at least one second. By reading, that hides a slow clock from some lines at periods under about 8 s, and from none at 30 s. The run had a period of 2 s. Run 20 is the same, after the fix.
- **Run 4.** A truncated file with the replica's address was taken for a move to another address. Commit a2cd059 fixed that, as run 18 shows.
  In the lost round, every stage of every position was several times slower than usual, while three replicas rejoined. That suggests too few cores, and the cause was not proved.
- **Runs 7, 9 and 15.** On three cores the audit's own tap took up to a third of the processor time, and the old commit lost many rounds too. With six, none was lost. One run of each cannot show whether the newer commit needs more processor time.
- **Run 16.** At 4cd39cd this seed lost all three rounds of that cut. A worker needs 3 to 4 s to find that it is impaired, and a round of 5 s lacks the 5 s to spare that the promise requires. Run 2 has the same cut at a period of 10 s.
- **Run 22** broke P47. All 21 views were 4.1 to 5.8 s before the network's genesis, with a period of 2 s. By reading, a messenger that knows of no ended round takes the deadline of round 0, which is the genesis, as a time that has passed (`passed` in messenger/clock.go).
  So it finds its clock behind until two periods before the genesis. Commit 90b551b fixed that, as run 26 shows.
- **Run 25** was of the second fix of bug 33 before it was merged: cafc366 and the commit "gateway: answer more claims when starved, and recover at once". It was merged as 77ef9b7. Run 23 lacks that fix.
  Real lines reported *expired* 10 times in run 25, which no rule flagged. Each repeated a round whose result the line had already reported.
- **Runs 23 and 25** failed as *untested*, because the overload must delay some accepted onion's outcome by over a period, and delayed none. Probably that is because gateways now turn whole clients away. Commit 62229d9d has since [replaced that rule](#changes-to-the-checks).
- **Run 27.** A real line reported *expired* once, about a round whose result it had already reported, as in run 25.
- **Run 29** broke P14 and P24, as run 16 did. The cut began 0.37 s after the deadline. Each stage then replaced the faulty worker only when it was late, and the round reached its cutoff, at 4.17 s, with half of its reply tables stored.
  The three workers found themselves impaired 3.8 s after the cut: a worker tests itself once a second, and two tests must fail, after 1.5 s each. Every client was told *aborted*.
  The round had about 3.5 s to spare, where promises.md asks for about 5 s. But P24 has no such condition, and the other one-way cuts cost no round. Run 33 has the same cut at a period of 10 s.
- **Run 30.** A line that sends two onions on purpose had its second one delayed past a power cut. The restarted gateway took that one, and then refused a Claim for the first as *second*. That is what the protocol says, and the line had its outcome from another gateway.
  The rule was [replaced](#changes-to-the-checks), and the new one finds no violation in the same record. The run was not repeated.
- **Runs 36 to 40** were each made once, from a clean checkout of what was then the newest commit. Run 36 is run 29 again, after the fix of [bug 114](bugs/bug-114-slow-self-test.md), and the round in which the cut *no calls* began now committed.
  One run cannot show how much time that round has to spare. Run 37 has the seed that found bug 71. Run 38 is the first of `commands` on record since it was changed in 4fc4b614, and it takes no seed.
- **Runs 41 to 49** were each made once, and none failed or was void. Runs 43 to 49 are from one clean checkout, and up to three of them ran at once, each on its own cores. They are the first with version 5 of the client protocol.
  They are not the whole check: `standard`, `library`, `three`, `rough`, `rough3`, `pauses`, `damage`, `power`, `flicker` and `device` were run at neither commit.
- **Run 50.** A real line reported *expired* once. Its record was not kept, so we went by the checker's rules and the seed's schedule. *Expired* as a line's first result for a round is always a violation, and so is a second result without a restart.
  The rounds that the checker does not judge cannot have expired in this plan. So the line had already reported that round, and was killed before its next save. It then claimed the outcome again, and was answered too late. The seed kills a process of real lines 14 times during the overload.
  A result [may be reported again after a crash](../client/client.go), so no promise was broken. But the checker excuses any such second result, and does not ask whether 24 later rounds had committed.
- **Run 51** had five cores, where this plan has otherwise had nine, and the host took up to one of them for itself. They were fully used for three periods, from the deadline of the first lost round. The round in which the cut began committed.
  In the next two, every stage was several times slower than usual, the clients sent several times as many Claims, and four workers that were not cut off failed their self-tests. Every client that learned an outcome of those rounds was told *aborted*.
  That suggests too few cores, and the cause was not proved. The run was not repeated at that commit. Run 56 has the same kinds of cut with a fifth of the clients. It used at most half of its cores, and lost no round to them.
- **Runs 51 to 57** were each made once, one after another, from one clean checkout. From run 53 on, each had a network namespace of its own. They are not the whole check. In particular, `pauses`, `three`, `library` and `standard` were not run, because their 4,000 clients need more than five cores.
- **Run 58** has the plan and seed of run 51, with twice the cores and 24 more commits. So it does not show which of the two made the difference.
- **Runs 59 to 80** were each started once, from a clean checkout, with the flags of `all.sh` unchanged. The checkout moved from 28a14909 to 50e1f409 after the first four had been built. They add two earlier seeds of the messenger to its 20 runs. Several ran at once on a machine of 32 cores, each with its own cores and network namespace.
- **Run 71** broke P28, and was not repeated. Two rounds aborted after one replica of each position had its clock set 30,000 periods ahead, and two after one had it set as far back. The fifth was lost four periods after all workers and gateways had restarted, while one replica was slow and another was down.
  At each of the two jumps, the run's use of its three cores doubled, to nearly all of them. So the wrong clock seems to cause that load, but the cause was not proved. The host took none of those cores' time during the first jump. Runs 6 and 47 passed with the same seed and as many cores.
  The load has since been traced to refused handshakes ([bug 172](bugs/bug-172-refused-handshakes-take-the-processors.md)). The same run then lost three rounds without the fix, and none with it.
- **Run 72** had no round commit after the partition healed, and its three cores were fully used from then until it ended. Workers of all three positions failed their self-tests, and nodes lost contact with their replicas. Earlier in the run, the host took up to half a core. **Run 73** lost its round in the only 15 s in which its three cores were fully used.
  Too few cores may explain both, but runs 5, 11, 45 and 49 passed these plans on as many, so a regression has not been ruled out. Runs 71 to 73 overlapped in time, on different cores, and none of them was repeated.
  Both have since been traced to handshakes between the servers. [Bug 183](bugs/bug-183-overload-after-a-partition.md), which is fixed, describes run 72, and [bug 184](bugs/bug-184-hung-disks-on-busy-processors.md), which is fixed too, a failure like that of run 73. Those pages list the further runs.
- The authors of fixes made further runs of their own. [The latest are below](#runs-by-the-authors-of-fixes). Of the earlier ones, two of `long`, with fewer clients, failed in the overload before the second fix of [bug 33](bugs/bug-33-overload.md), and one with that fix had no violation.
  One of the messenger, with seed 9521, failed, and so found [bug 71](bugs/bug-71-reader-waits-for-a-lost-reset.md). It held after that fix.
- Plans `damage`, `hung`, `clocks` and `halves` have not been run at 4cd39cd. They add faults and no rule, and the checker's tests plant violations of the rules that they use.

### The promises that the audit does not check

The seventh auditor checked parts of six of these promises at b9e7f76a, with two scripts that run real processes and are not in this repository. Each script was run once, and **all of their 25 checks held.** The verdicts above do not count them.
The eighth auditor ran each once more at 50e1f409, and every check held again. The figures below are from the first time.
The last column lists the project's own tests on real processes, which the auditors did not run.

| | what the scripts checked | the project's own checks on real processes |
|---|---|---|
| P9 | | `adversary.TestAbortAtEachStageThenSeizeTheDisks` checks that every output has all of the noise. The counts of mailboxes are checked only within one process, in test/privacy. |
| P12 | | `adversary.TestOneRoundUnderEveryAttack` and `privacy.TestLinksAndLogsAreAlikeWhoeverTalks`, in part. The shuffle's uniformity is checked only within one process. |
| P13 | | `deaddrop-lab bench` with workloads/full-size.toml. |
| P29 | 87 files with shares were overwritten and deleted after their rounds, also at replicas that had been killed. Memory was not searched. | `adversary.TestAbortAtEachStageThenSeizeTheDisks` |
| P30 | | `adversary.TestDuplicatesAcrossShardsAreRefused`. Positions that disagree on keys are checked only in the simulator. |
| P39 | | test/flood, and the attacks in test/e2e. They cover only the attacks that we know of. |
| P40 | With every node's clock set ahead, a new key came between 5.8 and 6.1 hours, and the old ones were overwritten and deleted by 12.1. A revocation brought a new key too. | None. |
| P50 | | None. test/observer checks it on a fake clock. |
| P51 | No message or knock arrived for eight rounds after the expiry, and both did under the next edition. The clients' datagrams had the same sizes and number as before. Their timing was not compared. | None. |
| P60 | An older copy of either file lost no message, and gave a warning. `restore` refused to replace a store. | test/commands/testdata/desk.txt checks that refusal. |
| P66 | A revoked journalist's next requests were refused, also after the desk was killed and restarted. No page was open. | None that we found. `web.TestTwoJournalistsShareADesk` runs the desk within the test's process. |
| P73 | Each of 22 nodes was restarted, and then restarted with an empty disk, one at a time in each position. All 31 rounds committed, and no reply or knock was lost. | `bench.TestChangeRestart`, `bench.TestChangeMachines`, `bench.TestChangeReplica` and `bench.TestChangeFormat`. |
| P74 | | deploy/try-rebuild. |

### Runs by testers

No verdict of *held* rests on these runs.

A tester of the servers also checked its own records against the promises, at fa9b3e60, with its own fault schedules and its own checker.
It found P3, P7, P14, P15, P17, P21, P31, P33, P75 and P76 broken, by bugs 82, 112, 113, 115 and 116, which have all been fixed; it also saw W7 break P18, and saw failures of P24, P26 and P38 that it could not trace to the product.

Another tester did so at b2665df2, with an extension of the audit that is not in this repository, and mostly with 200 clients and 72 real lines. It found P3, P7 and P17 broken by two more cases of [bug 82](bugs/bug-82-replies-lost-while-both-workers-are-down.md), and P16 and P33 by [bug 143](bugs/bug-143-ticket-key-from-a-replaced-signing-key.md), which have been fixed, and P31 by [bug 129](bugs/bug-129-overwritten-database-crashes-a-replica.md).
It also reproduced bugs 65, 112 and 116, and W7. It saw no violation in one run each of the standard plan, of storms of faults across editions, and of moved machines, long stalls and full disks.
Its run of `messenger.py` failed the rule for P52, because of the address that the tester had given the proxy, and was not repeated. Five more runs were void, and it stopped three. It did not check every promise, and no verdict of *held* rests on its runs.

A tester of the core made further runs at b9e7f76a, with more plans for that extension, three replicas, and at most five cores. Its servers' runs had 80 to 300 clients and 72 real lines, and many had no tap, so they could not check P1, P2 or P8.
Three runs showed [bug 159](bugs/bug-159-lookups-ignored-a-successor.md) and two showed [bug 160](bugs/bug-160-late-edition-left-no-successor.md), which broke P3, P7, P15, P17, P19, P41, P43, P45, P67, P71 and P73. Both have been fixed, and their three control runs lost nothing. Two more runs reproduced bugs 65 and 129, and W7.
**One run of the standard plan failed:** a round aborted as the cut of one machine healed, and the overload was *untested*. Probably its three cores were too few, but that was not proved. A run with that cut five times, and no tap, lost no round.
**Three runs were void,** because their cores were or seemed overloaded. One of them reported lost rounds, missing outcomes and unread boards. Another lost three rounds, and had an announcement that failed its checks, for a reason that was not proved. **Two runs were aborted,** because they lacked cores of their own.
The other runs lost nothing, although one left its check of tickets *untested*. They include `long`, `clocks`, `damage`, `power`, and the three scripts.

### Runs by the authors of fixes

The authors of the fourth and fifth fixes of [bug 33](bugs/bug-33-overload.md) made these runs, each once. They are not independent, so no verdict of *held* rests on them. Run 41 is an auditor's run of `long` since those fixes.

| commit | run | seed | onions | rounds that had to commit, and did | result |
|---|---|---|---|---|---|
| b0c33314, just before the fourth fix | long | 9613 | 76,899 | 9 of 9 | no violation |
| 61be0686, with the fourth fix | long | 9613 | 77,187 | 9 of 9 | **Failed: in the overload, four onions had *no outcome*,** and were only told *expired*. None of them had seen Accepted. |
| the fifth fix, before it was rebased to become 751f3821 | long | 9613 | 77,160 | 9 of 9 | no violation |

The failure broke P7, P15 and P19. [The fifth fix](bugs/bug-33-overload.md#the-fifth-fix-lookups-that-outlast-their-connections) is for its cause. The plan also passed once without that fix, so one pass with it is weak evidence.

The author of plan `zones` ran it once, on the servers of cee28ddd, with seed 9807, 800 clients and three cores. All 34 rounds committed, with 27,729 onions and no violation.

### Changes to the checks

The third auditor reviewed the first three of these changes by reading, and wrote none of them.

- **62229d9d, the overload.** No rule about a promise changed, and a seed draws the same faults. The demand that some outcome be a period late is now always met, since the tap withholds one round's replies.
  So it no longer shows that the overload had any effect. A new demand does, but lines that could send nothing are enough for it. Runs like 23 and 25 would therefore no longer be *untested*, and in that one respect the rule is looser.
  As a test of the product it is at least as strict: in every run, starved gateways now owe a whole round's late outcomes (1,965 in run 27, and 3,849 in run 32), where the old plan reached that state only by chance.
  No run has shown that the new demand fails when the gateways are not starved.
- **4fc4b614, the power cut after `revoke --old-issuers`.** It is stricter. It keeps every earlier check, and adds some.
- **92825df3, final refusals in `deaddrop-lab bench`.** It is stricter. Both excuses now need the client library's word and also a refusal on the wire, and *refused yet included* still needs only the word.
- **fa6b0f48, the refusal in run 30.** The third auditor wrote it. A tester of the operator's tools has since reviewed it, found it right, and found no violation in run 30's record with it. A first onion may be refused as *second* only if the same serial's second onion went to that gateway in time, was not refused as such, and the gateway restarted between the two.

[The list](../docs/promise-list.md) was compared word for word with the one that was saved at 4cd39cd. No promise has been weakened or dropped.

## The last audit before those fixes

An auditor who wrote none of the product's code listed the promises again, and added five replicas, overload, tips, restores and key renewals to [audit/](../audit). A second such auditor checked those changes, and made the runs at dd474d7. A third made the runs at f617779, a fourth those at 6da5e89, and a fifth those at c4f39c1. A sixth reviewed the two changes that followed, 477b10c and c28ecb4, and made the runs at c28ecb4. The servers' audit of that commit (seed 9522) had not ended when this was written, and is the only run that is not listed. All six read some of the product's code, and this is not an outside review.
**No run lost, doubled or misdelivered a message, or left an accepted onion without its outcome. Two of the three runs at c4f39c1 failed one check each, one of them by the checker's mistake, and neither was repeated. One of the two runs at c28ecb4 failed two checks. Three findings about the product were then open: a messenger once reported a correct clock as wrong (seed 9523); a client [sometimes claimed after its outcome](#claims-after-an-outcome); and withheld answers can [delay a handshake or restore an older ticket](#the-last-changes-to-the-client).**
The first two have since been fixed, as bugs [28](bugs/bug-28-right-clock-called-wrong.md) and [53](bugs/bug-53-claim-a-hold-after-its-outcome.md).
The simulator, and not this audit, found two of the last defects: a client that stayed on a lost ticket (seed 70090427, fixed in f617779 and 4f40a2e), and a worker's crash (seed 71090159, fixed in 6da5e89).
All runs were on one machine, and every finished run is listed. The servers' audits from dd474d7 on used a real disk, whose syncs take about 1 ms. The other runs had their folders in memory.

The servers' audit has five replicas in each position, 124 rounds of 5 s, 21 faults and a flood. A star marks a tree that lacked a few commits of renaming and rewording before that one.

| commit | seed | clients, cores | onions | messages delivered | rounds that had to commit, and did | result |
|---|---|---|---|---|---|---|
| 4f312f8 | 31 | 100 on 2, shared with heavy work | | | | **not completed**: the starved nodes aborted rounds and missed a renewal. Its record was not checked |
| 707c58d* | 9405 | 4,000 on 9 | 479,260 | 209,748 | 29 of 29 | no violation |
| 14ce978 | 9407 | 4,000 on 9 | 475,065 | 210,398 | 30 of 30 | no violation |
| 14ce978 | 9406 | 1,000 on 6, shared, with rounds of 6 s | 120,571 | 56,270 | 27 of 27 | **overload untested**: so few clients delayed no outcome by a period. No other violation |
| dd474d7 | 9511 | 4,000 on 9 | 301,759 | 107,322 | 11 of 25 | **no round ran from 9 to 53**, by the auditor's mistake (see below). So clients were left out, and the replay of an output was untested |
| dd474d7 | 9511 | 4,000 on 9 | 484,202 | 221,998 | 25 of 25 | no violation |
| f617779 | 9513 | 4,000 on 9 | 470,457 | 201,396 | 29 of 29 | no violation |
| 6da5e89 | 9516 | 4,000 on 9 | 475,230 | 211,744 | 27 of 27 | no violation |
| **c4f39c1** | 9519 | 4,000 on 9 | 455,543 | 188,834 | 30 of 30 | **one ticket reported as lapsed early**, by a miscount in the checker (see below). No other violation |

Seeds 31 and 9406 were rehearsals of a run across hosts, with one player for each of four loopback addresses.

In run 9519, a gateway refused a ticket after what the checker counted as 23 committed rounds, where 24 are promised. The checker then counted a round only if some client got a reply in it.
Rounds 104 and 105, just after all machines had restarted, committed with no onions: each has a board, and no replica logged an abort. With those two, 24 rounds had both their deadline and their commit between the ticket's arrival and its refusal.
So the gateway was right, and the check was wrong. **Since c28ecb4 the checker also counts a round whose board was served as committed,** and its author reports that it finds no violation in that run's record.

The sixth auditor recounted those rounds from the record, and found the new check as strict. The limits are unchanged, and a board that is reported as *aborted* or *expired* does not count.
The same count decides whether a ticket was honoured for too long, so that check became stricter. No planted violation tests the new case.

In the first run of 9511, the shell that had started the audit ended while three of position 2's five replicas were paused, and they never answered again. On that machine, this kills paused processes with SIGHUP, as a test with `sleep` confirmed.
The position then stalled until all three had been restarted, as it should. The second run was started with `setsid`, and is otherwise the same. The audit ignored the death of a paused node, and now reports it. The third auditor found that change (d7abc53) stricter than before.

The messenger's audit has three replicas, 47 messengers and about 130 faults.

| commit | seed | result |
|---|---|---|
| cd1eb2c | 9400 | **A paused messenger ended, and printed nothing.** Its code ends silently only on a signal, the machine was shared, and the exit status was not recorded; it now is. 246 more pauses did not repeat it. The same SIGHUP would explain it, but that is not proved. Also **24 checks of renewal failed**, because they demanded status 204 from `/echo`, which now answers 200. They now demand exactly that. |
| 707c58d* | 9400 | all held |
| 14ce978 | 9408 | **One of 185 checks of equal traffic failed.** A client sent a Claim 106 ms after its Outcome had reached the proxy, where the check allows 40 ms. All else held. |
| dd474d7 | 9408, 9512 | All held in both, with the checks unchanged, and the 20 planted violations were caught. |
| f617779 | 9514, 9515 | All held in both, and the 20 planted violations were caught. |
| 6da5e89 | 9517, 9518 | All held in both, and the 20 planted violations were caught. |
| **c4f39c1** | 9520 | All held, and the 20 planted violations were caught. |
| **c4f39c1** | 9521 | **One of 185 checks of equal traffic failed.** A client sent a Claim [102 ms after its Outcome](#claims-after-an-outcome), where the check allows 40 ms. All else held, and the 20 planted violations were caught. |
| **c28ecb4** | 9523 | **One of 185 checks of equal traffic failed:** a client again sent a Claim [108 ms after its Outcome](#claims-after-an-outcome). **In one of 3,744 views, a messenger reported its correct clock as wrong.** All else held, and the 20 planted violations were caught. |
| **c28ecb4** | 9524 | All held, and the 20 planted violations were caught. |

In run 9523, that messenger was paused for three rounds, and then read an announcement that had arrived during the pause. An announcement that old makes a client suspect its clock (`receiveAnnounce`), and only an answer to an upload ends the suspicion.
Position 2 had just lost two disks, so the client got no keys and uploaded nothing for four more rounds. The user is told after two and a half. The warning went away after the next upload. This has [since been fixed](bugs/bug-28-right-clock-called-wrong.md).
This explanation comes from the record and the code, and was not reproduced.

### The last changes to the client

Since d31185b a client keeps the keys of a request's last 32 attempts. Since f617779 only an answer to its newest ticket restarts its count of silences, and since 4f40a2e a handshake does too.
The runs above say little about these changes, because the servers' audit has its own client, and the 47 messengers use TLS.
So the auditors ran the client's state machine against model gateways, on a fake clock with a period of 30 s, before and after those changes. These tests are not in the repository.

| case | before | at 6da5e89 |
|---|---|---|
| Probes in 40,000 rounds, with no loss and with 1% loss each way. Neither had a handshake or a missing outcome. | 0 and 21 | 0 and 23 |
| Handshakes in 6,000 rounds, when datagrams are answered 4 to 12 s late but handshakes are quick | 1,497; then 828 at d31185b, and **3,013** at f617779 | 996 |
| The same, when handshakes are as slow as the answers | 859 | 759 |
| Memory for attempts, in a stall with 26 rounds outstanding | 16 kB | 57 kB |
| In a stall, an outcome that answers the hedged Claim | always taken | ignored after 32 claims, or 171 s; the next Claim gets it |
| How long someone on the path can put off a handshake, by releasing answers that they held back. Replays alone add nothing to the usual 26 s. | 49 s | 121 s |
| How long after the deadline an Accepted that was withheld can still put an older ticket back in place of the newest | 9 s | 149 s |

At f617779 a handshake did not restart the count, so a late answer to the previous ticket led straight to another probe. That finding is fixed. The last two rows remain as a minor one, and come from keeping 32 attempts.
A client's actions were identical for idle and talking onions, at 30% loss.

### State that is used after a round has ended

The worker crashed because a handler used a round's record after the round had ended. The fourth auditor read `internal/server/worker` and `internal/server/entry` for other such cases, and found none that can crash or give a wrong answer.
Keys are wiped only after every step has stopped, no bytes that a handler serves are wiped, and a later request for a step gets an error.

That reading found one gap in privacy: at position 3, the [random wait](../docs/privacy.md#timing-at-the-servers) that follows a step on mailboxes ended with the round. **That is fixed in c4f39c1,** whose test fails on the earlier code.
By the fifth auditor's reading, the fix delays a worker's erasure of secrets and its shutdown by at most one jitter: 80 ms and 40,000 hashes.

**The fifth auditor found a smaller gap, which is fixed in 477b10c.** The wait hid when an answer left, but not which answer it was. A request for a part of the board that was answered after the cutoff got status 410 if the match ended before the cutoff, and 503 if it did not.
A test on a fake clock, which is not in the repository, showed this in 10 of 10 cases; before c4f39c1 the statuses were 200 and 503. A request for replies got 503 either way.
So a corrupt position 1 learned one bit about the match's end with no jitter.

Now a step on mailboxes whose jitter ends after the round always fails with the same error, which the caller sees as 503. By the sixth auditor's reading, the status therefore depends only on when the jitter ends.
The change cannot affect a round that is still running, because at position 3 only the cutoff or the worker's shutdown ends a round. A result that is dropped is still erased. The repository's test asks for a cell, and not for a part of the board.

### Claims after an outcome

An Outcome that came during a hold used to be read at the moment when the timers resumed, so a Claim could leave first. Since 7efcf27 it is read P/200 earlier.
The two runs at dd474d7 do not test that fix, because their calm rounds were so quick that no Outcome came during a hold. So the auditor also ran the calm rounds alone, once at each commit, and paused position 3's workers for 0.7 s in every round.

| commit | Outcomes that came during the hold for composing | Claims over 40 ms after an Outcome | clients of 46 that failed the check |
|---|---|---|---|
| 735bc08, before the fix | 75 | 15 | 6, both idle and talking |
| dd474d7 | 86 | **2** | **2** |

The last two were in one round, and left 19 and 42 ms after their holds should have ended. Probably both processes were delayed by more than P/200, which is 10 ms in this audit and 150 ms at a period of 30 s. That is not proved.

**Seed 9521 failed this check at c4f39c1, in an ordinary calm round.** The machine was busy with other work. No Outcome came during a hold for composing. One came 379 ms into the round, when the client's second Claim was about due, and the Claim left at 481 ms.
That gap is one hold of P/20, or 100 ms. So probably the session had already chosen to send the Claim when the Outcome was read, and the hold for reporting the result then kept it in the gate's queue (`quiet.conn.Write`), which never withdraws a write.
The 106 ms of seed 9408 and the 108 ms of seed 9523 fit this too. It comes from the record and the code, and was not reproduced. Such a race would not depend on whether the client is talking.

On a fake clock, a line's traffic is now identical whether composing takes no time or 1.34 s. Before the fix it differed from run to run.
The fix has a price: a gateway can now time work of 1.36 s, where 1.49 s was hidden. [privacy.md](../docs/privacy.md#assumed-or-not-bounded) has the new limit.

### What was added

The runs also checked the promises of the two earlier audits of version 3, and [the earlier lists](#the-servers-promises), as far as those tables say. Figures are from seeds 9407 and 9408 at 14ce978.

| promise | source | evidence | verdict |
|---|---|---|---|
| Under overload, every accepted onion gets its outcome. | brief; promises.md | The gateways ran for 2% of the time for three rounds, and for 0.5% for three more. 8,420 punctual onions were left out. All 13,320 accepted ones got the right outcome, 494 of them over a period late. The real client went through six such rounds in the messenger's audit. | held |
| The network recovers from an overload. | promises.md; alerts.md | The rounds four and five periods later had to commit with every punctual onion. | held, once the gateways had their processor time back |
| With five replicas, one can restart while another is down. | promises.md | In each position, one came back with an empty disk while a machine was off. Those rounds committed. With three replicas stopped, none did. | held |
| What is confirmed is never lost, when all machines stop at once. | brief; promises.md | Later claims and boards were unchanged, and rounds resumed. The processes were killed, so no write was dropped. | held, as far as seen |
| The ledger alone keeps outcomes, and a stall is reported as *aborted*. | promises.md | 3,871 accepted onions were first told over 25 periods later. | held |
| A board has one version, and outlasts a lost disk. | promises.md | 366 readings, while four machines of each position lost their disks in turn. No page was damaged on purpose. | held |
| Loss probes are zeros, and leave a piece unchanged. | api.md | 7,622 pieces | held |
| A tip is shown whole and once, and is *delivered* only when the desk has it. | promises.md | four tips, posted while nodes and messengers failed | held |
| A restore mangles and doubles nothing, marks what it lost, and tells both users. | promises.md; messenger.md | two stores, restored while nodes failed | held |
| Partners renew their keys without losing a message, and an older backup cannot continue. | messenger.md | the first renewal of each conversation that had the time; one such backup | held. Erasure and later renewals were not checked |
| An expired configuration carries no message until a new edition begins. | promises.md | | not checked |

Not tested here: separate machines, real power losses, a lasting overload (from which [a run on separate machines](earlier-runs.md#fewer-machines) did not recover), a congested network, and two running copies of a store.
Besides the rows on this page that say *not checked*, `audit/` does not check these promises of [promises.md](../docs/promises.md): the gate and the servers' timing, a desk's traffic, a blocked contact, forward secrecy, the hybrid key of a tip,
disappearing messages, floods of tips and handshakes, a desk's queue of knocks, store files of different ages, forged and reflected datagrams, a replay's search for a client's earlier address, the fair shares of one address, the rotation of ticket keys, one shard for each onion, and positions that disagree on keys. It compares clients' traffic only over TLS, and only in rounds with no fault.
Nor does it check the README's figures for speed and data use, or that releases are reproducible.

### Changes to tests since 2abe9b3

The first auditor made this list. The second read the restored tests, and every change to `audit/`, and found them as strict as what they replaced. That includes `/echo`, whose status the product changed on purpose in 06d4a61.
The exception is a run across hosts. With four hosts in place of eleven, the loss of a whole position is simulated, and drops no unsynced write.

| test | finding |
|---|---|
| `ledger.TestClose` | It no longer checked that a closed round keeps its records. **Restored.** |
| the bound on the history's size | It went with the history, and nothing bounded the list that replaced it. **Restored** as `api.TestADaysCommitsFitOneAnswer`. |
| `ledger.TestLongLife` | Its limit rightly grew by a day's commits, but those lacked the size of the page digests. **Corrected.** |
| the `boardstore` tests | A crash's leftovers used to be deleted at start-up. They now stay until their round is dropped, and nothing checked that they count against the disk allowance. **Added.** |
| the import rules | The messenger could import any package of the device, and the client any of the host too. **Restored.** |
| the conformance checks | All moved into `audit/`, but a datagram's source was no longer checked. **Restored.** |
| the taps | The audit's took loss probes for part of a piece. **Fixed.** The privacy test's is as strict. The lab's asks for no probes, so no test behind it has any. |
| `TestACrowdRecoversFromCongestion` | Stricter: its limits are at round 6. Its model changed only to give a client two connections. |
| the simulator's *aborted early* and its count of board calls, `TestClaimsForOldRoundsAreCheap`, `TestStaleAddress` | As strict. |
| the privacy rules for `/poll` and `PageDigests` | As strict, and they now check who gets ticket keys. |
| the test of a new edition after an expiry | It was inverted because the product became stricter. |

## The audit of a88a2bf

An auditor who wrote none of the product's code, and none of the audit's until then, listed the promises again and ran [audit/](../audit) after the last change to the code. The auditor read some of the product's code to explain results, and this is not an outside review.
**These runs had no violation. They do not overload the network, and [runs that did have broken a promise](#not-covered-by-this-audit).**

Each run had a quiet machine of 8 cores to itself, with the nodes' folders in memory. The servers' audit ran with its defaults: 4,000 clients, 100 rounds of 5 s, 18 faults and a flood. Each seed ran once, and 9304 is new.

| commit | seed | onions | messages delivered | rounds that had to commit, and did | most open files in the audit's process | result |
|---|---|---|---|---|---|---|
| a88a2bf | 9202 | 394,952 | 168,370 | 26 of 26 | 17,502 | no violation |
| a88a2bf | 9203 | 390,602 | 155,414 | 22 of 22 | 15,812 | no violation |
| a88a2bf | 9304 | 392,843 | 168,506 | 26 of 26 | 16,926 | no violation |

They check [the promises of version 3](#what-version-3-promises) and numbers 1 to 19 of [the earlier list](#the-servers-promises), as far as those tables say. In all three, every flooded round committed, and no honest client was left out of the first two, which have no fault near them.
Open files were counted every 5 s.

The messenger's audit checks [its own list](#the-messengers-and-the-operators-promises). These runs also checked renewal and expiry, with an extension of `messenger.py` that was merged afterwards. The first three runs prepared for the last, on cores that other work shared.

| commit | seed | the audit's program | result |
|---|---|---|---|
| 3fa4a3e | 9110 | without the new checks | all held |
| 3fa4a3e | 9112 | their first version | **3 of the 99 checks of renewal failed**, by the auditor's mistake. A worker answers its own expired certificate with the error 503, and the check took any answer for service. It now demands exactly that error there, and no answer elsewhere. |
| 5c5af3b | 9112 | as it is now | all held |
| **a88a2bf** | 9111 | as it is now | **all held**, and the checker caught its 14 planted violations |

`go test ./...` ran once on each of five machines of 2 cores at a88a2bf, with an empty build cache. It took 227, 236, 258, 267 and 313 s, against a limit of 360 s. In each, 62 packages passed and **one test failed**.
`connlimit.TestNoOtherPackageMakesATLSConnection` needs the `go.mod` file of every module in the graph, and the auditor's offline copy of the modules lacked some. With those added, that package passed on all five. The whole suite was not run again.

### Promises that are new or have changed

| promise | source | evidence | verdict |
|---|---|---|---|
| A backup worker takes over without being asked, and its pieces are the same bytes. | design.md; brief | 334 pieces were sent again by another worker, and none differed. No round was lost to one failed machine in each position. The audit sees neither who asked nor how long it took. | held, as far as seen |
| An early election loses no record, and costs no round. | design.md | Only by its effects: no round had two outcomes or two key sets, while replicas were paused, cut off and killed. | held, as far as seen |
| Nodes fetch their renewed certificates from the replicas, also after theirs has expired. Nothing is copied. | operating.md | In the messenger's audit, all first certificates expire before the faults begin. Replicas and workers that then lose their disks become ready again. | held |
| A worker does not serve an expired certificate, and a revoked node is not renewed. | api.md; promises.md | the expired certificates of 24 nodes; a renewal after each of three revocations | held |
| Renewing costs no round. | promises.md | In the servers' audit, the rounds around the renewal committed, with a machine of each position down. That audit still copies the certificates, because its proxy presents them. | held, as far as seen |
| The expiry of a configuration is signed, is required, and is at most two years away. | protocol.md; operating.md | three refusals | held |
| A client sends no message under an expired configuration, and its traffic does not show that. | promises.md | No configuration expires during a run. | not checked |
| An inventory sets up a position, and adds and drains its nodes. `part` refuses harmful changes. | operating.md | Both audits set up and change their networks that way; five refusals. | held |
| With five replicas, one can restart while another is down. | promises.md | Both audits have three replicas in each position, although five are now recommended. | not checked |
| A client slows down after a long silence, and a TLS client leaves a silent gateway. | protocol.md | The servers' audit has its own client, which has no caution and retries sooner. The messenger's audit uses the real one, with gateways killed, paused and cut off, but with no congestion. | checked only for single failed gateways |
| A full gateway protects a connection that has carried a Claim. | protocol.md | No gateway was full. | not checked |

### Changes that others made to tests

- **The audit's set-up** (ab0a5ab, 094fd36, b2e9ef1 and 1e6aedb) follows the new commands and the new format of the configuration. No rule, limit, workload or seed changed, and every refusal is still demanded for the same reason.
- **The privacy test's rule for `/config`** (bb8e3bc) is as strict as before. It allows fewer fields, and still one exact length.
- **`TestTheHedgedClaim`** (e62e349) follows the protocol's window, which grew from 10% to 15% of a period. It is as strict.
- **`TestACrowdRecoversFromCongestion`** (e62e349) **had its limit loosened** before it was committed. On the narrow link, its author first demanded replies for 99% of the clients in round 6, and then moved that to round 7.
  The first limit was not wrong: the trouble is over before round 6's uploads begin. In that round, 73.5% get their replies after a slow round, and 42.6% after a squeeze. So the test guards what was reached, and the first goal was missed.

### Not covered by this audit

- **Overload.** Three runs on separate machines, with too few machines for 2,000,000 clients, failed ([performance.md](earlier-runs.md#fewer-machines)). In one, 94,775 accepted onions of TLS clients got no outcome,
  and that defect was [fixed only later](client-second-pass.md#make-before-break-an-open-fault). In another, the clients' retries [kept the network full](congestion.md). The third had the new backoff, and still left 483 onions with no outcome.
- Separate machines, real disks and real partitions. No auditor has run version 3 on those.
- The rows above that say *not checked*, and the earlier list of [what was not tested](#not-tested).

## Version 3: admission by a draw, and hedged claims

An auditor who wrote none of the product's code brought [audit/](../audit) to version 3, and ran it on one machine with the nodes' folders in memory. The same auditor wrote most of [protocol.md](../docs/protocol.md), and read the
gateway's code to attack it, so this is less independent than the earlier audits. A run has 100 rounds of 5 s and 18 faults. It ends with a flood of three times the capacity, from 256 prefixes.
The checker detects all 57 violations that are planted to test it. Every run is listed.

| commit | seed | clients, cores | onions | messages delivered | rounds that had to commit, and did | result |
|---|---|---|---|---|---|---|
| 1e24f11 | 9101 | 1,500 on 4, shared with other work | 103,671 | 25,852 | 12 of 26 | **rounds lost, and two boards** (findings 2 and 3) |
| 39fd325 | 9101 | 1,500 on 4, shared at times | 122,755 | 36,316 | 19 of 26 | **two replicas crashed, and rounds were lost** (findings 1 and 2) |
| ef7ca6d | 9202 | 4,000 on 8 | 364,446 | 150,202 | 26 of 26 | **honest clients left out** (finding 4) |
| ef7ca6d | 9203 | 3,000 on 6, half of them taken by other work | 100,937 | 30,968 | 10 of 22 | **rounds lost, clients left out, and seven boards lost** (findings 2 to 4). No round ran during the flood |
| 1df3d2b | 9202 | 4,000 on 8, shared at times | | | | **not completed**: while other work took the cores, the audit reached its limit of 20,000 open files, just before the flood. Its record was not checked |
| 0665402 | 9202 | 4,000 on 8, quiet | | | | **flooded round 100 was lost** |
| 0665402 | 9203 | 4,000 on 8, quiet | | | | **not completed**: the audit crashed at its limit of 20,000 open files |
| 555af33 | 9202 | | | | | no violation |
| 555af33 | 9203 | | | | | no violation. At this commit the audit's proxy held 17,000 files |
| 0a7b776 | 9202 | | | | | no violation |
| 0a7b776 | 9203 | | | | | **flooded round 100 was lost**. This commit's queue for dials was then removed, in 703cd86 |
| about 09e2282 | 1 | 500 on 4, busy, with rounds of 3 s | 48,831 | 20,266 | 23 of 23 | **87 honest onions left out** of two flooded rounds (finding 5) |

The developers made the last seven runs, with the audit's rules unchanged. The auditor of a88a2bf read the record of the last one, and has the other six from the developers' report.
That auditor did not establish why the two flooded rounds were lost. The runs of [that audit](#the-audit-of-a88a2bf) lost none.

No completed run was reported to have lost, doubled or misdelivered an accepted message. The messenger's audit ran at ef7ca6d with seed 9111, and [all its promises](#the-messengers-and-the-operators-promises) held.
Its check of a client's traffic now expects a sealed Upload, and a Claim after the deadline.

| | finding | state |
|---|---|---|
| 1 | A replica that came back with an empty or an old disk crashed, when a heartbeat from before its return reached it. | Fixed in 5dee417. |
| 2 | While a machine is silent, and just after, nodes open 400 to 1,700 connections to one another in a period, where 55 is usual. The audit's proxy multiplies the cost of each. With little spare processor time, the handshakes then cost rounds, and keep restarted replicas from rejoining. | Unanswered dials are now limited ([bug 36](bugs/bug-36-dials-to-a-silent-peer.md)). It was not new: in one short trial each, two cuts on 4 cores cost version 2 six rounds, and version 3 two. The audit of a88a2bf had spare processor time, and did not count these connections. |
| 3 | Boards were lost when one machine's disk was emptied and another's was rolled back, at most 10 s after the first had restarted. The nodes were starved of processor time, so the first had probably not been repaired. | **Open.** [The promise](../test/README.md#knocks-and-the-messenger) covers one lost disk at a time, and the boards were reported as *expired*. |
| 4 | Honest uploads were left out of two flooded rounds, and 29 clients sent nothing. Probably the audit was at fault: its own clients waited up to two periods for its recorder, after an upload had been timed and before it was sent. So late uploads looked punctual. | The recorder no longer makes them wait. No rule, limit, workload or seed changed. The three runs at a88a2bf had no such violation. |
| 5 | With 500 clients the capacity is 1,000, so a gateway's draw has 334 places. The flood still has 256 prefixes, and two gateways also had about 110 and 160 honest entrants, so there were more prefixes than places. All 87 onions were refused as *full*, and told *not included*. | No promise was broken: protocol.md says that [a flood with enough prefixes](../docs/protocol.md#what-a-flood-can-still-do) keeps anyone out. The checker is unchanged, and the audit's README now warns of such small runs. |

Before these runs, reading and attacking the gateway found three more faults, which were fixed in e722dd3. One connection could use the quota for open connections 64 times in a round.
A restarted gateway honoured lapsed tickets. A hedged Claim for an old round got Waiting.

### What version 3 promises

These replace the promises of version 2 below. Numbers 1 to 19 of [the earlier list](#the-servers-promises) were checked too. The figures are from the run at ef7ca6d with seed 9202, in which all 19 held as far as that list says they can be seen.

| promise | source | evidence | verdict |
|---|---|---|---|
| Repeated outcomes are identical, from any gateway and on either transport. | brief; protocol.md | 466,582 repeats | held |
| A request earns at most one outcome, and a hedged Claim gets no Waiting. | protocol.md | 175,047 outcomes answered a hedged Claim | held |
| Lost, duplicated, delayed or replayed datagrams, and changes of address, cost no reply. | promises.md | 34,396 accepted uploads were replayed after the deadline | held |
| No address gets more bytes than it sent. | protocol.md | checked after every datagram, for each address and gateway | held |
| An onion accepted into a round that never committed is told *aborted*, however long the stall. | protocol.md | 3,855 onions waited for over 25 periods | held |
| A gateway takes one onion for each serial in a round, and refuses no repeat of it. | protocol.md | 2,474 refusals of second onions | held |
| Any gateway honours any ticket after a fault, and a ticket lapses after 24 committed rounds. | promises.md | 288 showings after faults; tickets from the start were shown at the end | held |
| Without a flood, nobody is refused as *full*, whatever fails. | promises.md | every refusal before the flood, through 17 faults | held |
| A gateway admits at most two quotas by datagram, and a round at most `max_uploads`. | protocol.md | four rounds with up to 28,079 onions, of which at most 21,638 got in | held |
| A flooded round commits. | promises.md | the same four rounds; all gateways restarted in the last | held |
| A flood from few prefixes displaces nobody in a sparse prefix. | promises.md | the honest clients of the first three of those rounds | held in the first; **not shown** in the others (finding 4) |
| A dead gateway delays a datagram client's outcome by at most a second. | performance.md | The audit checks answers, and not their latency. | not checked |
| A flood does not displace a TLS connection that was open before the round, even in the flood's own prefix. | protocol.md | Only `e2e.TestAFloodDoesNotDisplaceAnOpenConnection`. | not checked here |
| A chain of tickets ends after 6 hours, or four periods after a revocation. | protocol.md | | not checked |
| Polls, replays and invented claims cost no round. | promises.md | Only the attacks in `test/e2e`, which the auditor wrote. Each was seen to succeed against version 2. | not checked here |

Also not tested: separate machines, a real disk, a drained or added gateway, and a flood from the honest clients' own prefixes.

## Version 2: tickets and datagrams

An auditor who wrote none of deaddrop, and read none of its code, gave [audit/](../audit) a client for both transports and ran it on one machine. A run has
4,000 clients, 100 rounds of 5 s and 18 faults, and ends with a flood of 6,000 more clients against a capacity of 8,000. The checker detects all 54 violations that are planted to test it.

| commit | seed | onions | messages delivered | rounds that had to commit, and did | result |
|---|---|---|---|---|---|
| 1b8df25 | 7301 | 315,320 | 153,056 | 29 of 29 | **findings 1 to 4** |
| 8efac77 | 7302 | 315,153 | 160,640 | 26 of 26 | **findings 1, 2, 4 and 5** |
| 4789930 | 7301 | 319,073 | 160,370 | 29 of 29 | no violation |
| 4789930 | 7302 | 322,796 | 164,136 | 26 of 26 | **finding 6** |
| 16d2a13 | 7301 | 314,874 | 151,344 | 29 of 29 | **finding 6** |
| 16d2a13 | 7302 | 325,401 | 169,146 | 26 of 26 | **finding 6** |
| b6a5a66 | 7301 | 315,851 | 154,982 | 29 of 29 | no violation |
| b6a5a66 | 7302 | 323,547 | 166,912 | 27 of 27 | no violation |
| 1400eb9 | 7301 | 309,505 | 143,708 | 28 of 29 | **round 44 aborted**; other tests were using the same cores, which may be the cause |
| 1400eb9 | 7302 | 319,741 | 160,838 | 26 of 26 | no violation |

All six findings are fixed. One change to admission came after 1400eb9, and has not been audited. The developers made the last eight runs, with the auditor's program and seeds unchanged.

No run lost, doubled or misdelivered a message. Each run checked these promises, in addition to numbers 1 to 19 of [the earlier list](#the-servers-promises). The figures and verdicts are those of the first two runs.

| promise | evidence | verdict |
|---|---|---|
| Repeated outcomes are identical, on either transport. | 725,634 repeats | held |
| Lost, duplicated, delayed or replayed datagrams, and changes of address, cost no reply. | 56,581 accepted uploads were replayed after the deadline | held |
| An address that is not proved gets no more bytes than it sent. | 437,890 datagrams to such addresses | held |
| An onion accepted into a round that never committed is told *aborted*, however long the stall. | 7,688 onions waited for over 25 periods | held for onions; finding 2 for boards |
| A gateway takes one onion from a client in a round, and refuses no repeat of it. | 5,073 refusals of second onions | held |
| Any gateway honours any ticket after a restart. | a ticket from before each fault was shown to every gateway | held, except after an empty disk (finding 1) |
| A ticket lapses after 24 committed rounds. | tickets from the start were shown at the end | **broken** (finding 4) |
| No round exceeds the capacity. | eight rounds with about 10,080 onions each | **broken** once (finding 5) |
| A flood does not displace a client that holds a place. | the pairs of the same rounds | **broken** once (finding 3) |

| | finding |
|---|---|
| 1 | When one replica of position 1 loses its disk, a gateway that restarts afterwards silently ignores the tickets that were sealed with that replica's key. |
| 2 | After a long stall, the boards of its first rounds are reported as *expired*, although their clients are told *aborted*. |
| 3 | An upload that the backup gateway accepts while the home gateway is up does not renew the client's place. After three such rounds, a flood displaces the client. |
| 4 | Gateways that restart during or after a long stall honour tickets that lapsed long before. |
| 5 | When all gateways restarted during a flood, the round took 8,007 onions. No client sent more than one onion. |
| 6 | When an upload waited through a stall, its Accepted also went to a later connection that had only claimed the outcome. |

The messenger's audit ran with seed 7311. It failed one check, which looked only at connected sockets and so could not see UDP. That check now counts every UDP socket as a direct connection, and with it the same seed passed at 369383c and at 4789930.

Not tested: separate machines, a slow disk, the rotation or revocation of ticket keys, a backup's place during a flood, and a client that cheats with its place.

## The earlier audit

At that commit, every promise that was checked held. The last run on separate machines was one commit earlier, at 6e0c435. The two commits differ only in the messenger and its
connection handling, which that run does not use.

Two auditors who wrote none of deaddrop, and read none of its code, listed its promises from the project's original requirements (the *brief*), the README and these documents. They
wrote [audit/](../audit), which shares no code with the product: it records what clients send and get back while nodes fail under load, and
checks that record against the promises. Its two checkers detect all of the violations that were planted in a record to test them, 35 for one and 14 for the other. Others who had written none of it repeated the runs after
each fix. All of them worked for this project, so this is not an outside review.

## Every run

No run lost, doubled or misdelivered a message. The runs that failed are listed too. No limit, timing, workload or seed was changed.

| the servers, run on | commit | seed | onions | rounds committed of 65 | result |
|---|---|---|---|---|---|
| one machine, its disk stalled by other work | d38d156 | 4101 | 232,814 | 48 | **three rounds lost** (finding 2) |
| the same, on a memory disk, to find the cause | d38d156 | 4101 | 261,573 | 56 | no violation |
| one machine, memory disk | de421c8 | 4103 | 261,095 | 58 | no violation |
| 13 machines | de421c8 | 4202 | 325,428 | 56 | no violation |
| 13 machines | 3f8113b | 4202 | 325,360 | 57 | no violation |
| 13 machines | e023e3e | 4202 | 325,171 | 55 | **a round lost** (finding 3) |
| one machine | e023e3e | 4101 | 262,390 | 57 | no violation |
| **13 machines** | **6e0c435** | 4202 | 325,445 | 57 | **no violation** |
| **one machine** | **15bebad** | 4101 | 261,983 | 57 | **no violation** |

A run on one machine has 4,000 clients and rounds of 5 s. A run on 13 machines has 2 cores for each machine, 80 ms between positions, real power cuts and partitions, 5,000 clients
and rounds of 6 s. Each run has 16 faults: a machine of each position paused, cut off, or off and back with an empty or old disk; two losses of quorum;
a whole position off, and one cut off; restarts of all of a position's workers in mid-round; all clients reconnecting at once; and machines down during a certificate renewal and a new
edition. Many of those faults are expected to abort a round. "Committed" includes a few rounds, just after position 1 came back, that took no upload.

| the messenger, at | seeds | result |
|---|---|---|
| 06bc554 | 1 | finding 1; and two mistakes in the checker, whose fixes someone else checked |
| f2d2fd8 | 1, 2 | finding 1 in both, and 2 in the first |
| 7ac4abb | 1, 3 | all held |
| e023e3e | 1, 2, 3 | finding 4 in the first |
| **15bebad** | 1, 2, 3 | **all held** |

A run has three operators, 37 messengers with a desk among them, 300 idle lines, rounds of 2 s and about 290 messages. About 35 faults are injected into the nodes,
and 70 to 125 into the messengers. During the run an edition is published, a quorum is lost, all of position 1 is killed, and a ledger is replaced.

## Found and fixed

| | found | fix |
|---|---|---|
| 1 | In a stall, gateways sent keys of closed rounds, and messengers told their users that a correct clock was wrong. | cbc7669: only open rounds' keys are sent. |
| 2 | With syncs of about a second a replica could not rejoin, and each try deposed the leader. | [It now rejoins](ledger.md#rejoining-on-slow-disks) in 30 to 45 s. Over 1.2 s it still waits, and such disks still cost rounds. |
| 3 | With a silent machine in each position, a backup worker waited for a second timeout, and a round of 6 s missed its cutoff. | 6e0c435: [it now monitors its peers in advance](stand-ins.md#two-silences-in-a-row). Such rounds then took 4.2 to 4.6 s of the 5 s allowed, so the margin is still thin. |
| 4 | A messenger that had been paused read an old refusal or old keys, and blamed the clock for a moment. | 15bebad: such a refusal no longer counts, and the user is told only after two and a half rounds, so the check no longer sees a shorter suspicion. |
| 5 | `status` trusted a revoked machine's own report, and did not show it as revoked. | e15b340. The new output was tested by us, and not by an auditor. |
| 6 | The documents lacked the JSON for scripts, a node's keys, and some ways in which a round commits empty. | Added. At that commit, the calls between servers were still not documented. |

A reading of the code before the audit found three serious faults in revocation and parsing; [journal/privacy-review.md](privacy-review.md) has them.

## The servers' promises

Figures are from the first run on 13 machines.

| | promise | source | evidence | verdict |
|---|---|---|---|---|
| 1 | Noise and shuffle are logged before any output leaves. | brief; README | Only by its effect (2), and no output with no majority (10). | held, as far as seen |
| 2 | After a restart the output is the same. | brief; README | A proxy with the operators' keys hashed 5,215 pieces. 59 were sent again after a restart, 15 of them between positions, and 175 by another worker. No round had two key sets. | held |
| 3 | An accepted message reaches its partner in that round, or all are told that it aborted. | brief; README | 299,230 Accepted; each reply compared with the partner's very bytes; no round had two outcomes. | held |
| 4 | Never twice, in another round, or to another mailbox. | brief; README | The same comparison, with duplicates sent through two gateways, and with 3 and 300 clients at one mailbox. | held |
| 5 | Each client of a committed round gets exactly one reply, of fixed size. | brief; README | Every upload and claim got one outcome, junk onions too; every frame had its length. | held |
| 6 | Counts at each hop include the noise, in aborted rounds too. | brief; privacy.md | 121 whole outputs of positions 1 and 2, 9 of aborted rounds, had the size of their input plus a noise total within the distribution's range; 385 shards. | held for positions 1 and 2 |
| 7 | Counts for each mailbox include the noise. | brief | Mailboxes never leave position 3. Only the board: 2,074 fakes, where three positions give 1,980 ± 60. | not checked, except for the board |
| 8 | Late uploads are refused. | brief; README | 10,161 refused as late. None sent over 100 ms late (25 ms on one machine) was accepted or included. | held |
| 9 | What is refused is in no round; a second onion is refused. | protocol.md | Claimed afterwards, as were onions never sent; 3,188 second onions. | held |
| 10 | With no majority, rounds stall, and never run with less noise. | brief; README | Four such rounds a run: none committed, and positions 1 and 2 forwarded nothing while they had no majority. | held |
| 11 | Any gateway answers a claim, for 25 periods. | protocol.md | 3,662 claims over five rounds later got the first answer again; 464 were told *expired*, none early. | held |
| 12 | A knock of a committed round is on its board, once; an aborted round has none. | promises.md | 8,065 knocks; 390 readings. | held |
| 13 | A board has one version, and outlasts a lost disk and an edition. | promises.md | Each was read six times, two of them after all faults. | held for 7 minutes |
| 14 | Losing one machine in each position does not cost the round. | promises.md | 23 such rounds a run had to commit. | **broken twice** (findings 2 and 3); fixed, and see the last runs |
| 15 | Rounds resume about three after the cause is gone. | alerts.md | Checked at four. | **broken** on a stalled disk (finding 2); held in all other runs |
| 16 | A node with an old or empty disk catches up before it votes or answers; what is confirmed is never lost. | brief; promises.md | By effect: 2, 3, 11 and 13 after nine machines came back with such disks. Votes were not seen. | held, as far as seen |
| 17 | An edition reaches nodes and clients, and holds from its round; replies and boards outlive it. | operating.md; promises.md | Noise raised, three workers added and one drained, with machines off; counts changed at that round. | held |
| 18 | Renewal needs no restart. | operating.md | The first certificates expired in mid-run; no handshake after that showed one. | held |
| 19 | A round number is never used twice. | promises.md | One key set a round. `ledger replace` was not run. | held in part |
| 20 | The documents are enough for a client, and for setting up. | protocol.md; operating.md | Both worked from the text and `--help`. The links between servers are not documented. | held |
| 21 | 2,000,000 clients keep up, with tens of machines a position. | brief | | not checked |
| 22 | The shuffle is secret, and spans a position; the privacy bound; logs and metrics tell nothing. | brief; privacy.md | | not checked |
| 23 | One wrong clock changes nothing. | promises.md | | not checked |
| 24 | Secrets end with their round. | promises.md | | not checked |
| 25 | A flood of knocks or readers costs no round; boards last a day; a drained worker becomes spare. | promises.md | | not checked |
| 26 | A node that lacks a round's edition stays out of it. | promises.md | Machines missed the publication, but were back before it began. | not checked |
| 27 | Revoking, a new signing key or issuer, moving a replica, upgrades. | operating.md | | not checked here |

## The messenger's and the operators' promises

| | promise | source | evidence in each run | verdict |
|---|---|---|---|---|
| 1 | Nothing is lost or doubled, and order is kept | sources.md, messenger.md | about 3,000 views of a conversation are each a prefix of what was sent; all has arrived at the end | held |
| 2 | Only the partner gets it | README | no view holds another's text; safety numbers pair up as invited | held |
| 3 | *Delivered* is saved on the partner's computer | sources.md | all later views of the partner, some 60 read from a killed messenger's disk | held |
| 4 | *Queued* is saved on yours | sources.md, `send` | every confirmed send is in every later view; no state goes back | held |
| 5 | A knock is kept, once, through the loss of a disk | promises.md | 12 sources, 12 contacts; the desk is away for 28 rounds while four workers lose their disks in turn | held |
| 6 | `inbox --new` marks what it shows | `inbox` | the desk's script gets each message once | held |
| 7 | Idle, talking and knocking look alike | promises.md | 36 clients, 12 fault-free rounds: one 267-byte frame at a fixed offset, equal bytes back | held |
| 8 | With `--socks5`, only the proxy, from then on | promises.md, `chat` | open sockets at the end; `chat` refuses to start without | held |
| 9 | The store is encrypted | `init` | no text, contact's name or passphrase in any store, node's disk or log | held |
| 10 | `wipe` destroys all and stops the lines, with no passphrase | `wipe` | nothing left, shown or sent | held |
| 11 | Clients follow editions, and refuse a changed file or another fingerprint | operating.md | all 37 reach edition 2; both refused | held |
| 12 | Without a majority, rounds stall | README | nothing sent during a stall arrives during it | held |
| 13 | A fault costs time, never a right answer | promises.md | 1 to 6, and no correct clock is reported as wrong | **broken** (findings 1 and 4); fixed, and see the last runs |
| 14 | `sign`, `accept`, `publish`, `drain`, `remove`, `add` and `ledger replace` refuse what is harmful | operating.md, `--help` | 27 refusals with those of 8 and 11, each for the right reason | held |
| 15 | Revoking holds in seconds, on open connections too | operating.md | a running node's key is shut out within 10 s, and stays out after a new enrolment | held (finding 5) |
| 16 | A restarted node catches up; a replica waits for both others | promises.md, alerts.md | `/readyz` is 200 within 60 s of each fault, and not while a majority is down | **broken** on a slow disk (finding 2); held in all other runs |
| 17 | `status` works with no majority, and exits with status 1 if stalled | alerts.md | also, no dead or revoked node is shown as ready | held |
| 18 | Metrics have no `go_`, `process_` or `etcd_` series, and times in tenths; no profiles unless set | alerts.md | all 25 nodes; no client's address in a gateway's log | held |

## Not tested

These were not tested, in addition to the rows above that say so. Our own tests cover some of these ([promises.md](../docs/promises.md)), but no auditor did.

- **Privacy:** position 3's noise onions, the split of any position's noise, a dishonest position, a client's traffic pattern under faults, a desk's traffic pattern, timing
  finer than a tenth of a period, and erasure of keys. An audit from outside sees delivery far better than it sees privacy.
- **Faults:** slow or full disks on purpose, packet loss, one-way partitions, two lost disks at once, and a power cut under a messenger. On one machine, a
  partition is simulated by the audit's proxy holding back bytes, and a power loss by killing the process.
- **The rest:** a gateway added or drained, the web page, Tor itself, disappearing messages, floods, and all that takes a day or a week. The audit's
  clients reconnect sooner than protocol.md asks. [The full-size runs](../docs/performance.md#on-separate-machines) were checked by our own checker.
