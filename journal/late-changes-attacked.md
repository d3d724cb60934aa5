# An attack on the changes after 358ee502

**The problem.** The client's state machine, the gateway and the controller changed shortly before a release. Two tests of twins had already failed by chance. An engineer who wrote none of these changes tried to break them.

## Tests that fail by chance

We ran each package with `-tags full` on three shared cores, mostly four runs at a time. The commits were from 1b58537c to e71e5139. No run failed.

| package | runs |
|---|---|
| `test/observer` | 28, and 9 more of the two readers' twins over TLS with the race detector |
| `session`, `client`, `reader` | 22 each |
| `node`, `gateway/streams`, `gateway/tcp` | 10 each |
| `gateway`; `gateway/relay`; `test/privacy` | 9; 6; 4 |
| `session/core`; the gateway's other packages | 2; 1 |
| the page's tests of long lists, in Chromium | 18 |

So a test of twins that fails once in ten runs would probably have shown. One that fails once in a hundred would not.

## What we found

| change | result |
|---|---|
| One KeyQuery in each later try | [Bug 831](bugs/bug-831-false-halves-hold-a-newcomer.md): a stolen gateway kept a new client from joining. |
| No keep-alive probes | [Bug 830](bugs/bug-830-no-keep-alive-in-a-long-period.md): a period can be longer than a NAT's memory. |
| A queued handshake | The load generator ignored the announcement once a dial's timeout had reached a period, so it hedged where a real client would not. Fixed. |
| An export that cannot be logged | It is printed with a warning, and now has a test. The comment's reason was false, since lifetimes start only after the printing. The page refuses such an export, so only the store's owner can make one. |
| Stripes | Their lengths and times depend only on the answer's length and the pace. In 200 trials with wrong lengths and random orders, no reported prefix changed or held a byte that was not sent. Both are now tests. `test/privacy` still sees no striped transfer. |

## Costs that we left

- **An upload that is *pending* has no timeout.** If its gateway then falls silent, the client loses that round. A new test shows that it gets into the next. A timeout would bring back [the dials](needless-dials.md) that *pending* ended.
- **The announcement of a queue is one unauthenticated byte.** A revoked gateway can send it, and so hold a new client's dial for a period, where it had a tenth. The client then dials the next gateway.
- **After a false alarm, a client hedges no dial** for four rounds or more, so it leaves a lost zone more slowly. We did not measure that.

## What we only read

- **Old formats.** 4cd39cd wrote a `v2` ledger and boards of format 2, and both are still refused with a remedy. The three releases wrote `v4` and format 3, which are the present ones.
- **The controller.** We found no new way for a flood to lower the share. The limit on the climb never lowers it, and every new rule lapses after 20 rounds without a jam or late logs.
- **The later hedged claims, the spaced lookups, the steering and the TLS clients that a slow gateway keeps.** Each goes by the clock, the order of arrival or public counts.
- **The shorter manual.** We compared privacy.md, protocol.md and operating.md with their earlier texts. They lost no limit, format or step that a user needs; some finer rules are now in the journal. Two rules of the protocol had become vague, and are restored.

**A wrong guess.** We thought that `queryWait` overflows its counter after half an hour of outage. The counter stops at 100.
