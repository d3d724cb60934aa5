# Do the attack tests bite?

A chain with no folding and no noise delivers every message, and an attack test that attacks nothing passes too. So each
defence was taken out of a scratch copy by hand, and `internal/lab/adversary` was run against that copy's binary.

## How the tests are built

Only the honest position has processes: three replicas and three workers. The test listens at every address of the other
two with their real keys, and answers from a script. The other choice was a whole network with `lab/tap` on its links, but
a tap can only edit answers, and these attacks need the corrupt round keys to open the output and count mailboxes. It is
also 6 processes and not 20. Position 1's uploads go in under a gateway's certificate, since a gateway passes on any bytes
and only this way can copies be aimed at shards. The gateway process itself is attacked in `lab/e2e`.

- **One round** (period 150 s) takes in turn: a new key for every replica that asks; seven bad offers; early requests;
  Bob, 3,000 copies of Alice, 300 rewrapped, and her key re-encoded in the eight other ways that X25519 ignores; every wrong
  certificate on every route and on etcd's port; a changed batch and changed replies, to stand-ins and after a whole restart.
  After each refusal the first version is offered again and must be replayed, so that silence is not just a broken node.
- **Aborts** (period 5 s) lets one round die at each stage with only two users in it, and searches the disks after each.
  On a busy machine a short round may end before its stage is reached. Another is then played, but a broken promise fails
  the test in any round.

Counts are exact: the test reads the drawn noise from inside, and the adversary must see that plus one pair. With position 3
honest no count leaves it, so there the tests judge replies only. The package takes 48 s on 2 cores.

## With the defence taken out

The last column is the honest positions for which a test failed. The others have no such defence, or another that covers
it. With nothing taken out, all passed in the same batch.

| taken out | what the adversary got | fails for |
|---|---|---|
| noise | one mailbox in all, with Alice and Bob in it | 1, 2 |
| one shard's noise | 48 singles where 150 were drawn | 1, 2 |
| folding in the bucket | one mailbox with more than two accesses | 1, 2 |
| tagging what is inside (the outer bytes were tagged) | the same, from rewrapped copies | 1, 2 |
| folding equal bodies in a mailbox | copies of Alice empty Bob's reply: 3,301 wrong replies | 3 |
| sealed replies to bad onions | 190 replies that can be told apart without keys | 1, 2, 3 |
| noise from the logged secret (redrawn) | a second version of an output or reply shard | 1, 2, 3 |
| shuffle key from the logged secret (redrawn) | a second version of an output; wrong replies | 1, 2, 3 |
| the input record | a second version of an output or reply shard | 2, 3 |
| refusing uploads after the seal | an onion called accepted after output had left | 1 |
| the replies record | a second version of a reply shard or table | 1, 2 |
| waiting for every input shard | output with a shard withheld | 2, 3 |
| waiting for every reply shard | replies with a shard withheld; clients told *replied* | 1, 2 |
| the check for prime order | a key of mixed order logged | 1, 2, 3 |
| the check for a canonical key | a key with bit 255 set logged | 1, 2, 3 |
| the check for the curve | a key on the twist logged | 1, 2, 3 |
| the check of an offer's shards | 512 shards logged | 1, 2, 3 |
| signing only the logged set | a second key set signed | 2, 3 |
| checking the others' signatures | an announcement that not all had signed | 1 |
| the key set's hash in HPKE's `info` | an onion made under another set came out | 1, 2, 3 |
| opening rounds by the schedule | a round key 92 s early | 1, 2, 3 |
| serving pieces by the schedule | an output 148 s early (at 1, the seal covers it) | 2, 3 |
| the role check | a gateway reached `/rejoin`; the test stops at the first | 1, 2, 3 |
| gateways' exclusion from `/secret` | a gateway was not forbidden the secret | 1 |
| a pool for each root (one for all) | the secret, with a forged certificate; a forged replica believed | 1, 2, 3 |
| the same, for etcd | its member list; a forged peer believed | 1, 2, 3 |
| etcd's check of the peer's name | its member list, with an operator's certificate | 1, 2, 3 |
| erasing shares | shares on disk after the round | 1, 2, 3 |
| the sweep at boot | the share of a replica that was down | 1, 2, 3 |
| keeping the secret out of the plan record | the seed, in base64, in etcd's files | 1, 2, 3 |
| keeping keys out of logs | the shuffle key, in hex, in a worker's log | 1, 2, 3 |

## What it found

- **A weak test.** Without the replies record, position 2 passed at first. The test changed only reply shard 0, and 4 times
  in 9 that held nothing but noise, whose replies never come back. It now marks every reply, and failed 3 runs of 3.
- **No attack got through the product as it stood.**
- **A replica that is off cannot erase.** The test finds its share on the disk after the round has ended, until it starts
  again. Two such disks give the secrets of the rounds that were open when they stopped, so cutting a position's power and then
  seizing it is as good as seizing it during a round. That is the price of replaying after a whole position restarts.

Not searched: memory, swap, and blocks that the file system has freed. Not attacked: timing.
