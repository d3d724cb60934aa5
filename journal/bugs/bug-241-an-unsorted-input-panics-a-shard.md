# Bug 241: an unsorted input that replaced a sorted one made a shard panic

**Found by** reading, during an independent test of the servers' core.

**How it showed.** A `mix.Shard` that had peeled a sorted input panicked when it was given another that was not sorted. Only a corrupt previous position would send those, and the panic would end the worker.
A unit test showed it. It was not staged on real processes.

**Cause.** `DuplicateTable.forget` left a table that had never been used empty but not nil, so `Reserve` drew no seed for its hash.

**Fix.** `Reserve` draws a seed whenever the table has no slots.

**Test.** `mix.TestAnUnsortedInputMayReplaceASortedOne`.

**Cost.** None.
