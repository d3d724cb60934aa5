# One mechanism for each job

**The problem.** Several mechanisms did one job. Outcomes were stored in three ways and boards in two, and nodes polled their replicas in four loops.
Someone who reviews the system has to read all of them.

**Result.** The mechanisms below are gone, **but product code did not shrink.** We had expected outcomes, boards, polls and libraries to remove 1,400 lines. Together they removed 182.
With the other work of the same hours, product code grew by 696 lines.

## How lines are counted

Every figure on this page is a count of lines in files that git tracks, with comments and blank lines. Each file belongs to the first of these that fits:

1. **Journal:** `.md` files in `journal/`.
2. **Documents:** other `.md` files.
3. **Tests:** `_test.go` files, Go files in `test/`, and those in helper packages whose names end in `test`.
4. **Lab and audit:** Go files in `internal/lab`, `cmd/deaddrop-lab` and `audit/`.
5. **Product code:** all other Go files.

Assembly, the web page, scripts and test data are not counted. The pages that the table links to each counted in their own way, so their figures differ from these.

## What went

"Before" is the size of the files that a row's commits touched, and "after" adds only those commits' changes. Some files are in several rows, so only the changes can be summed.

| what went | what does its job now | commits | product code | tests | documents |
|---|---|---|---|---|---|
| Workers' files of outcomes, the run-length history, abort records and the repair queue | [A day of commits in the ledger](outcomes.md) | e3e8468, 2d89c4d, 00fd1c1 | 5,190 → 4,894 (**−296**) | 3,152 → 3,354 (+202) | 1,013 → 1,019 (+6) |
| The gateways' own format for boards, and two of three mirror loops | [One page store and one loop](one-page-store.md) | 43354a2, 4f312f8 | 2,418 → 2,367 (**−51**) | 2,704 → 2,944 (+240) | 898 → 903 (+5) |
| Separate loops and endpoints for time, configuration, ticket keys and salts | [One poll](one-poll.md) | 886736b, e66f84f, 2ec1439 | 2,728 → 2,893 (**+165**) | 4,180 → 4,597 (+417) | 453 → 462 (+9) |
| A second ping, hand-written retry loops, and a second way to touch memory | [One ping, `sleep.Retry`](one-poll.md) and `mix.Touched` | 06d4a61, b08080f, 482a0b6, 5a6f39d | 3,419 → 3,416 (**−3**) | 563 → 563 | 122 → 121 (−1) |
| Four files of system calls for locks | [`gofrs/flock`](libraries.md) | 1ffa55d | 1,157 → 1,115 (**−42**) | 261 → 350 (+89) | 329 → 329 |
| Parsing by sums of offsets | [`cryptobyte`](libraries.md) | 68a1e2b, 49da228, 0ff698a | 1,305 → 1,334 (**+29**) | 61 → 77 (+16) | |
| Separate calls to the nodes in `doctor` and `status` | [One survey](libraries.md) | b7e34e3, 0eac945 | 1,083 → 1,099 (**+16**) | 203 → 244 (+41) | 329 → 329 |
| The client's "caution", and its special cases for timeouts | [A retry budget](retry-budget.md). The same commits added make-before-break. | fbc427b, 369f91b | 3,134 → 3,329 (**+195**) | 2,129 → 2,253 (+124) | 1,182 → 1,194 (+12) |
| An exception in hedging, for lateness after a failure | Lateness is blamed on one call at a time | 1dbcb02 | 314 → 321 (**+7**) | 182 → 185 (+3) | |
| The second independent client | [The audit's client](one-independent-client.md), which grew by 260 lines | 95f51cb | | 1,899 → 1,234 (−665) | 450 → 451 (+1) |
| Descriptions of one mechanism on several pages | [One page for each](one-independent-client.md#the-documents) | 35d1647, 41ee11e, c8e8d6e, 7220ff8 | | | 3,316 → 3,248 (−68) |
| **all rows** | | | **+20** | **+467** | **−36** |

Four planned changes were not made: [a binary configuration, a signed list of node keys, moving the comparison with Vuvuzela](libraries.md), and [giving the simulator's events to the lab's checker](one-independent-client.md).

## Totals

| commit | product code | lab and audit | tests | documents | journal |
|---|---:|---:|---:|---:|---:|
| a4e442c, when these changes were planned | 38,993 | 15,112 | 38,016 | 3,779 | 4,407 |
| 2abe9b3, just before they began | 44,854 | 15,648 | 47,500 | 4,583 | 6,584 |
| e52c887, after them | 45,550 | 15,921 | 49,011 | 4,575 | 7,392 |
| c28ecb4, after the audits' fixes | 45,570 | 16,111 | 49,169 | about 4,750 | about 7,560 |

## Where code grew

- **From a4e442c to 2abe9b3, product code grew by 5,861 lines, or 15%.** Most of that is the messenger: `messenger` gained 1,553 lines, `convo` 1,322, its commands 753, its web server 679 and its store 334.
  The gateway lost about 1,000.
- **Five of the nine rows that touch product code made it longer.** A loop or an endpoint is short. What it does with an answer is longer, and is still needed after a merge.
- **The rest of the growth since 2abe9b3 is new behaviour.** Two fixes to renewal and expiry added 147 lines, loss probes 93, faster lookups of replies 91, and two limits on corrupt peers 39.
  Fixes from the last attacks, and longer comments, make up most of the remainder.
- **Tests grew,** mostly because bugs that we planted in the merged code showed what had not been tested.
- **The documents are still a fifth longer than at a4e442c.**

`deadcode` finds no function that neither a program nor a test can reach, except one example for the documentation. A search for runs of six or more repeated lines found nothing worth merging in the product code added since a4e442c.

One job still has two mechanisms. A gateway keeps the ledger's list of commits (`gateway/oldrounds.go`), and its own list of the last 24, by which tickets lapse (`gateway/tickets.go`).
The first is brought up to date only once a period, so merging them would change when a ticket lapses.
