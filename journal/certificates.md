# Certificates

## The problem

One root key signed every node's certificate, for a year, and nothing could take one back. So the root had to be at
hand to add a worker, and a stolen worker could ask for every round's secret until its year was over. One worker is a
whole position, so that is as bad as a theft can be. Nodes read their files once, and a connection, which lasts as long
as it is used, was checked only at its handshake.

## What we chose

Root (30 years, offline) → issuer (a year, on the operator's machine) → node (7 days). Renewal certifies the same key
again, so only a public file travels, and a node rereads its files every second. (*Later:* [nobody copies it](renewal-and-expiry.md).) Short lives deal with the theft that
nobody notices only if somebody stops renewing that key, so there are revocations too:

- A revocation names a **key**. A serial number would miss the same key's other certificates; a name would bar the
  replacement; an edition would need all three operators in the middle of the night.
- An issuer's revocation holds for nodes' keys, and only while that issuer stands. We had planned a set that only grows.
  But a thief with the issuer could then shut out every honest node for good, and fill the list. Now the root's
  revocation of the issuer undoes that work. The price: what the old issuer had rightly revoked, and another issuer had
  certified, must be revoked again.
- Every connection between servers is watched (`network.Watch`), and closed when the other end's chain is revoked,
  expires or leaves the description. Looking at 6,144 connections against a full list took 15 ms, once a second.
  Closing at expiry costs each connection one retry a week; without it a thief would never need another handshake.

Certificate revocation lists and OCSP were not tried: the first is one file with one author, which a stolen issuer could
replace with a newer, empty one; the second needs a server that is always up.

## etcd

etcd dialled its peers itself. Its settings can reload a certificate but cannot close a connection, and messages reach a
member over streams that the member itself dialled. So guarding our listener alone would leave a stolen leader in charge.
It also derived its members' IDs from their addresses. It has no hook for dialling. Only the last way was built:

| way | why not |
|---|---|
| forwarders on loopback | members' URLs are replicated, so they cannot differ by machine, nor be shared by two replicas on one |
| Unix sockets | etcd takes the socket's name from the URL's host, so it needs the process's working folder |
| `HTTPS_PROXY` | one for the process, and a tunnel cannot see whose certificate passes through |
| changing the members through Raft | needs a majority at that moment, and an empty disk must replay the first addresses |
| **register our own transport on etcd's three** | finds them by reflection |

The reflection only reads, and `RegisterProtocol` is safe beside running requests. If a new etcd moves the fields, no
replica starts and every ledger test fails. Members are `127.0.0.n:0`, where nothing can listen, so a request that is not
rerouted goes nowhere. While reading that code we saw that etcd's read timeout on streams is set on `Dial`, which
`DialContext` overrides; ours is on the answer's body.

**Two machines as one member.** With no addresses in etcd, a replaced machine that still runs would be the same voter as
its successor. If one peer had the new edition and the other not yet, each pair would be a majority. So a replica names
the address at which it started in every request, and is heard only while the receiver's description agrees; the leader
admits a newcomer only once the third replica has the same addresses; and a data folder is tied to its first address, or
the old machine would restart as the new one. `TestTwoMachinesAreNeverOneMember` leaves the old one running and unrevoked.

## Stopping

On SIGTERM a replica that leads hands the lead to a peer first, which saves the election of one to two seconds. All else
stops as it would in a crash: that path has to cost no round anyway, and it is the one that is tested most.
*Later:* a gateway also waits, until its clients have their replies ([changes-under-load.md](changes-under-load.md)).

## Limits

- A replacement at the *same* address is not told apart from the old machine. Stop that one, or revoke it.
- A stolen replica has the position's signing key, which only an edition replaces; and a thief has whatever secrets the
  machine held, or asked for before the revocation.
- Clients hear of no revocations. Gateways are not trusted, and a revoked one reaches no worker.
- A node's key is made on the operator's machine and travels once.

## Do the tests bite?

With outgoing connections left unwatched, the revoked leader went on learning records, and its test failed. With incoming
ones unwatched, or the third replica's check taken out, the tests of those never got past their waits in the 25 s that we
gave them.

## Under load

With 2,000 clients, 5 s rounds and 20 nodes on four cores: while every certificate ran out three times, each renewed a
period before, 9 of 9 rounds committed. With a worker and a ledger's leader revoked and replaced, 10 of 10 did, the slowest
in 1.9 s. Neither run had a violation. One other run of the second failed within its first 14 s; its output was not kept,
and twelve more runs up to the revocations did not show it again.
