# Outcomes through a lost zone

## The problem

A datagram client is sent its outcome by two gateways, in two zones. When a zone of position 1 fails, two thirds of the clients are left with one copy.
With 1% loss, 0.8% of all datagram clients then get none, and the round's latency is whatever their claims take ([bug 490](bugs/bug-490-a-lost-zone-on-a-lossy-link.md)).
In [the scale model](scale-model.md) with 5,000,000 clients that was 23 s, although the round had committed by 6 s. There were three reasons.

- The first claim went to the backup gateway, which for half of those clients was the dead one. The second came 9.25 s later.
- The first claim's window was 9.25 s long, because a client cannot tell a lost copy from a slow round, in which everybody claims.
- That window began at E, which included the time for the second copies.

## The options

| option | bytes in each calm round | result |
|---|--:|---|
| The surviving gateway sends both copies | 314 | 11.9 s in an earlier trial, which ignored P35. Either gateway may be the survivor, so both the upload and the hedged claim must pay for 157 more bytes. That is a fifth more traffic |
| A second hedged claim, in the third zone, which is answered only after a failure | 157 | Reasoned. It adds a sixth packet to each round, and packets are what a full gateway lacks |
| Only clients that have seen loss pay for a second copy | 0 to 314 | Reasoned. A newcomer has seen nothing, and the length of its datagrams would help to follow a client |
| Shorter waits between claims | 0 | 11.0 s in an earlier trial, but one slow round then stalled the network |
| The first claim goes to a third zone, within 2 S after E | 0 | 12.5 s. But denser claims made a slow round up to 1.8 s slower, and `core.TestClaimsAddLittleToASlowRoundOnAFullMachine` failed |
| **The same, but the window keeps its length and begins earlier** | **0** | **13.0 s.** Chosen |

## The choice

1. **The first claim goes to a third zone.** Whichever zone has failed, the client then has two independent chances. A client that has left a zone does not hedge there either.
2. **E is the end of the first copies.**
3. **Outcomes and claims have one order.** Each chain has a pseudorandom place in each round. A gateway sends first copies in that order, and clients claim in it.
   So a client can claim before E, once its own outcome is due. The window ends at E + 2 S, and claims are no denser than before. Only the first claim moves: when the later ones moved too, the test of slow rounds failed again.
4. **Second copies go in the opposite order.** A backup thus begins where a slow gateway would end. Both still send everything, so P36 does not depend on any gateway's word.
5. **A gateway keeps a quota's worth of its participants' late claims.** It used to set aside 16,384 divided by the number of shards for each shard, which is 585 on the reference cluster.
   A third zone's gateway gets tens of thousands for one shard, and their outcomes wait for its own first copies. The scale model hides this, since that limit is 90 times too generous there.

We first meant to order by the onion's ID. But then the times of a client's claims would depend on its onion's bytes, and no test could compare a talking client with an idle one exactly.

**The cost** is nothing in a punctual round. In a late one, the first claim used to meet the hedged one at the same gateway, and now earns a third copy of 157 bytes.
In the model of a slow round on a full machine, the head start takes a round that is 4.6 s late from 11.9 to 12.4 s.
