# The inventory: one file in place of four commands

**The problem.** Someone who followed the guide needed 61 commands and ten mailed files for a minimal network. Each replica took an `operator add` of its own, and no
file that a person could read said what the position should look like. All three parts were called `part.toml`, and `sign` changed a draft in place, so the
three signed copies had one name too. The guide's examples also cancelled one another: its third edition began before its second.

**What we built.** An operator writes `inventory.toml`, with one line for each node. Its part of the network configuration is derived from that file and from the newest
accepted edition, each time that it drafts or signs. `add`, `drain`, `remove` and `move` are gone, and so are the flags `--data` and `--metrics` of `enrol`.
Six commands lead to running nodes: `init`, `draft`, `sign`, `accept --enrol`, `ledger init` and `node`. The first four run once, and only one organisation drafts.
The last two run once for each replica and once for each node, on their machines.

## Choices

We built only the first column. The other options were rejected on the arguments given here, not on measurements.

| choice | other option | why |
|---|---|---|
| Entries are keyed by the node's name | a list of machines, with default ports | A node's name is its index in the configuration. Deleting a line from a list would rename every later node, which is why [the first design](set-up.md) had commands. |
| The part is derived at every `draft` and `sign` | an `apply` command that updates a stored part | An operator who forgot to apply would sign the old machines. `operator part` only exports, and nothing in the folder reads its output. |
| Removal is checked against the accepted editions | a check when the file is edited | No program sees the edit. The check now also runs at signing, where the old one ran only once. |
| `lost = true` in the entry | `--lost` on `draft` and `sign` | A flag would have to be repeated, and would excuse every deleted line, including one deleted by accident. |
| The public keys moved to `operator.toml` | deriving them with the part | A mistake in the inventory must not block `revoke` or `renew`. |
| `ledger init` stays a command | a replica creates its ledger if its disk is empty before the start time | A replica with a lost disk and a wrong clock would then vote with an empty log. |
| `accept` stays apart from `sign` | one command that signs and accepts | Only the last signer could use it, and the three would have to sign in turn. |

## What is checked

Every refusal of the old commands remains, and `TestAWrongInventory` has 19 cases. Three checks are new, because a file allows mistakes that the commands did not:
a skipped number, the name of a removed node, and a changed number of replicas. An inventory that could never run, such as one with four replicas, is now refused by `init`
before any root key is written. It used to be refused only when someone drafted.

## What did not go as planned

We expected `internal/ops` to shrink. It grew from 3,524 lines to 3,574, without tests. The four commands took about as many lines as the inventory's checks do, and
`accept --enrol` and the state "not started yet" are additions.

## The pilot's size

The guide's pilot has 10,000 clients, 300,000 noise onions per position, 30 s rounds, and five replicas and five workers in each position. We ran it once with `deaddrop-lab bench`,
with every process on four cores of one AMD EPYC machine. In its three rounds 99.9% of the replies arrived within 2.70, 2.66 and 2.82 s. The servers used 28.7 CPU-seconds a round,
and 3,921 MB of memory at their peak. We have not run the pilot on separate machines.
