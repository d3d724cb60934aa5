# Bug 258: a renewal that was cancelled or given up blocked all others for two days

**Found by** an independent test of waiting answers.

**How it showed.** A source whose tip was missing cancelled a post that renewed its keys. The tip then needed a renewal, and each renewal was refused as already under way.

**Cause.** A renewal stayed outstanding until a row had searched past its last possible round. Only a whole post lowered that round from two days ahead.

**Fix.** A renewal whose last piece never left lapses at once, and its keys are the first to make room. For any other that is no longer being posted, the round is lowered as time passes, which also releases the stores that are stuck.

**Tests.** `messenger.TestARenewalThatEndsEarlyBlocksNoOther` fails without the fix.

**Cost.** None.
