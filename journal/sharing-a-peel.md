# Idle workers help a slow one to peel

**This was built, and is not in the program.** It is [a patch](trials/sharing-a-peel.patch), with its tests. It gained on the scale model, but not measurably on real machines.

## The problem

On six rented machines a position, the hosts withheld between none and half of a machine's cores, and that changed from one second to the next. No [probe](slow-machines.md) foresees it.
In four calm rounds of one run, position 2's last worker had peeled 0.4 to 1.0 s after its median one, and position 3's 0.2 to 0.7 s. Meanwhile the others were over 80% idle.
A backup worker cannot win that race, since it must first fetch and peel the whole shard.

## Options

| option | bytes for an onion | |
|---|---|---|
| **Helpers multiply, and the shard's worker does the rest** | 32 each way | Built. The multiplication was about 85% of a peel on the scale model |
| Helpers open whole onions | about 400 | Only reasoned about. It takes as long as the slow worker would |
| Smaller shards, dealt as workers become free | | Only reasoned about. Their cells need more padding, and a shard's worker is chosen before its input leaves |

The worker opens its onions from the front, and gives chunks from the back to up to six helpers, as in work stealing. It never waits for one, so a helper that fails costs only its chunk.

## What it gains

These are `workloads/scale/slow-suddenly.toml`, on five cores of a shared host. In three rounds, one machine of each position loses cores 0.5 s before the deadline.
The last four rows ran alternately. Every client got in, with no violation. The times are each round's 99.9% latency, in seconds.

| | calm | at half speed | at a quarter | at half speed |
|---|--:|--:|--:|--:|
| without help, earlier | 7.67 | 9.39 | 10.93 | 9.10 |
| with | 7.41 | 8.75 | 10.16 | 8.43 |
| without | 7.39 | 9.42 | 10.90 | 8.91 |
| with | 7.37 | 8.26 | 9.88 | 8.71 |
| without | 7.46 | 9.05 | 11.11 | 8.74 |

That is 0.5 s at half speed and 1.0 s at a quarter, by the means of the last four rows. The servers' processor time did not change: 24.2 and 22.5 s a round with help, and 24.1 and 22.7 without.

**The first form gained nothing at half speed:** 9.45 and 8.94 s, and with larger chunks 9.67 and 9.20, against 9.39 and 9.10. A trace showed two causes.
A helper becomes idle just when its cells leave, and its answers waited a quarter of a second behind those. They now use the connection for short calls.
And a shard is peeled in several runs as it arrives, each of which waited 50 ms and asked again who was idle. That is now done once a round.

The rest of a slow machine's delay stays. It still receives, decrypts and sorts for itself, and on the model it runs for only 4 ms in every 50.

**On six real machines a position,** with 2,000,000 clients, one run had help in every other round.

| | 99.9% have their reply, s | from the input record to the last peel, at positions 2 and 3 together |
|---|---|---|
| with | 10.15, 8.87, 8.77 | 1.0, 0.9, 0.6 |
| without | 9.29, 8.25, 9.52 | 1.3, 0.5, 1.3 |

The hosts' noise hides any gain. There all the workers finish late, because peeling takes twice as long as the transfer, so helpers are idle for only about the last 0.3 s.
That did not justify 300 lines and a new use of the round key. Try it again where a few machines are far slower than the rest, as [among thirty](where-the-time-goes.md#thirty-machines-a-position). The one run of that size had help throughout, and so compares nothing.

## Privacy

This is only reasoned, except where a test is mentioned. Nobody else has attacked it.

| concern | answer |
|---|---|
| A helper multiplies any point by the round key. | Only for its own position's workers, which can all fetch the secret. A spare now does that in most rounds, where it used to wait until it was needed. |
| The products open the onions. | They are in the round's pool at both ends, which erases them once they have been sent or used. |
| Help could change a piece. | A product is a function of the point and the key. The patch's test has copies, junk and a point of small order. |
| The calls show who is slow, and when. | The cells' times show that already. Their lengths follow from the input's, and every distinct onion costs the same. |
| The speed of a helper would show when its own secret step ends, in spite of the jitter. | A worker gives no help from the start of a peel until its jitter has ended, nor from its first match on. A chunk that is under way stops within 128 points. A test checks the refusals. |
| A backup worker may ask for help while it matches its own bucket. | The times of its calls then show how busy it is, as its answers to pings do. That is [not bounded](../docs/privacy.md#timing-at-the-servers). |
