# Bug 890: A block's pilots showed which locators had rows

**Fixed.** [Bug 891](bug-891-another-source-can-test-a-locator.md) is a second way to test a locator, and is open.

**Found by** an independent tester, a model, at 358ee502.

**How it showed.** Every reader's storage holds a locator in the clear, and anybody can fetch the table's heads. The tester looked up the pilot of each locator's bucket in 240 heads, and sorted 20 sources from 20 readers without a mistake.

**Cause.** Each bucket got the least pilot that fitted, and the largest buckets went first. So a small pilot suggested a large bucket, and a locator that has a row adds one to its own bucket.

**Fix.** `table.place` draws each candidate anew from a cryptographic generator, and takes the first that fits. An empty bucket takes its first draw. Readers and servers need no change.

**Why that is enough for one locator.** Take the hashes as random functions. The adversary knows one tag, and so the row f(p) that each pilot p would give it.

1. Drawing until a pilot fits chooses uniformly among those that fit.
2. For a bucket without that tag, whether a pilot fits depends on secret tags alone, which treat all pilots alike. So its pilot is uniform, whatever the bucket's size and the other pilots. For a reader's locator, that covers every bucket.
3. For the bucket with that tag, p fits only if row f(p) is free. The free rows come from secret tags, so all rows are equally likely to be free, and all pilots are equally likely to fit.
4. One dependence remains. A row to which more pilots lead adds more to the number N of pilots that fit, and each of them is chosen with chance 1/N. With R rows, of which a share s is free, that changes a pilot's chance by about √(R/65,536) / (sR).
   For 256 rows the mean over the buckets is under 0.1%, or about 3·10⁻⁷ nats a head, where the old rule gave 0.021. A year of hourly heads then adds up to 0.003 nats. This figure is calculated, and is too small to measure.

**The other option.** The tester suggested counting up from a random start. That removes the measured leak, but step 1 fails: a pilot is likelier if those just before it do not fit, and the adversary knows when two pilots give its tag the same row.
That leak is small. A count of such repeats over 400 heads did not show it, so only the exact test below tells the two rules apart. New draws cost no more.

**What old heads still give away.** Whoever recorded the heads of a desk that ran 358ee502 can still test a locator against them, for the issues in which its conversation had a row. About 70 heads give a hint, and 240 were enough for all 40 copies.
Servers replace a block in each issue, so after the desk's upgrade no more such heads can be fetched. A source removes the locator from its storage by removing the conversation.

**Other public values that a secret could choose.** These were read, and no leak was found in them.

| value | why it shows nothing |
|---|---|
| a block's salt | It is drawn again only if 65,536 draws fail for a bucket. |
| the draw in a vault's state | Each try is a new hash under the vault's key, so it is uniform among those that select the desk. That it selects a desk is documented. |
| a paid knock's ephemeral key | Only the desk's key can check the proof of work. |
| the number of cells that a desk fills | Dummies bring it to the block's capacity. |

**Tests.** `table.TestEveryPilotThatFitsIsEquallyLikely` tries all 65,536 first draws, and so proves step 1. It fails for both other rules. `table.TestHeadsDoNotShowWhetherALocatorHasARow` repeats the attack with a fixed seed. Under the old rule, 29,753 of the sources' lookups met a pilot under 3, and 22,583 of the readers'.

**Cost.** None was seen. A block of 4,096 rows takes about 0.14 s to build.

An independent tester, a model, then read the new rule and its argument, and found no fault. It did not repeat the measurement.
