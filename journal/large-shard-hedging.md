# Hedge delays that grow with the shards

## The problem

On separate machines with 333,000 onions each, a calm round committed at 4.0 to 4.8 s. With one machine of each position killed, it took 12.5 s, and the next round took 11.7 s with no new fault. A trace showed these causes at position 1.

| cause | evidence | fixed? |
|---|---|---|
| Further backups were asked before the first could finish. | Three workers peeled the dead one's shard. Two of them fetched its 85 MB from the first. | yes |
| A table's second copy counted as overdue 0.5 s after the first, and takes longer than that. | Eight tables crossed the network for six shards. | yes |
| A shard whose uploads were in its second log counted as late at once. | In the next round, three workers fetched and peeled each of two shards. | yes |
| Serving a log took twice its size from Go's heap. | by the code | yes |
| The first backup got 0.8 of its machine's four cores, and its gateways 1.3. | It peeled for 4.2 s, where the others needed 0.6 to 0.8. | no |
| A second log is fetched and peeled only after the deadline. | Position 1 was gathered at 3.5 s in the next round, in place of 0.2. | no |

## The change

Replicas add 2 µs to a hedge delay for each onion of a shard at the edition's capacity, up to a twentieth of the period. Position 1's buckets add half of that, and first allow 4 µs for each logged onion outside a shard's first log.
A dead or suspected worker is bypassed as soon as before. The price is that one that is only slow is waited for longer, even in a round far below the capacity. The round's own lengths are not known when the requests are sent.

We ran each version once, on four cores, with 600,000 clients and a worker of position 1 killed 0.12 s after the deadline. One pair of runs on that machine proves little.

| | that round commits, s | the next, s | shards peeled in the next | peak memory, GB |
|---|---|---|---|---|
| before | 4.81 | 5.49 | 4 | 3.20 |
| after (f531bd0a) | 4.82 | 4.36 | 3 | 2.92 |
