# Set-up: a signer that trusts neither of the others

**The problem.** One function made all three organisations' keys. The threat model lets two of them be hostile, so the third's tool
is a defence: whatever it signs, its own nodes and every client will obey. And the people who use it do so a few times a year, tired.

## Shape

| choice | other option | why |
|---|---|---|
| Files that any channel can carry | a ceremony over the network | The root key can stay offline, and there is no server to trust or to keep up. |
| Signing in parallel; `accept` and `publish` merge the copies | passing one file round | Three delays would add up. One file with all three still works. |
| `add`, `drain`, `remove`, `move` | editing `part.toml` | A node's name is its place in a list. Deleting three lines would rename every later worker. An [inventory](inventory.md) with named entries has since replaced these commands. |
| Places are never used again | reusing vacant ones | Records and certificates name them. A vacant place costs about 40 bytes. |
| One live key for each name | enrolling again at will | The older key could no longer be revoked, as nothing would remember it. |
| `sign --approve DRAFT` for scripts | `--yes` | A script then signs the text that someone read, and not whatever arrived. |
| Node keys are made in the operator's folder | a request from each node | It halves the trips for 60 machines. The issuer is there anyway, and is worth more. |

## What the other two could do with a draft

Each is a case in `internal/operator/operator_test.go`.

| trick | would | answer |
|---|---|---|
| noise under the floor | expose users | refused |
| the floor kept in the new edition, but a quiet one slipped in before it, or the past rewritten | the same, since the earlier editions are signed too | they must be the ones that this operator accepted |
| a change to our part | let their machine in, or bring back a stolen signing key | it must equal `part.toml`; an unchanged part is refused too if we have changed ours |
| our key or address in their part | count our signature twice; send all clients at our worker | refused |
| escapes in the name, a host, a port or an IPv6 zone | redraw the signer's screen | refused; and all output, the parser's errors too, is made plain ASCII |
| thousands of nodes | scroll the noise away; leave no room for the next edition | the terms are printed last; an edition may take 256 KiB |
| the highest number | end all editions | at most 100 above ours |
| a first round too soon, or years off | lose rounds; put off a new key | five rounds at least, 90 days at most |
| two drafts under one number | split nodes and clients for good | every signature is synced to `signed/` before it leaves |
| publish one that we signed, then draft as if it had lapsed | rewrite the past without our seeing | `sign` wants `--abandon`, and says what to check |

A test changes every field of a description in turn, by reflection, and requires that what the signer is shown changes.

**Not refused:** a short period, which spends privacy faster, and a capacity, noise or number of shards that our machines cannot carry.
They are shown. Nor can a signer know that the other two roots are really theirs; comparing the fingerprint by voice shows that. And
a hostile operator can publish late, with a program of its own. That costs rounds, which it can always do.

## Days to sign

We expected trouble from a genesis in the future. With one 72 hours ahead, `ledger init` passed (its five-minute rule only looks back),
all 19 nodes started, the ledgers formed, `doctor` reached every peer and a messenger connected and waited. We watched that for 12 s;
`TestThreeOperators` covers the step into round 1, after a wait of seconds. No wait of days was run. Two things did need saying: node
certificates last 7 days, so renewing begins on the day of enrolment; and an operator who is late uses `ledger replace`.

## A race that the script found

It revoked the old issuer a few milliseconds after copying the new certificates, which nodes read once a second. The command failed, and
that was the right thing: the tool applies a revocation to itself first, so it will not call a replica that the revocation would shut out.
The error now says what to check, and running it again is enough. Workers and gateways have no such guard; they return with their new file.

## Keeping the page true

Running the page's own text would need real host names and waits of days. So the script is written apart, and the test compares them:
each command on the page, with the same flags, must be in the script in the same order, and the script may use no `operator` or `ledger`
command that the page lacks. On its first run this found a form of `draft` that the page had left out.
