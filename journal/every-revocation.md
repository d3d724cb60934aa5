# Enforcing every revocation

The code was added in 6c9c1da3.

**The problem.** A node kept the newest 256 revocations of each position, and dropped the rest in silence, while `revoke` reported success. The comment said that older certificates "have long expired", which is false when many are revoked together.
One zone of a position of 330 machines has 222 nodes. In a test that revoked 1,024 keys, 768 still worked.

The list must have some limit, because a corrupt position or the thief of an issuer can sign without end, and every node holds all three positions' lists. What is kept must not depend on the order of arrival, or nodes would never agree.

| option | result |
|---|---|
| a higher limit alone | It moves the silent loss |
| let a revocation go once its certificate has expired | Not built. A revocation names a key and not a date, and `--life` has no limit. It would also still refuse a large zone |
| a full list ends every certificate older than its oldest entry | Not built. It fails safe and needs no root key. But it shuts out every honest node until that has fetched a renewal, and a thief who chooses the dates could shut out the recovery too |
| a list of allowed keys, in place of revoked ones | Not built. It needs a design of its own; see [libraries](libraries.md) |
| **room for every node, and refuse what has no room** | Chosen |

The limit is 1,024, the most nodes that a position can renew. `revoke` refuses before it changes anything, and names the two commands that empty the list. `renew`, which runs daily, warns above 768, so that nobody has to fetch the root key in an emergency.
A restored folder does not know the whole list, so the replicas refuse too. The root's revocations always apply, because they end a thief's flood.

**What remains.** A thief of the issuer can pass the replicas' check by posing as a replica, and can then displace revocations, or fill the list so that `revoke` is refused until the recovery. It could do both before, and it can certify any key anyway.

## What four times the list would have cost

| cost | remedy |
|---|---|
| A hostile issuer's certificate takes 30 kB to parse, so 1,024 would pass our limit of 20 MB | Each issuer is parsed once for a message, and a position has at most 256. The test's worst list takes 7.8 MB, where it took 7.6 |
| Three full lists make `revoked.toml` longer than the 1 MiB that its reader took, so a node would not have started | It is read one entry at a time, as a damaged file already was |
| The list was hashed for every poll, and encoded every second | The digest and the text are kept |
| The longest sync message grows to 4.6 MiB | Its limit is 5 MiB, and its version 8 |

**What failed.** The test passed with 300 keys, and both tests failed at full size, with "the peer stopped sending". After revoking, the tool asked the replicas about every node at once, and each of 3,072 answers carried the whole list.
It now sends its digest, and asks about 16 nodes at a time. The test of 1,024 then took 7 s on three cores.

We also found that `TestAHostileMessageCostsLittleMemory` still wrote version 4 in its messages, so they were refused at their first byte. They now have the current version.

## Clients still do not learn of revocations

A thief on a client's path can pose as a revoked gateway until its certificate ends, in at most seven days by default, or until the client has an edition that removes it. We looked for a fix that leaves the client protocol alone.

- An edition could list revoked keys. But it needs three signatures, and one that removes the gateway already does as much.
- A gateway's certificate could carry them, as it carries the revocation of old issuers for servers. A handshake accepts 768 bytes for a certificate, which is room for very few. And a client that applied them could be recognised by which gateways it had met.

So it needs a new frame, whose contents all gateways must agree on, such as a digest of the list in each round's signed announcement. `e2e.TestBugAClientLearnsThatAGatewayIsRevoked` is the expected failure.
