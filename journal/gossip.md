# Spreading editions and revocations

## The problem

A revocation must reach every server of all three positions within seconds, and an edition before its first round is
planned. Operators cannot log in to each other's machines, one position may be corrupt, and any node may come back with
an old or empty disk.

## Options

Only the last was built.

- **Copy files.** It works still, as nodes reread theirs. But one missed machine goes on serving a thief.
- **The ledger.** It needs a majority, which the stolen machine may be part of; it forgets; and a replica needs its
  peers' addresses before it can read it.
- **Push.** The sender sets the pace, and must remember who was down.
- **Pull** (`internal/gossip`). Each second a replica asks the other eight, and any other node its own three, saying which
  edition it has and a digest of its revocations. The usual answer is `{}`. Both kinds of news are signed, so the path
  does not matter, and catching up is the same as keeping up.

In `TestARevocationCutsOpenCallsBothWaysInAnotherPosition` a worker of another position, two hops away, had closed the
thief's calls 0.8 s after `Publish` returned. Each hop takes a second at most, plus the call.

## What a corrupt position can do

- **Roll back:** nothing. Editions only rise, and revocations are merged, with the same result in any order.
- **Revoke another's nodes:** nothing. A revocation counts only against the position whose root it leads to.
- **Flood:** it has 256 places of its own. A full list is 175 kB, and took 30 to 42 ms to verify, or 0.5 ms if known. By
  changing it all the time it can cost each node that, and one synced write, about once a second. After each answer from
  another position a replica rests twenty times as long as the answer took to check, and it answers each other position
  six times a second at most.
- **Withhold:** its own revocations, which protect only itself. One honest operator can publish an edition.

## Old and empty disks

`Publish` succeeds when two replicas have the news on disk. A node that starts is *behind* until two of its own replicas
have answered: for a replica both others, and for the rest any two that are not behind themselves. One answer would not
do, as it might be the thief's. Until then the node calls only those replicas, serves only the time, news and its
operator, plans no round and does not join the ledger. The ledger already needs both others for a restart, and with fewer
than two replicas there are no rounds, so this adds little waiting.

A node that runs can be kept from the news as well, so replicas and workers ask the same of the last 10 s before each round
([why](privacy-review.md#a-review-of-editions-revocation-and-metrics)). A running replica needs only one other that is not behind.

That covers what was published in the node's own position. Another position's revocation may be missing for a second
more, or for as long as no replica that has it can be reached; a stolen machine of another position can do no more than
that position could if it were corrupt.
