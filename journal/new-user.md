# A new user, on two cores

A fresh clone, empty build and module caches, two cores of a shared machine, and the README alone. The module proxy was close by, so
downloads took seconds. Each figure is from one run.

## The first message

| | |
|---|---|
| `go run ./cmd/deaddrop dev`, downloaded and built | 61 s |
| from the build to the two addresses | 4 s |
| from the build to the message on the desk's page, with a script at Chromium's keys | 15 s |
| and to "Delivered" on the source's | 18 s |
| the README's commands for scripts, from the knock to the message | 11 s |

The README did not say what to do with the addresses, how to get a `deaddrop` command, or where `network.toml` comes from. It does now.
Without Chromium five tests skip, and without Prometheus two. They say why, but only under `-v`, so the README says it too.

## `go test ./...`, cold

| | wall | CPU | |
|---|---|---|---|
| as it was | 10 min 53 s | 1,040 s | passed; the machine's disk stalled for about two minutes of it |
| three tests at a time in `cmd/deaddrop`, `bench` and `e2e`, and the page's side by side | 10 min 13 s | 1,086 s | **failed**; not kept |
| four tests only with `DEADDROP_SLOW=1` | **8 min 13 s** | 831 s | passed; chosen |

| seconds | `cmd/deaddrop` | `adversary` | `bench` | `e2e` | `stats` | `chat` | `watch` | `fleet` | `sim` | `ledger` | `messenger` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| as it was | 205 | 185 | 111 | 94 | 76 | 63 | 53 | 53 | 50 | 46 | 30 |
| now | 59 | 43 | 58 | 104 | 74 | 62 | 54 | 47 | 48 | 48 | 27 |

The guess was that the tests mostly wait, and could wait together. It was wrong: the two cores were 80% busy. An idle network of 20
processes takes 0.4 of a core, and compiling, vetting and linking take 180 CPU-seconds. Building the program again in a package takes
2.3 s, or 1.9 s stripped. Profiles of `sim`, `stats`, `messenger` and `vault` showed no one waste, and `GOGC=400` saved 5% of `sim`'s board tests.

So these four are left to `.ci/run`, which runs them as before, with `-race` and without: `TestAbortAtEachStageThenSeizeTheDisks`,
`TestDisasters`, `TestHostileClients`, and the run of `TestThreeOperators`, whose comparison with the document stays. No test's limits,
timing, workload or assertions changed, but in a plain run the other fault tests now have less busy neighbours.

## Open: two cores cannot carry `adversary` beside `bench` in full

- With `bench` at three networks, `TestOneRoundUnderEveryAttack` missed its 20 s to upload, as in [flaky-tests](flaky-tests.md). So it did in an
  earlier trial, with 14 test networks on the two cores and the disk stalled.
- With `DEADDROP_SLOW=1` and the two packages started together, `TestHostileClients` fell 12 s behind its schedule and "did not test all that it
  should", with 0 violations. `TestOneRoundUnderEveryAttack` said that a replica "did not forbid" a route, at two positions within 10 ms. That fits
  calls unanswered for their 20 s, but the message did not tell silence from a wrong answer. It does now. The run was not repeated.
- A lead: of the adversary's own CPU, 31% goes to handshakes and 30% to searching disks, over half of that to trimming zeros.

## A later trial

Someone else repeated the trial with a fresh clone and an empty build cache. The modules were already downloaded. Other programs were using the same two cores for part of the time. Each figure is from one run.

| | commit | result |
|---|---|---|
| `go test ./...` | cd1eb2c | passed in 4 min 53 s |
| the same | 118041a | passed in 4 min 26 s, with 463 CPU-seconds and a build cache of 685 MB |
| `go run ./cmd/deaddrop-lab dev`, until it printed the two addresses | cd1eb2c | 147 s, on busy cores |
| its build alone | a few commits later | 63 s, with 117 CPU-seconds |
| a tip of one sentence, from the source to the desk | cd1eb2c | 75 s, or 25 rounds |
| the desk's acceptance and answer, back to the source | cd1eb2c | 24 s |

The tip and the answer went through the pages' local API, and not a browser. An interrupt stopped every node and removed the folder. The README needed no change.
